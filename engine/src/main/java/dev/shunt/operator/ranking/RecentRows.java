package dev.shunt.operator.ranking;

import dev.shunt.batch.BatchCursor;
import dev.shunt.batch.PositionRange;
import dev.shunt.batch.RowOrder;
import dev.shunt.batch.WeightedBatch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/** The stored rows of one partition, for an update that needs the same few ranges again and again. It reads each once, if they are few. */
final class RecentRows {
    private static final int MOST_BYTES = 1 << 20;

    @SuppressWarnings("ArrayRecordComponent") // They are never compared.
    private record Kept(byte[] end, WeightedBatch rows) {}

    private final RankingPass pass;
    private final byte[] partition;
    private final NavigableMap<byte[], Kept> kept = new TreeMap<>(Arrays::compareUnsigned);
    private long bytes;

    /** The pass must read all columns. */
    RecentRows(RankingPass pass, byte[] partition) {
        this.pass = pass;
        this.partition = partition;
    }

    /** The rows of a range as they are after the update. */
    BatchCursor after(PositionRange range) {
        var slices = new SliceScan(pass.shape(), before(range), pass.addedIn(range), pass.work());
        return () -> slices.next() instanceof PartitionSlice slice
                ? new WeightedBatch(slice.rows().columns(), slice.after(), slice.size())
                : null;
    }

    BatchCursor before(PositionRange range) {
        return new StagedCursor() {
            private byte[] next = range.start();

            @Override
            BatchCursor nextStage() {
                if (next == null) {
                    return null;
                }
                byte[] from = next;
                Map.Entry<byte[], Kept> known = kept.floorEntry(from);
                boolean isKept = known != null && Stretches.isBefore(from, known.getValue().end);
                byte[] until = Stretches.earlierEnd(
                        isKept ? known.getValue().end : Objects.requireNonNullElse(kept.higherKey(from), range.end()),
                        range.end());
                next = Arrays.equals(until, range.end()) ? null : until;
                return isKept ? part(known, from, until) : read(from, until);
            }
        };
    }

    private BatchCursor part(Map.Entry<byte[], Kept> known, byte[] from, byte[] until) {
        RowOrder order = pass.shape().order();
        WeightedBatch rows = known.getValue().rows;
        return BatchCursor.of(
                rows.slice(
                        Arrays.equals(from, known.getKey()) ? 0 : PartitionSlice.find(order, rows, from),
                        Arrays.equals(until, known.getValue().end)
                                ? rows.size()
                                : PartitionSlice.findEnd(order, rows, until)),
                pass.work().sizes().batchRows());
    }

    private BatchCursor read(byte[] from, byte[] until) {
        BatchCursor stored = pass.stored().scan(new PositionRange(partition, from, until), pass.read(), pass.work());
        return new BatchCursor() {
            private final List<WeightedBatch> batches = new ArrayList<>(List.of(WeightedBatch.EMPTY));
            private long own;

            @Override
            public WeightedBatch next() {
                WeightedBatch rows = stored.next();
                own += rows == null ? 0 : rows.heapBytes();
                if (own > MOST_BYTES) {
                    batches.clear();
                } else if (rows == null) {
                    keep(from, new Kept(until, pass.shape().concatenate(batches)), own);
                } else if (rows.size() > 0) {
                    batches.add(rows);
                }
                return rows;
            }
        };
    }

    private void keep(byte[] from, Kept rows, long size) {
        if (bytes + size > MOST_BYTES) {
            kept.clear();
            bytes = 0;
        }
        kept.put(from, rows);
        bytes += size + from.length + rows.end.length;
    }
}
