package dev.shunt.query.operator;

import dev.shunt.algebra.Relation;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expression.Call;
import dev.shunt.expression.Expressions;
import dev.shunt.expression.Function;
import dev.shunt.expression.logic.Facts;
import dev.shunt.value.Type;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** The equalities of a join's condition by which rows can be hashed, and the rest of it. */
public final class JoinKeys {
    private record Equality(Expression left, Expression right, boolean nullsMatch) {}

    private final List<Equality> equalities = new ArrayList<>();
    private final boolean canFail;
    private final RowFunction leftValues;
    private final RowFunction rightValues;
    private final Condition rest;

    public JoinKeys(Relation.Join join) {
        int leftWidth = join.left().types().size();
        var conjuncts = new ArrayList<>(Expressions.conjuncts(join.condition()));
        conjuncts.removeIf(conjunct -> !Facts.canFail(conjunct) && addEquality(conjunct, leftWidth));
        // A key is computed for rows that match nothing too, so one that can fail is the last resort.
        canFail = equalities.isEmpty();
        if (canFail) {
            conjuncts.removeIf(conjunct -> addEquality(conjunct, leftWidth));
        }
        leftValues = new RowFunction(equalities.stream().map(Equality::left).toList());
        rightValues = new RowFunction(equalities.stream().map(Equality::right).toList());
        rest = new Condition(Expressions.and(conjuncts));
    }

    /** What the rows of one side must agree on with those of the other, in order to match. */
    public List<Expression> of(boolean left) {
        return equalities.stream().map(left ? Equality::left : Equality::right).toList();
    }

    /** The row's hash key, or null if it can match nothing. */
    List<Object> keyOf(Object[] row, boolean onLeft) {
        Object[] values = (onLeft ? leftValues : rightValues).apply(row);
        for (int i = 0; i < values.length; i++) {
            if (values[i] == null && !equalities.get(i).nullsMatch()) {
                return null;
            }
        }
        return RowFunction.keyOf(values);
    }

    /** Whether a left and a right row with equal keys, side by side, match. */
    boolean matches(Object[] pair) {
        return rest.test(pair);
    }

    /** A predicate that all right rows pass that match any of these left rows. It may be TRUE. */
    Expression rightRowsMatching(List<Object[]> leftRows) {
        var predicates = new ArrayList<Expression>();
        for (int i = 0; i < equalities.size() && !canFail; i++) {
            Equality equality = equalities.get(i);
            if (!equality.nullsMatch()) {
                var arguments = new ArrayList<>(List.of(equality.right()));
                for (Object[] row : leftRows) {
                    arguments.add(new Expression.Constant(
                            leftValues.apply(row)[i], equality.left().type()));
                }
                predicates.add(new Call(Function.IN, arguments, Type.BOOLEAN));
            }
        }
        return Expressions.and(predicates);
    }

    private boolean addEquality(Expression conjunct, int leftWidth) {
        if (!(conjunct instanceof Call call)
                || (call.function() != Function.EQUAL && call.function() != Function.NOT_DISTINCT)) {
            return false;
        }
        for (List<Expression> sides : List.of(call.arguments(), call.arguments().reversed())) {
            BitSet left = Expressions.columns(sides.getFirst());
            BitSet right = Expressions.columns(sides.getLast());
            if (!left.isEmpty() && left.length() <= leftWidth && right.nextSetBit(0) >= leftWidth) {
                return equalities.add(new Equality(
                        sides.getFirst(),
                        Expressions.shift(sides.getLast(), -leftWidth),
                        call.function() == Function.NOT_DISTINCT));
            }
        }
        return false;
    }
}
