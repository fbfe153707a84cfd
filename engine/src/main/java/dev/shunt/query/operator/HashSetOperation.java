package dev.shunt.query.operator;

import dev.shunt.algebra.Relation;
import dev.shunt.algebra.SetOperator;
import dev.shunt.value.RowCursor;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * UNION, INTERSECT [ALL] and EXCEPT [ALL]. The right rows are counted, and the left ones stream past the counts. A union
 * comes with all its rows on the left.
 */
public final class HashSetOperation implements RowCursor {
    private static final class Partial {
        long unusedOnRight;
        boolean seenOnLeft;
    }

    private final Relation.SetOperation operation;
    private final RowCursor left;
    private final RowCursor right;
    private final MemoryAllowance.Account memory;
    private final Map<List<Object>, Partial> partials = new HashMap<>();
    private boolean counted;

    public HashSetOperation(
            Relation.SetOperation operation, RowCursor left, RowCursor right, MemoryAllowance allowance) {
        this.operation = operation;
        this.left = left;
        this.right = right;
        this.memory = allowance.open(operation.operator().name());
    }

    @Override
    public Object[] next() {
        if (!counted) {
            counted = true;
            for (Object[] row = right.next(); row != null; row = right.next()) {
                partialOf(row).unusedOnRight++;
            }
        }
        for (Object[] row = left.next(); row != null; row = left.next()) {
            if (passes(row)) {
                return row;
            }
        }
        return null;
    }

    @Override
    public void close() {
        left.close();
        right.close();
        memory.releaseAll();
    }

    private boolean passes(Object[] row) {
        boolean intersect = operation.operator() == SetOperator.INTERSECT;
        Partial partial = intersect || operation.all() ? partials.get(RowFunction.keyOf(row)) : partialOf(row);
        if (partial == null) {
            return !intersect;
        }
        boolean repeated = partial.seenOnLeft && !operation.all();
        partial.seenOnLeft = true;
        boolean matched = partial.unusedOnRight-- > 0;
        return !repeated && matched == intersect;
    }

    private Partial partialOf(Object[] row) {
        return partials.computeIfAbsent(RowFunction.keyOf(row), _ -> {
            memory.hold(row);
            return new Partial();
        });
    }
}
