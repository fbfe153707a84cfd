package dev.shunt.engine;

import dev.shunt.expression.Calls;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Function;
import dev.shunt.value.Type;
import java.math.BigDecimal;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/** Draws values and expressions from domains so small that keys collide, and NULLs and failing calls are common. */
record RandomExpressions(Random random) {
    private static final List<Type> TYPES = List.of(Type.BIGINT, Type.BIGINT, Type.NUMERIC, Type.TEXT);

    <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    boolean oneIn(int chances) {
        return random.nextInt(chances) == 0;
    }

    Type type() {
        return pick(TYPES);
    }

    /** Numerics come in several scales, so some are equal without being the same. */
    Object value(Type type, int range) {
        long number = random.nextInt(range) - 1L;
        return switch (type.kind()) {
            case NUMERIC -> BigDecimal.valueOf(number * 5, 1).setScale(1 + random.nextInt(2));
            case TEXT -> number < 0 ? "" : "t" + number;
            default -> number;
        };
    }

    Object valueOrNull(Type type) {
        return oneIn(8) ? null : value(type, oneIn(2) ? 100 : 4);
    }

    Expression scalar(Type type, List<Type> input) {
        Expression leaf = leaf(type, input);
        if (type.equals(Type.TEXT) || !oneIn(4)) {
            return leaf;
        }
        return Calls.of(pick(List.of(Function.ADD, Function.SUBTRACT, Function.MODULO)), leaf, leaf(type, input));
    }

    private Expression leaf(Type type, List<Type> input) {
        List<Integer> columns = IntStream.range(0, input.size())
                .filter(column -> input.get(column).equals(type))
                .boxed()
                .toList();
        return columns.isEmpty() || oneIn(10)
                ? new Expression.Constant(value(type, 4), type)
                : new Expression.Column(pick(columns), type);
    }

    List<Expression> scalars(List<Type> types, List<Type> input) {
        return types.stream().map(type -> scalar(type, input)).toList();
    }

    Expression filter(List<Type> input) {
        return oneIn(2) ? Expression.TRUE : comparison(input);
    }

    Expression comparison(List<Type> input) {
        List<Type> comparable = input.stream().filter(TYPES::contains).toList();
        Type type = comparable.isEmpty() ? Type.BIGINT : pick(comparable);
        Function function = pick(List.of(Function.LESS_OR_EQUAL, Function.NOT_EQUAL, Function.GREATER));
        return Calls.of(function, scalar(type, input), scalar(type, input));
    }

    /** One, or now and then between none and two. */
    Expression copies(List<Type> input) {
        if (!oneIn(6)) {
            return Expression.ONE;
        }
        Expression capped =
                Calls.of(Function.LEAST, scalar(Type.BIGINT, input), new Expression.Constant(2L, Type.BIGINT));
        return Calls.of(Function.GREATEST, capped, new Expression.Constant(0L, Type.BIGINT));
    }
}
