package dev.shunt.sql.decorrelate;

import static dev.shunt.sql.decorrelate.Relations.width;

import dev.shunt.algebra.JoinKind;
import dev.shunt.algebra.Relation;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expressions;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * The tables of a FROM that equalities tie to some columns. While a WHERE is bound, what joins the others may be yet to come, as
 * in {@code a.k = (SELECT ... b.j)}. A guard that read them all would store their product.
 */
final class JoinedPart {
    private final List<BitSet> ties = new ArrayList<>();
    private final BitSet singleRows = new BitSet();
    private final BitSet kept = new BitSet();

    private JoinedPart() {}

    /** Has every combination of these values that the relation has. The columns of the other tables are NULL. */
    static Relation of(Relation from, List<Expression> values) {
        var part = new JoinedPart();
        part.collect(from, 0);
        values.forEach(value -> part.kept.or(Expressions.columns(value)));
        part.ties.forEach(tie -> tie.andNot(part.singleRows));
        for (int before = -1; before < part.kept.cardinality(); ) {
            before = part.kept.cardinality();
            part.ties.stream().filter(part.kept::intersects).forEach(part.kept::or);
        }
        part.kept.or(part.singleRows);
        return part.kept.cardinality() == width(from) ? from : part.pruned(from, 0);
    }

    /** The row of NULLs that stands for a table which is left out makes none. */
    static boolean hasProduct(Relation rows) {
        return (rows instanceof Relation.Join join
                        && join.condition().equals(Expression.TRUE)
                        && join.kind() == JoinKind.INNER
                        && join.inputs().stream().noneMatch(JoinedPart::isLeftOut))
                || (!(rows instanceof Relation.Aggregate)
                        && rows.inputs().stream().anyMatch(JoinedPart::hasProduct));
    }

    private static boolean isLeftOut(Relation rows) {
        return rows instanceof Relation.Join
                ? rows.inputs().stream().allMatch(JoinedPart::isLeftOut)
                : rows.equals(nulls(rows));
    }

    private void collect(Relation relation, int offset) {
        if (relation instanceof Relation.Filter filter) {
            collect(filter.input(), offset);
            collect(filter.condition(), offset);
        } else if (relation instanceof Relation.Join join && isInner(join)) {
            collect(join.left(), offset);
            collect(join.right(), offset + width(join.left()));
            collect(join.condition(), offset);
        } else if (relation instanceof Relation.Join join && join.kind() != JoinKind.FULL) {
            collect(join.left(), offset);
            ties.add(tieOf(join, offset));
        } else if (isSingleRow(relation)) {
            singleRows.or(range(relation, offset));
        } else {
            ties.add(range(relation, offset));
        }
    }

    private void collect(Expression condition, int offset) {
        Expressions.conjuncts(condition).stream()
                .filter(Relations::equatesColumns)
                .forEach(equality -> ties.add(columns(equality, offset)));
    }

    private Relation pruned(Relation relation, int offset) {
        if (relation instanceof Relation.Filter filter) {
            return Relations.filter(pruned(filter.input(), offset), pruned(filter.condition(), offset));
        }
        if (!(relation instanceof Relation.Join join) || join.kind() == JoinKind.FULL) {
            return isKept(range(relation, offset)) ? relation : nulls(relation);
        }
        Relation left = pruned(join.left(), offset);
        if (isInner(join)) {
            Relation right = pruned(join.right(), offset + width(left));
            return new Relation.Join(join.kind(), left, right, Expressions.and(pruned(join.condition(), offset)));
        }
        if (isKept(tieOf(join, offset))) {
            return new Relation.Join(join.kind(), left, join.right(), join.condition());
        }
        return join.kind().keepsRightColumns()
                ? new Relation.Join(JoinKind.INNER, left, nulls(join.right()), Expression.TRUE)
                : left;
    }

    private List<Expression> pruned(Expression condition, int offset) {
        return Expressions.conjuncts(condition).stream()
                .filter(each -> isKept(columns(each, offset)))
                .toList();
    }

    private boolean isKept(BitSet columns) {
        return columns.stream().allMatch(kept::get);
    }

    /** The left columns that it joins on, and those that it adds. */
    private static BitSet tieOf(Relation.Join join, int offset) {
        int end = offset + width(join.left());
        BitSet tie = columns(join.condition(), offset).get(0, end);
        tie.set(end, offset + width(join));
        return tie;
    }

    private static boolean isInner(Relation.Join join) {
        return join.kind() == JoinKind.INNER
                || (join.isOnDemand() && join.condition().equals(Expression.TRUE));
    }

    static boolean isSingleRow(Relation relation) {
        return relation instanceof Relation.Aggregate total && total.keys().isEmpty();
    }

    private static BitSet columns(Expression expression, int offset) {
        return Expressions.columns(Expressions.shift(expression, offset));
    }

    private static BitSet range(Relation relation, int offset) {
        var range = new BitSet();
        range.set(offset, offset + width(relation));
        return range;
    }

    private static Relation nulls(Relation like) {
        return new Relation.Values(
                List.of(like.types().stream()
                        .<Expression>map(type -> new Expression.Constant(null, type))
                        .toList()),
                like.types());
    }
}
