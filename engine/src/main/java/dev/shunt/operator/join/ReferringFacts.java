package dev.shunt.operator.join;

import dev.shunt.batch.BatchCursor;
import dev.shunt.batch.EncodedKeys;
import dev.shunt.batch.Keys;
import dev.shunt.batch.PositionRange;
import dev.shunt.batch.Positions;
import dev.shunt.batch.RowOrder;
import dev.shunt.batch.WeightedBatch;
import dev.shunt.operator.Sequence;
import dev.shunt.operator.StoreRows;
import dev.shunt.work.WorkContext;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/** The facts under some prefixes of their key, which a {@link FactSearch} has found to be all that can pass. Any threads may read them. */
final class ReferringFacts implements StoreRows {
    private final StoreRows facts;
    private final List<Integer> keyColumns;
    private final WeightedBatch prefixes;
    private final RowOrder order;
    private final EncodedKeys encoded;

    ReferringFacts(StoreRows facts, List<Integer> keyColumns, Keys prefixes) {
        this.facts = facts;
        this.keyColumns = keyColumns;
        this.prefixes = new WeightedBatch(prefixes.columns(), new long[prefixes.size()], prefixes.size());
        order = RowOrder.byKey(prefixes.width());
        encoded = prefixes.encoded();
    }

    @Override
    public BatchCursor read(List<PositionRange> ranges, BitSet columns, WorkContext work) {
        var withKey = (BitSet) columns.clone();
        keyColumns.forEach(withKey::set);
        return Sequence.of(ranges, range -> read(range, withKey, work));
    }

    /** Either end of a range may lie among the facts of one prefix, which then go by their positions. */
    private BatchCursor read(PositionRange range, BitSet columns, WorkContext work) {
        byte[] end = range.upperBound().orElse(null);
        int first = firstFrom(range.start());
        int until = end == null ? prefixes.size() : Math.max(first, firstFrom(end));
        boolean cutsLast = end != null && until > first && lies(end, until - 1);
        int untilWhole = cutsLast ? until - 1 : until;
        var stages = new Stages();
        if (first > 0 && lies(range.start(), first - 1)) {
            stages.then(() -> readPart(first - 1, range.start(), end, columns, work));
        }
        int batchRows = work.sizes().batchRows();
        for (int from = first; from < untilWhole; from += batchRows) {
            WeightedBatch some = prefixes.slice(from, Math.min(untilWhole, from + batchRows));
            stages.then(() -> facts.lookup(Keys.ofSorted(order, order.parts().size(), some), columns, work));
        }
        return cutsLast ? stages.then(() -> readPart(until - 1, encoded.get(until - 1), end, columns, work)) : stages;
    }

    private BatchCursor readPart(int prefix, byte[] start, byte[] end, BitSet columns, WorkContext work) {
        PositionRange rest = PositionRange.within(encoded.get(prefix)).from(start);
        return facts.read(List.of(end == null ? rest : rest.before(end)), columns, work);
    }

    private int firstFrom(byte[] bound) {
        return Positions.first(0, prefixes.size(), prefix -> Arrays.compareUnsigned(encoded.get(prefix), bound) >= 0);
    }

    private boolean lies(byte[] bound, int withinPrefix) {
        return PositionRange.within(encoded.get(withinPrefix)).contains(bound);
    }

    /** At the least. */
    @Override
    public long storedRows() {
        return prefixes.size();
    }
}
