package dev.shunt.algebra.rewrite;

import dev.shunt.expression.Expression;
import dev.shunt.expression.Expression.Call;
import dev.shunt.expression.Expression.Column;
import dev.shunt.expression.Expression.Constant;
import dev.shunt.expression.Function;
import dev.shunt.expression.logic.Facts;
import dev.shunt.value.Type;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** From {@code a = b} and {@code a = 5} concludes {@code b = 5}, and likewise for {@code a IN (5, 6)}. */
final class ConstantCarrier {
    private static final Set<Type.Kind> STRINGS = Set.of(Type.Kind.TEXT, Type.Kind.VARCHAR);

    private ConstantCarrier() {}

    /** The new predicates that hold wherever all the given ones do. None of them can fail. */
    static List<Expression> conclusions(List<Expression> predicates) {
        var known = new ArrayList<Restriction>();
        predicates.forEach(predicate -> Restriction.of(predicate).ifPresent(known::add));
        var seen = new LinkedHashSet<>(known.stream().map(Restriction::meaning).toList());
        var concluded = new ArrayList<Expression>();
        for (int i = 0; i < known.size(); i++) {
            for (Expression predicate : predicates) {
                Optional<Restriction> carried = known.get(i).across(predicate);
                if (carried.isPresent() && seen.add(carried.get().meaning())) {
                    known.add(carried.get());
                    concluded.add(carried.get().toPredicate());
                }
            }
        }
        return concluded;
    }

    private record Restriction(Expression subject, List<Constant> values) {
        static Optional<Restriction> of(Expression predicate) {
            if (!(predicate instanceof Call call)
                    || (call.function() != Function.EQUAL && call.function() != Function.IN)) {
                return Optional.empty();
            }
            List<Expression> arguments = call.arguments();
            if (call.function() == Function.EQUAL && arguments.getFirst() instanceof Constant) {
                arguments = arguments.reversed();
            }
            List<Expression> values = arguments.subList(1, arguments.size());
            return values.stream().allMatch(Constant.class::isInstance)
                    ? Optional.of(new Restriction(
                            arguments.getFirst(),
                            values.stream().map(Constant.class::cast).toList()))
                    : Optional.empty();
        }

        /** The same restriction of whatever the predicate equates with the subject. */
        Optional<Restriction> across(Expression predicate) {
            if (!(predicate instanceof Call call) || call.function() != Function.EQUAL || Facts.canFail(call)) {
                return Optional.empty();
            }
            for (List<Expression> sides :
                    List.of(call.arguments(), call.arguments().reversed())) {
                if (bare(sides.getFirst()).equals(bare(subject)) && bare(sides.getLast()) instanceof Column) {
                    return Optional.of(new Restriction(sides.getLast(), values));
                }
            }
            return Optional.empty();
        }

        List<Object> meaning() {
            return List.of(bare(subject), values.stream().map(Constant::value).toList());
        }

        Expression toPredicate() {
            var arguments = new ArrayList<>(List.of(subject));
            arguments.addAll(values);
            return new Call(values.size() == 1 ? Function.EQUAL : Function.IN, List.copyOf(arguments), Type.BOOLEAN);
        }
    }

    /** Strips the casts that leave a value exactly as it is. */
    private static Expression bare(Expression expression) {
        if (expression instanceof Call call && call.function() == Function.CAST && !Facts.canFail(call)) {
            Type.Kind from = call.arguments().getFirst().type().kind();
            Type to = call.type();
            if ((from.integral() && to.kind().integral()) || (STRINGS.contains(from) && to.equals(Type.TEXT))) {
                return bare(call.arguments().getFirst());
            }
        }
        return expression;
    }
}
