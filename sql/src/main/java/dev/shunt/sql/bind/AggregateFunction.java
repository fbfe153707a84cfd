package dev.shunt.sql.bind;

import dev.shunt.algebra.AggregateCall;
import dev.shunt.algebra.WindowCall;
import dev.shunt.expression.Calls;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expression.Call;
import dev.shunt.expression.Expression.Constant;
import dev.shunt.expression.Function;
import dev.shunt.expression.JsonBuilders;
import dev.shunt.expression.Typing;
import dev.shunt.expression.builtin.JsonTexts.Layout;
import dev.shunt.value.ArrayValue;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import dev.shunt.value.Type;
import dev.shunt.value.ValueText;
import dev.shunt.value.Zone;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.stream.Stream;

/**
 * Every aggregate function, each with its names, the arguments that it takes, and the formula that computes it from what an
 * {@link Aggregator} gives. So a new one works in groups and in windows, in views and in queries.
 */
@SuppressWarnings("ImmutableEnumChecker") // The formulas have no state.
enum AggregateFunction {
    COUNT(Takes.ONE, Type.TEXT, (rows, a) -> rows.count(a.getFirst())),
    SUM(Takes.ONE, Type.TEXT, (rows, a) -> total(rows, AggregateCall.Kind.SUM, a.getFirst())),
    AVG(Takes.ONE, Type.TEXT, (rows, a) -> total(rows, AggregateCall.Kind.AVG, a.getFirst())),
    MIN(Takes.ONE, Type.TEXT, (rows, a) -> extreme(rows, AggregateCall.Kind.MIN, a.getFirst())),
    MAX(Takes.ONE, Type.TEXT, (rows, a) -> extreme(rows, AggregateCall.Kind.MAX, a.getFirst())),
    BOOL_AND(
            Takes.ONE,
            Type.BOOLEAN,
            (rows, a) -> rows.of(AggregateCall.Kind.BOOL_AND, as(a.getFirst(), Type.BOOLEAN), Type.BOOLEAN),
            "every"),
    BOOL_OR(
            Takes.ONE,
            Type.BOOLEAN,
            (rows, a) -> rows.of(AggregateCall.Kind.BOOL_OR, as(a.getFirst(), Type.BOOLEAN), Type.BOOLEAN)),
    VAR_SAMP(
            Takes.ONE_WITHOUT_DISTINCT,
            Type.DOUBLE,
            (rows, a) -> Moments.variance(rows, a.getFirst(), true, false),
            "variance"),
    VAR_POP(Takes.ONE_WITHOUT_DISTINCT, Type.DOUBLE, (rows, a) -> Moments.variance(rows, a.getFirst(), false, false)),
    STDDEV_SAMP(
            Takes.ONE_WITHOUT_DISTINCT,
            Type.DOUBLE,
            (rows, a) -> Moments.variance(rows, a.getFirst(), true, true),
            "stddev"),
    STDDEV_POP(Takes.ONE_WITHOUT_DISTINCT, Type.DOUBLE, (rows, a) -> Moments.variance(rows, a.getFirst(), false, true)),
    COVAR_SAMP(
            Takes.TWO_WITHOUT_DISTINCT,
            Type.DOUBLE,
            (rows, a) -> Moments.ofPairs(rows, a).covariance(true)),
    COVAR_POP(
            Takes.TWO_WITHOUT_DISTINCT,
            Type.DOUBLE,
            (rows, a) -> Moments.ofPairs(rows, a).covariance(false)),
    CORR(
            Takes.TWO_WITHOUT_DISTINCT,
            Type.DOUBLE,
            (rows, a) -> Moments.ofPairs(rows, a).correlation()),
    REGR_SLOPE(
            Takes.TWO_WITHOUT_DISTINCT,
            Type.DOUBLE,
            (rows, a) -> Moments.ofPairs(rows, a).slope()),
    REGR_INTERCEPT(
            Takes.TWO_WITHOUT_DISTINCT,
            Type.DOUBLE,
            (rows, a) -> Moments.ofPairs(rows, a).intercept()),
    ARRAY_AGG(Takes.ONE, Type.TEXT, (rows, a) -> array(rows, a.getFirst())),
    STRING_AGG(
            Takes.TWO, Type.TEXT, (rows, a) -> joined(rows, as(a.getFirst(), Type.TEXT), as(a.getLast(), Type.TEXT))),
    JSON_AGG(
            Takes.ONE,
            Type.TEXT,
            (rows, a) ->
                    jsonArray(rows, a.getFirst(), a.getFirst().type().kind().isArray())),
    /** What {@code json_agg} stands for if it is given a whole row. */
    JSON_AGG_OF_ROWS(Takes.ONE, Type.TEXT, (rows, a) -> jsonArray(rows, a.getFirst(), true)),
    JSONB_AGG(Takes.ONE, Type.TEXT, (rows, a) -> jsonbArray(rows, a.getFirst())),
    JSON_OBJECT_AGG(Takes.TWO_WITHOUT_DISTINCT, Type.TEXT, AggregateFunction::jsonObject),
    JSONB_OBJECT_AGG(Takes.TWO_WITHOUT_DISTINCT, Type.TEXT, (rows, a) -> Calls.cast(jsonObject(rows, a), Type.JSONB)),
    PERCENTILE_CONT(
            Takes.FRACTION_AND_ORDER,
            Type.DOUBLE,
            (rows, a) -> percentile(
                    rows,
                    WindowCall.Kind.PERCENTILE_CONT,
                    a.getFirst(),
                    as(a.getLast(), a.getLast().type().kind().number() ? Type.DOUBLE : Type.INTERVAL))),
    PERCENTILE_DISC(
            Takes.FRACTION_AND_ORDER,
            Type.TEXT,
            (rows, a) -> percentile(rows, WindowCall.Kind.PERCENTILE_DISC, a.getFirst(), a.getLast())),
    MODE(Takes.ORDER, Type.TEXT, (rows, a) -> rows.ordered(WindowCall.Kind.MODE, a.getFirst(), null));

