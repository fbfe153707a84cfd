package dev.shunt.query.operator;

import dev.shunt.algebra.RankKind;
import dev.shunt.algebra.Relation;
import dev.shunt.algebra.SortKey;
import dev.shunt.value.RowCursor;
import java.util.ArrayList;

/** Sorts by partition and order, and numbers the rows on their way out. */
public final class Ranker implements RowCursor {
    private final Sorter sorter;
    private final RankKind kind;
    private final int partitionWidth;
    private final int keyWidth;
    private Sorter.Keyed previous;
    private long rowNumber;
    private long rank;

    public Ranker(Relation.Rank relation, RowCursor input, MemoryAllowance allowance) {
        var order = new ArrayList<SortKey>();
        relation.partition().forEach(value -> order.add(new SortKey(value, false, false)));
        order.addAll(relation.order());
        this.sorter = new Sorter(input, order, Long.MAX_VALUE, allowance);
        this.kind = relation.kind();
        this.partitionWidth = relation.partition().size();
        this.keyWidth = order.size();
    }

    @Override
    public Object[] next() {
        Sorter.Keyed current = sorter.nextKeyed();
        if (current == null) {
            return null;
        }
        if (previous == null || sorter.compare(previous, current, partitionWidth) != 0) {
            rowNumber = 0;
            rank = 0;
        }
        boolean tied = rowNumber++ > 0 && sorter.compare(previous, current, keyWidth) == 0;
        rank = switch (kind) {
            case ROW_NUMBER -> rowNumber;
            case RANK -> tied ? rank : rowNumber;
            case DENSE_RANK -> tied ? rank : rank + 1;
        };
        previous = current;
        return RowFunction.concatenate(current.row(), new Object[] {rank});
    }

    @Override
    public void close() {
        sorter.close();
    }
}
