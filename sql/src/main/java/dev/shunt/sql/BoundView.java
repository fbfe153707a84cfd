package dev.shunt.sql;

import dev.shunt.algebra.Relation;
import dev.shunt.algebra.ViewDefinition;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expression.Call;
import dev.shunt.expression.Expression.Constant;
import dev.shunt.expression.Expressions;
import dev.shunt.value.LongValues;
import dev.shunt.value.SqlException;
import dev.shunt.value.Supervision;
import java.util.List;

/** A view, and the weight of its long constants once the planner has computed them. They can be far larger than their text. */
final class BoundView {
    private final ViewDefinition definition;
    private final boolean refusedIfNew;
    private boolean weighed;
    private long reservedBytes;
    private long constantBytes;

    BoundView(ViewDefinition definition, boolean refusedIfNew) {
        this.definition = definition;
        this.refusedIfNew = refusedIfNew;
    }

    /** Whether it has a form that only a view which is live already may have. */
    boolean isRefusedIfNew() {
        return refusedIfNew;
    }

    ViewDefinition definition() {
        return definition;
    }

    void reportTo(BindingMeter meter) {
        reservedBytes = meter.bound(definition.fields().size(), reservedBytes);
        if (!weighed && meter != BindingMeter.NONE) {
            constantBytes = 0;
            weigh(definition.query(), meter);
            weighed = true;
        }
        meter.constants(definition.name(), constantBytes);
    }

    private void weigh(Relation relation, BindingMeter meter) {
        relation.inputs().forEach(input -> weigh(input, meter));
        relation.expressions().forEach(expression -> weigh(expression, meter));
    }

    /** Gives the expression's value if the planner will keep that in its place. */
    private Expression weigh(Expression expression, BindingMeter meter) {
        Expression kept = expression;
        if (expression instanceof Call call) {
            List<Expression> arguments = call.arguments().stream()
                    .map(argument -> weigh(argument, meter))
                    .toList();
            if (!arguments.stream().allMatch(Constant.class::isInstance)) {
                return call;
            }
            kept = fold(new Call(call.function(), arguments, call.type()));
            if (kept instanceof Constant) {
                constantBytes -=
                        arguments.stream().mapToLong(BoundView::bytesOf).sum();
            }
        }
        constantBytes += bytesOf(kept);
        meter.constants(definition.name(), constantBytes);
        return kept;
    }

    private static Expression fold(Call call) {
        try {
            return Supervision.exempt(() -> Expressions.foldUnlessHuge(call));
        } catch (SqlException _) {
            // It fails when, and if, it is reached.
            return call;
        }
    }

    private static long bytesOf(Expression expression) {
        return expression instanceof Constant constant ? LongValues.bytesOf(constant.value()) : 0;
    }
}