    /** The key WITHIN GROUP is passed as the last argument, and a fraction as a constant. */
    enum Takes {
        ONE(1),
        ONE_WITHOUT_DISTINCT(1),
        TWO(2),
        TWO_WITHOUT_DISTINCT(2),
        FRACTION_AND_ORDER(1),
        ORDER(0);

        private final int count;

        Takes(int count) {
            this.count = count;
        }

        int count() {
            return count;
        }

        boolean withinGroup() {
            return this == FRACTION_AND_ORDER || this == ORDER;
        }

        boolean allowsDistinct() {
            return this == ONE || this == TWO;
        }
    }

    private static final Set<Type.Kind> WITHOUT_EXTREMES =
            Set.of(Type.Kind.BOOLEAN, Type.Kind.UUID, Type.Kind.JSON, Type.Kind.JSONB);

    private final Takes takes;
    private final Type typeOfLiteral;
    private final BiFunction<Aggregator, List<Expression>, Expression> formula;
    private final List<String> aliases;

    AggregateFunction(
            Takes takes,
            Type typeOfLiteral,
            BiFunction<Aggregator, List<Expression>, Expression> formula,
            String... aliases) {
        this.takes = takes;
        this.typeOfLiteral = typeOfLiteral;
        this.formula = formula;
        this.aliases = List.of(aliases);
    }

    static Optional<AggregateFunction> named(String name) {
        return Stream.of(values())
                .filter(function -> function != JSON_AGG_OF_ROWS)
                .filter(function ->
                        function.name().toLowerCase(Locale.ROOT).equals(name) || function.aliases.contains(name))
                .findFirst();
    }

    Takes takes() {
        return takes;
    }

    /** The type that an untyped argument is taken for. */
    Type typeOfLiteral() {
        return typeOfLiteral;
    }

    /** Empty if it does not take arguments of these types. */
    Optional<Expression> compute(Aggregator rows, List<Expression> arguments) {
        try {
            return Optional.of(formula.apply(rows, arguments));
        } catch (SqlException refused) {
            if (refused.state() != SqlState.DATATYPE_MISMATCH) {
                throw refused;
            }
            return Optional.empty();
        }
    }

    /** Converts an argument as for a function's parameter. */
    static Expression as(Expression argument, Type type) {
        return type.includes(argument.type()) ? argument : new Typing(Zone.UTC).implicit(argument, type);
    }

