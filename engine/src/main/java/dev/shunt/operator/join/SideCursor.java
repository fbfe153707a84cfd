package dev.shunt.operator.join;

import dev.shunt.batch.BatchCursor;
import dev.shunt.batch.PositionRange;
import dev.shunt.batch.WeightedBatch;
import dev.shunt.operator.StoreRows;
import dev.shunt.work.WorkContext;
import java.util.List;

/** A store's rows as a side shows them: filtered and projected, and in smaller batches if that makes long values. */
final class SideCursor implements PartnerCursor {
    private final JoinSide side;
    private final PartnerCursor stored;
    private final WorkContext work;
    private final Portions portions;
    private KeyedRows rest = KeyedRows.EMPTY;
    private KeyedRows last;

    SideCursor(JoinSide side, PartnerCursor stored, WorkContext work) {
        this.side = side;
        this.stored = stored;
        this.work = work;
        portions = side.onlyPicks ? null : new Portions(work);
    }

    /** The rows of some ranges, with the key's columns, and without indexes of keys. */
    static SideCursor of(JoinSide side, StoreRows rows, List<PositionRange> ranges, WorkContext work) {
        BatchCursor batches = rows.read(ranges, side.storedColumns, work);
        return new SideCursor(
                side,
                () -> {
                    WeightedBatch batch = batches.next();
                    return batch == null ? null : new KeyedRows(batch, null);
                },
                work);
    }

    @Override
    public KeyedRows next() {
        KeyedRows batch = rest.size() > 0 ? rest : stored.next();
        last = batch;
        if (batch == null || batch.size() == 0) {
            return batch;
        }
        KeyedRows shown;
        if (portions == null) {
            shown = side.project(batch);
        } else {
            shown = portions.take(batch.size(), (count, bounded) -> {
                last = batch.slice(0, count);
                return bounded.evaluate(() -> side.project(last));
            });
            rest = batch.slice(portions.taken(), batch.size());
        }
        work.countSteps(last.size() - shown.size());
        return shown;
    }

    /** The stored rows that the last batch was made of. */
    WeightedBatch lastStored() {
        return last.rows();
    }
}
