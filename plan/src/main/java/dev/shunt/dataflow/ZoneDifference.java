package dev.shunt.dataflow;

import dev.shunt.expression.Expression;
import dev.shunt.expression.Expression.Call;
import dev.shunt.expression.Expression.Constant;
import dev.shunt.expression.Function;
import dev.shunt.value.Type;
import dev.shunt.value.Zone;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;

/** Finds the calls that two JDKs' rules for time zones may evaluate differently, and the {@link MendedCalls}. In doubt, they do. */
final class ZoneDifference {

    private static final Set<Function> CASTS = EnumSet.of(Function.CAST, Function.CAST_IN_ZONE, Function.ASSIGN);

    /** If the last argument of one of these is a text, it names a zone. */
    private static final Set<Function> IN_A_ZONE = EnumSet.of(
            Function.CAST_IN_ZONE,
            Function.ADD_IN_ZONE,
            Function.DATE_TRUNC,
            Function.EXTRACT,
            Function.TO_TIMESTAMP,
            Function.TO_JSON,
            Function.TO_JSONB,
            Function.SERIES_LENGTH,
            Function.SERIES_VALUE);

    private final Map<String, Long> one;
    private final Map<String, Long> other;

    /** Each is as in {@link Semantics#zones}. */
    ZoneDifference(Map<String, Long> one, Map<String, Long> other) {
        this.one = one;
        this.other = other;
    }

    boolean affects(Store.Derived store) {
        if (one.equals(other)) {
            return false;
        }
        var expressions = new ArrayList<Expression>();
        for (StoreInput input : store.inputs()) {
            input.flow().rewrite(expression -> {
                expressions.add(expression);
                return expression;
            });
        }
        if (store instanceof Store.Ranking ranking) {
            var calls = ranking.calls();
            ranking.stack().ifPresent(stack -> stack.calls().forEach(call -> expressions.addAll(call.within())));
            if (calls.stream()
                    .anyMatch(call -> call.frame() != null && isIn(call.frame().zone()))) {
                return true;
            }
            calls.forEach(call -> expressions.add(call.argument()));
        }
        return expressions.stream().anyMatch(this::affects);
    }

    private boolean affects(Expression expression) {
        return expression instanceof Call call
                && (usesDisputedZone(call)
                        || (differ(MendedCalls.KEY) && MendedCalls.include(call))
                        || call.arguments().stream().anyMatch(this::affects));
    }

    /** A text that is read as an instant can name any zone. */
    private boolean usesDisputedZone(Call call) {
        if (kindReadFromText(call).equals(Optional.of(Type.Kind.TIMESTAMPTZ))) {
            return true;
        }
        return IN_A_ZONE.contains(call.function())
                && call.arguments().getLast().type().kind().textual()
                && (!(call.arguments().getLast() instanceof Constant(String name, Type _)) || isIn(name));
    }

    private boolean isIn(String zone) {
        return differ(Zone.regionOf(zone));
    }

    private boolean differ(String key) {
        return !Objects.equals(one.get(key), other.get(key));
    }

    /** Empty unless it casts a text, or an array of them. */
    static Optional<Type.Kind> kindReadFromText(Call call) {
        return CASTS.contains(call.function()) && scalarKindOf(call.argument(0)).textual()
                ? Optional.of(scalarKindOf(call))
                : Optional.empty();
    }

    private static Type.Kind scalarKindOf(Expression value) {
        Type.Kind kind = value.type().kind();
        return kind.isArray() ? kind.element() : kind;
    }
}