    /** Small integers add up to a BIGINT, and REALs are added as doubles. */
    private static Expression total(Aggregator rows, AggregateCall.Kind kind, Expression argument) {
        Type.Kind given = argument.type().kind();
        if (given.integral() || given == Type.Kind.NUMERIC) {
            return rows.of(
                    kind,
                    argument,
                    kind == AggregateCall.Kind.SUM && Type.INT.includes(argument.type()) ? Type.BIGINT : Type.NUMERIC);
        }
        Type type = given.number() ? Type.DOUBLE : Type.INTERVAL;
        Expression total = rows.of(kind, as(argument, type), type);
        return kind == AggregateCall.Kind.SUM && given == Type.Kind.REAL ? Calls.cast(total, Type.REAL) : total;
    }

    private static Expression extreme(Aggregator rows, AggregateCall.Kind kind, Expression argument) {
        Type.Kind given = argument.type().kind();
        if (WITHOUT_EXTREMES.contains(given)) {
            throw new SqlException(SqlState.DATATYPE_MISMATCH, "PostgreSQL has no such aggregate");
        }
        return rows.of(kind, argument, given.textual() ? Type.TEXT : Type.of(given));
    }

    private static Expression array(Aggregator rows, Expression element) {
        return rows.concatenate(Calls.of(Function.ARRAY, element));
    }

    /** DISTINCT goes by the values, and not by their JSON, so they are then converted last. */
    private static Expression jsonArray(Aggregator rows, Expression element, boolean structured) {
        Typing typing = rows.typing();
        Expression parts = rows.distinct()
                ? typing.call(Function.JSON_ELEMENTS, typing.call(Function.TO_JSON, array(rows, element)))
                : array(rows, typing.call(Function.TO_JSON, element));
        return JsonBuilders.joined(parts, structured ? Layout.LINES : Layout.ARRAY);
    }

    private static Expression jsonbArray(Aggregator rows, Expression element) {
        return rows.distinct()
                ? Calls.cast(jsonArray(rows, element, false), Type.JSONB)
                : Calls.of(Function.TO_JSONB, array(rows, rows.typing().call(Function.TO_JSONB, element)));
    }

    private static Expression jsonObject(Aggregator rows, List<Expression> keyAndValue) {
        return JsonBuilders.joined(
                rows.concatenate(JsonBuilders.members(rows.typing(), keyAndValue)), Layout.WIDE_OBJECT);
    }

    /** Each value brings the separator that goes before it, and the very first is then dropped. */
    private static Expression joined(Aggregator rows, Expression value, Expression separator) {
        Expression pair = new Call(Function.ARRAY, List.of(separator, value), Type.TEXT.array());
        Expression parts = rows.concatenate(Aggregator.when(Aggregator.isPresent(value), pair));
        return Calls.of(
                Function.ARRAY_TO_STRING,
                Calls.of(
                        Function.SLICE,
                        parts,
                        new Constant(2L, Type.INT),
                        new Constant((long) Integer.MAX_VALUE, Type.INT)),
                new Constant("", Type.TEXT));
    }

    private static Expression percentiles(
            Aggregator rows, WindowCall.Kind kind, ArrayValue fractions, Expression value) {
        Type type = Calls.of(Function.ARRAY, value).type().unconstrained();
        Expression results = fractions == null || fractions.size() == 0
                ? new Constant(fractions, type)
                : Calls.of(
                        Function.ARRAY,
                        fractions.elements().stream()
                                .map(share -> percentile(rows, kind, new Constant(share, Type.DOUBLE), value))
                                .toList());
        return Calls.of(Function.PERCENTILES, results, rows.count(value));
    }

    private static Expression percentile(Aggregator rows, WindowCall.Kind kind, Expression fraction, Expression value) {
        if (fraction.type().kind().isArray()) {
            return percentiles(rows, kind, (ArrayValue) ((Constant) fraction).value(), value);
        }
        var share = (Double) ((Constant) fraction).value();
        if (share != null && !(share >= 0 && share <= 1)) {
            throw new SqlException(
                    SqlState.NUMERIC_OUT_OF_RANGE,
                    "percentile value " + ValueText.format(share) + " is not between 0 and 1");
        }
        return share == null
                ? rows.ordered(kind, new Constant(null, value.type()), 0.0)
                : rows.ordered(kind, value, share);
    }
}
