package dev.shunt.operator.table;

import dev.shunt.batch.BatchCursor;
import dev.shunt.batch.KeyedCursor;
import dev.shunt.batch.WeightedBatch;
import dev.shunt.operator.Replacements;

/** What a batch of writes changes. The old rows may be long, so it holds only one batch of them at a time. */
final class Overwrite implements BatchCursor {
    private final KeyedCursor old;
    private final WeightedBatch written;
    private int done;

    /** @param written a row for each key that {@code old} looks up, of negative weight for a deletion */
    Overwrite(KeyedCursor old, WeightedBatch written) {
        this.old = old;
        this.written = written;
    }

    @Override
    public WeightedBatch next() {

        WeightedBatch found = old.next();
        if (found == null) {
            return done == written.size() ? null : changesUntil(written.size(), WeightedBatch.EMPTY, null);
        }
        if (found.size() == 0) {
            return found;
        }
        int[] keys = old.keyIndexes();
        return changesUntil(Math.max(old.finishedKeys(), keys[found.size() - 1] + 1), found, keys);
    }

    private WeightedBatch changesUntil(int until, WeightedBatch found, int[] keys) {
        var changes = new Replacements(found.size(), written.size());
        for (int row = 0; done < until; done++) {
            if (row < found.size() && keys[row] == done) {
                changes.retract(row++);
            }
            if (written.weights()[done] > 0) {
                changes.insert(done);
            }
        }
        return changes.of(found.columns(), written.columns());
    }
}
