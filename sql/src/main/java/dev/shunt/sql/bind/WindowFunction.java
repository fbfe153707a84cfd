package dev.shunt.sql.bind;

import dev.shunt.algebra.Frame;
import dev.shunt.algebra.RankKind;
import dev.shunt.expression.Calls;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expression.Call;
import dev.shunt.expression.Expression.Constant;
import dev.shunt.expression.Function;
import dev.shunt.expression.Typing;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import dev.shunt.value.Type;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.stream.Stream;

/** Every window function that is no aggregate, with the number of its arguments and the formula that computes it. */
@SuppressWarnings("ImmutableEnumChecker") // The formulas have no state.
enum WindowFunction {
    ROW_NUMBER(0, 0, (window, _) -> window.rank(RankKind.ROW_NUMBER)),
    RANK(0, 0, (window, _) -> window.rank(RankKind.RANK)),
    DENSE_RANK(0, 0, (window, _) -> window.rank(RankKind.DENSE_RANK)),
    PERCENT_RANK(0, 0, (window, _) -> share(lessOne(window.rank(RankKind.RANK)), lessOne(window.size()))),
    CUME_DIST(
            0,
            0,
            (window, _) -> share(
                    window.with(WindowBinder.usualFrame(window.order()))
                            .aggregator(Expression.TRUE)
                            .count(Expression.ONE),
                    window.size())),
    NTILE(1, 1, WindowFunction::tile),
    LAG(1, 3, (window, a) -> neighbour(window, a, -1)),
    LEAD(1, 3, (window, a) -> neighbour(window, a, 1)),
    FIRST_VALUE(1, 1, (window, a) -> field(window.first(a.getFirst(), 1), 1, a.getFirst())),
    LAST_VALUE(1, 1, (window, a) -> field(window.last(a.getFirst()), 1, a.getFirst())),
    NTH_VALUE(2, 2, WindowFunction::nth);

    private final int leastArguments;
    private final int mostArguments;
    private final BiFunction<BoundWindow, List<Expression>, Expression> formula;

    WindowFunction(
            int leastArguments, int mostArguments, BiFunction<BoundWindow, List<Expression>, Expression> formula) {
        this.leastArguments = leastArguments;
        this.mostArguments = mostArguments;
        this.formula = formula;
    }

    static Optional<WindowFunction> named(String name) {
        return Stream.of(values())
                .filter(function -> function.name().toLowerCase(Locale.ROOT).equals(name))
                .findFirst();
    }

    boolean takes(int arguments) {
        return arguments >= leastArguments && arguments <= mostArguments;
    }

    /** Whether the argument at this position is a number of rows, which is passed as a constant INT. */
    boolean countsRows(int position) {
        return position == (this == NTILE ? 0 : 1);
    }

    Expression compute(BoundWindow window, List<Expression> arguments) {
        return formula.apply(window, arguments);
    }

    private static Expression neighbour(BoundWindow window, List<Expression> arguments, int direction) {
        Typing typing = window.scope().binding().typing();
        Expression otherwise = arguments.size() > 2
                ? arguments.get(2)
                : new Constant(null, arguments.getFirst().type());
        Type type = Calls.commonType(List.of(arguments.getFirst().type(), otherwise.type()))
                .unconstrained();
        Expression value = type.includes(arguments.getFirst().type())
                ? arguments.getFirst()
                : typing.implicit(arguments.getFirst(), type);
        Long distance = arguments.size() > 1 ? (Long) ((Constant) arguments.get(1)).value() : Long.valueOf(1);
        if (distance == null) {
            return new Constant(null, type);
        }
        Frame.Bound place = Frame.Bound.at(direction * distance);
        Expression found = window.with(Frame.rows(place, place)).first(value, 1);
        Expression result = new Call(Function.ELEMENT, List.of(found, Expression.ONE), type);
        return arguments.size() > 2
                ? new Call(
                        Function.CASE,
                        List.of(Calls.of(Function.IS_NULL, found), typing.implicit(otherwise, type), result),
                        type)
                : result;
    }

    private static Expression nth(BoundWindow window, List<Expression> arguments) {
        Expression value = arguments.getFirst();
        return positive(arguments.getLast(), SqlState.INVALID_ARGUMENT_FOR_NTH_VALUE)
                .map(number -> field(window.first(value, number), number, value))
                .orElse(new Constant(null, value.type()));
    }

    /** The rows that do not divide evenly go one each to the first tiles. */
    private static Expression tile(BoundWindow window, List<Expression> arguments) {
        Expression tiles = arguments.getFirst();
        if (positive(tiles, SqlState.INVALID_ARGUMENT_FOR_NTILE).isEmpty()) {
            return tiles;
        }
        Expression before = lessOne(window.rank(RankKind.ROW_NUMBER));
        Expression small = Calls.of(Function.DIVIDE, window.size(), tiles);
        Expression ifLarge = Calls.of(Function.DIVIDE, before, Calls.of(Function.ADD, small, Expression.ONE));
        Expression ifSmall = Calls.of(
                Function.DIVIDE,
                Calls.of(Function.SUBTRACT, before, Calls.of(Function.MODULO, window.size(), tiles)),
                Calls.of(Function.GREATEST, small, Expression.ONE));
        return Calls.cast(
                Calls.of(Function.ADD, Calls.of(Function.GREATEST, ifLarge, ifSmall), Expression.ONE), Type.INT);
    }

    private static Optional<Long> positive(Expression constant, SqlState otherwise) {
        Optional<Long> number = Optional.ofNullable((Long) ((Constant) constant).value());
        if (number.orElse(1L) <= 0) {
            throw new SqlException(otherwise, "the argument must be greater than zero");
        }
        return number;
    }

    private static Expression field(Expression record, long number, Expression value) {
        return new Call(
                Function.ELEMENT,
                List.of(record, new Constant(number, Type.BIGINT)),
                value.type().unconstrained());
    }

    private static Expression share(Expression part, Expression whole) {
        return Calls.of(
                Function.DIVIDE,
                Calls.cast(part, Type.DOUBLE),
                Calls.cast(Calls.of(Function.GREATEST, whole, Expression.ONE), Type.DOUBLE));
    }

    private static Expression lessOne(Expression count) {
        return Calls.of(Function.SUBTRACT, count, Expression.ONE);
    }
}
