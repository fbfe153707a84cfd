package dev.shunt.dataflow;

import dev.shunt.expression.Expression;
import dev.shunt.expression.Expression.Call;
import dev.shunt.expression.Expression.Constant;
import dev.shunt.expression.Function;
import dev.shunt.value.Type;
import dev.shunt.value.Zone;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.Objects;
import java.util.Set;

/** Finds the calls that two {@link Semantics} may evaluate differently. In doubt, they do. */
final class SemanticDifference {
    /** The newest version whose changes are listed here. What a later one has changed is not known. */
    private static final int LISTED_UP_TO = 2;

    private static final Set<Function> CHANGED_IN_2 = EnumSet.of(
            Function.MATCHES,
            Function.MATCHES_IGNORING_CASE,
            Function.REGEXP_LIKE,
            Function.REGEXP_MATCH,
            Function.REGEXP_ALL_MATCHES,
            Function.REGEXP_REPLACE,
            Function.REGEXP_SPLIT_TO_ARRAY,
            Function.REGEXP_COUNT,
            Function.REGEXP_SUBSTR,
            Function.SUBSTRING_BY_PATTERN,
            Function.SIMILAR_TO_ESCAPE,
            Function.TO_DATE,
            Function.TO_TIMESTAMP);

    private static final Set<Function> CASTS = EnumSet.of(Function.CAST, Function.CAST_IN_ZONE, Function.ASSIGN);

    /** If the last argument of one of these is a text, it names a zone. */
    private static final Set<Function> IN_A_ZONE = EnumSet.of(
            Function.CAST_IN_ZONE,
            Function.ADD_IN_ZONE,
            Function.DATE_TRUNC,
            Function.EXTRACT,
            Function.TO_TIMESTAMP,
            Function.TO_JSONB,
            Function.SERIES_LENGTH,
            Function.SERIES_VALUE);

    private final Semantics one;
    private final Semantics other;
    private final boolean inSomeZone;
    private final boolean hasUnboundedDecimals;

    SemanticDifference(Semantics one, Semantics other, Dataflow dataflow) {
        this.one = one;
        this.other = other;
        inSomeZone = !one.zones().equals(other.zones());
        hasUnboundedDecimals = dataflow.stores().stream()
                .anyMatch(store -> store instanceof Store.Table table
                        && table.missingValues().stream()
                                .anyMatch(slot -> slot.type().equals(Type.NUMERIC)));
    }

    boolean affects(Store.Derived store) {
        if (store.inputs().isEmpty()) {
            return false;
        }
        if (one.version() != other.version() && Math.max(one.version(), other.version()) > LISTED_UP_TO) {
            return true;
        }
        var expressions = new ArrayList<Expression>();
        for (StoreInput input : store.inputs()) {
            input.flow().rewrite(expression -> {
                expressions.add(expression);
                return expression;
            });
        }
        if (store instanceof Store.Ranking ranking && ranking.window().isPresent()) {
            var calls = ranking.window().get().calls();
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
                && ((one.version() != other.version() && changedIn2(call))
                        || (inSomeZone && usesDisputedZone(call))
                        || call.arguments().stream().anyMatch(this::affects));
    }

    private boolean changedIn2(Call call) {
        Type.Kind result = call.type().kind();
        return CHANGED_IN_2.contains(call.function())
                || (readsText(call) && !result.textual() && !result.integral() && result != Type.Kind.BOOLEAN)
                || (call.function() == Function.MULTIPLY
                        && result == Type.Kind.NUMERIC
                        && hasUnboundedDecimals
                        && call.arguments().stream().noneMatch(SemanticDifference::isWhole));
    }

    /** A text that is read as an instant can name any zone. */
    private boolean usesDisputedZone(Call call) {
        Type type = call.type().kind().isArray() ? call.type().element() : call.type();
        if (readsText(call) && type.kind() == Type.Kind.TIMESTAMPTZ) {
            return true;
        }
        return IN_A_ZONE.contains(call.function())
                && call.arguments().getLast().type().kind().textual()
                && (!(call.arguments().getLast() instanceof Constant(String name, Type _)) || isIn(name));
    }

    private boolean isIn(String zone) {
        String region = Zone.regionOf(zone);
        return !Objects.equals(one.zones().get(region), other.zones().get(region));
    }

    private static boolean readsText(Call call) {
        if (!CASTS.contains(call.function())) {
            return false;
        }
        Type.Kind from = call.argument(0).type().kind();
        return (from.isArray() ? from.element() : from).textual();
    }

    private static boolean isWhole(Expression factor) {
        return factor.type().kind().integral()
                || (factor instanceof Constant(BigDecimal value, Type _) && value.scale() <= 0)
                || (factor instanceof Call cast
                        && cast.function() == Function.CAST
                        && cast.type().equals(Type.NUMERIC)
                        && isWhole(cast.argument(0)));
    }
}
