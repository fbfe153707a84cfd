package dev.shunt.operator.join;

import dev.shunt.batch.KeyHashes;
import dev.shunt.batch.Keys;
import dev.shunt.batch.RowOrder;
import dev.shunt.batch.Sizes;
import dev.shunt.batch.WeightedBatch;
import dev.shunt.dataflow.Store;
import dev.shunt.expression.Expression;
import dev.shunt.value.vector.Vector;
import dev.shunt.value.vector.Vectors;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * Spares a backfill of {@linkplain ReferrersOperator referrers} the rows that it would sort and write, only for {@link Marking} to drop
 * them. Once a sample of one shard's scan shows that a key has too many rows, its others are only counted, and fed as the weight of its
 * mark. Any key may be marked, so the sample's errors change no result. Safe from any thread.
 */
public final class CrowdedKeys {
    /** A key that has just as many rows as may be listed is drawn about so often. */
    private static final int DRAWS_AT_THE_LIMIT = 32;

    /** Several times as many as there are draws. */
    private static final int MOST_COUNTERS = 1 << 17;

    /** @param keys in the order in which they were found, which {@code numbers} gives for each row of the directory */
    private record Known(WeightedBatch keys, KeyDirectory directory, int[] numbers) {}

    private final int keyWidth;
    private final int rowsForADraw;
    private final int mostDraws;

    /** By the hash of a key. */
    private final byte[] draws;

    private int untilNextDraw;

    /** Null while there are none. */
    private volatile Known known;

    private CrowdedKeys(int keyWidth, int limit, long facts) {
        this.keyWidth = keyWidth;
        rowsForADraw = Math.max(1, limit / DRAWS_AT_THE_LIMIT);
        // With a margin, so that hardly a key below the limit is taken.
        mostDraws = limit / rowsForADraw * 5 / 4;
        draws = new byte[Math.clamp(16 * facts / rowsForADraw, 1, MOST_COUNTERS)];
    }

    /** For a scan of all of a shard's facts. Empty unless the store is referrers, and gets nothing else. */
    public static Optional<CrowdedKeys> of(Store store, long facts, Sizes sizes) {
        return store instanceof Store.Index index
                        && index.mostListed().isPresent()
                        && index.inputs().size() == 1
                        && index.inputs().getFirst().flow().copies().equals(Expression.ONE)
                        && facts > 0
                ? Optional.of(new CrowdedKeys(index.keyWidth(), Marking.limit(index, facts, sizes), facts))
                : Optional.empty();
    }

    private synchronized void draw(WeightedBatch rows) {
        var drawn = new int[Math.ceilDiv(Math.max(0, rows.size() - untilNextDraw), rowsForADraw)];
        Arrays.setAll(drawn, index -> untilNextDraw + index * rowsForADraw);
        untilNextDraw += drawn.length * rowsForADraw - rows.size();
        if (drawn.length == 0) {
            return;
        }
        WeightedBatch keys = new WeightedBatch(Arrays.copyOf(rows.columns(), keyWidth), rows.weights(), rows.size())
                .select(drawn, drawn.length);
        long[] hashes = KeyHashes.of(RowOrder.byKey(keyWidth), keyWidth, keys);
        var crowded = new int[drawn.length];
        int count = 0;
        for (int row = 0; row < drawn.length; row++) {
            int counter = Math.floorMod(hashes[row], draws.length);
            if (++draws[counter] > mostDraws) {
                draws[counter] = 0;
                crowded[count++] = row;
            }
        }
        if (count > 0) {
            add(keys.select(crowded, count));
        }
    }

    private void add(WeightedBatch more) {
        var columns = new Vector[keyWidth];
        Arrays.setAll(columns, column -> Vectors.trimmed(more.columns()[column], more.size()));
        var own = new WeightedBatch(columns, more.weights(), more.size());
        WeightedBatch all = known == null ? own : Coalescing.concatenate(List.of(known.keys, own));
        Keys sorted = Keys.of(all.columns(), all.size()).withoutNulls();
        known = new Known(all, KeyDirectory.ofCopy(sorted.columns(), keyWidth, sorted.size()), sorted.firstRows());
    }

    /** What one piece of the scan leaves out. For one thread at a time. */
    public final class Tally {
        private long[] leftOut = {};
        private int width;

        /** Those of these rows of the store's part whose keys are not known to be crowded. */
        public WeightedBatch listed(WeightedBatch rows) {
            Known now = known;
            WeightedBatch others = now == null || rows.size() == 0 ? rows : without(now, rows);
            draw(others);
            return others;
        }

        private WeightedBatch without(Known crowded, WeightedBatch rows) {
            width = rows.columns().length;
            leftOut = leftOut.length < crowded.keys.size() ? Arrays.copyOf(leftOut, crowded.keys.size()) : leftOut;
            int[] found = crowded.directory.find(Arrays.copyOfRange(rows.columns(), 1, keyWidth), rows.size());
            var kept = new int[rows.size()];
            int count = 0;
            for (int row = 0; row < kept.length; row++) {
                if (found[row] < 0) {
                    kept[count++] = row;
                } else {
                    int number = crowded.numbers[found[row]];
                    leftOut[number] = Math.addExact(leftOut[number], rows.weights()[row]);
                }
            }
            return count == kept.length ? rows : rows.select(kept, count);
        }

        /** The rows that stand for all that were left out. */
        public WeightedBatch marks() {
            return leftOut.length == 0
                    ? WeightedBatch.EMPTY
                    : Marking.marks(known.keys.columns(), width, leftOut).whereWeight(weight -> weight != 0);
        }
    }
}
