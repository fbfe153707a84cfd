package dev.shunt.operator.join;

import dev.shunt.batch.KeyMerge;
import dev.shunt.batch.Keys;
import dev.shunt.batch.PositionRange;
import dev.shunt.batch.Positions;
import dev.shunt.batch.WeightedBatch;
import dev.shunt.operator.StoreRows;
import dev.shunt.work.WorkContext;
import java.util.List;

/**
 * Gives one side's rows for one batch of ascending keys after another, by reading the side in order. It holds one batch. It seeks
 * backwards if a key's rows are wanted again, and forwards if the keys lie far apart.
 */
final class MergedPartners implements PartnerCursor {
    /** Keys that are fewer than this share of a full batch are looked up instead: they are those of a short read, or hot ones. */
    private static final int FEW_KEYS_SHARE = 32;

    private final JoinSide side;
    private final StoreRows stored;
    private final WorkContext work;

    private Keys keys;
    private WeightedBatch keyRows;

    /** The first key that may have rows still to come. */
    private int nextKey;

    private SideCursor cursor;
    private boolean ended;

    /** The batch in hand, or null, and the keys that it had before the side's filter. */
    private WeightedBatch rows;

    private WeightedBatch storedKeys;

    /** The keys of the last batch that was let go since the last seek, or null. */
    private WeightedBatch passedKeys;

    /** How many rows were read in vain since a key was last reached. */
    private int skipped;

    private boolean exhausted;

    MergedPartners(JoinSide side, StoreRows stored, WorkContext work) {
        this.side = side;
        this.stored = stored;
        this.work = work;
    }

    static boolean suits(Keys keys, WorkContext work) {
        return keys.size() > work.sizes().usualRows() / FEW_KEYS_SHARE + 1;
    }

    PartnerCursor of(Keys wanted) {
        WeightedBatch earlier = keyRows;
        keys = wanted;
        keyRows = KeyMerge.rowsOf(wanted);
        nextKey = 0;
        if (earlier == null || compareLast(earlier, 0) > 0 || (passedKeys != null && compareLast(passedKeys, 0) >= 0)) {
            seek();
        }
        return this;
    }

    /** Whether the side has no row for the last key that was asked for, nor for any greater one. */
    boolean isExhausted() {
        return exhausted;
    }

    @Override
    public KeyedRows next() {
        if (nextKey == keys.size()) {
            return null;
        }
        if (rows == null) {
            KeyedRows batch = ended ? null : cursor.next();
            if (batch == null) {
                ended = true;
                exhausted = passedKeys == null || compareLast(passedKeys, keys.size() - 1) < 0;
                return null;
            }
            if (cursor.lastStored().size() == 0) {
                return KeyedRows.EMPTY;
            }
            storedKeys = side.keysOfStored(cursor.lastStored());
            rows = batch.rows();
        }
        var found = new KeyedRows(rows, KeyMerge.find(rows, keys));
        advance();
        return found;
    }

    private void advance() {
        int reached = Positions.first(nextKey, keys.size(), key -> compareLast(storedKeys, key) <= 0);
        boolean inVain = reached == nextKey && compareLast(storedKeys, nextKey) < 0;
        skipped = inVain ? skipped + storedKeys.size() : 0;
        nextKey = reached;
        if (reached < keys.size()) {
            passedKeys = storedKeys;
            rows = null;
            if (skipped >= work.sizes().usualRows() / 4 && inVain) {
                seek();
            }
        }
    }

    private int compareLast(WeightedBatch batch, int key) {
        return side.keyOrder.compare(side.keyWidth, batch, batch.size() - 1, keyRows, key);
    }

    private void seek() {
        PositionRange rest = PositionRange.ALL.from(side.keyOrder.position(keyRows, nextKey));

        cursor = SideCursor.of(side, stored, List.of(rest), work);
        ended = false;
        rows = null;
        passedKeys = null;
        skipped = 0;
    }
}
