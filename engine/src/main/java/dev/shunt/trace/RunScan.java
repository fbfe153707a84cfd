package dev.shunt.trace;

import dev.shunt.batch.EncodedKeys;
import dev.shunt.batch.RowOrder;
import dev.shunt.value.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/** Where a {@link RangeCursor} stands in one run. Each step first takes rows from all runs, and then gives those before the least of their stops. */
final class RunScan {
    private static final int MOST_FETCHED = 32;

    /** The disk is asked for as many blocks ahead as have been read, within these limits. */
    private static final int LEAST_AHEAD = 8;

    private static final int MOST_AHEAD = 512;

    /** A longer position is not worth keeping. */
    private static final int MOST_KEPT_BYTES = 1 << 10;

    private final int place;
    final Run run;
    private final RowOrder order;
    private final EncodedKeys end;
    private final BlockBuffer buffer;

    /** The rows that this step has taken: one piece of each block from {@link #firstTaken} on. */
    private final List<FoundRows.Piece> taken = new ArrayList<>(2);

    private int firstTaken;
    private EncodedKeys takenBefore;

    /** Its next row, which may be one past a block's last. The block is -1 until the first step has searched for it. */
    private int block = -1;

    private int row;

    /** That row's position, if it is known. A step that ends before it then costs one comparison. */
    private byte[] position;

    private int firstBlock;
    private int lastBlock;
    private int askedUntil;

    /** @param end null if the range has none */
    RunScan(int place, Run run, RowOrder order, EncodedKeys end, BlockBuffer buffer) {
        this.place = place;
        this.run = run;
        this.order = order;
        this.end = end;
        this.buffer = buffer;
    }

    /** Takes up to so many rows from a start up to a bound, which is null if there is none. Returns that, or if it has more there, the position of the next. */
    EncodedKeys take(int most, EncodedKeys start, EncodedKeys bound, ByteWriter scratch) {
        EncodedKeys stop = mayHaveRows(start, bound) ? takeBefore(bound, most, start, scratch) : null;
        takenBefore = stop == null ? bound : stop;
        return takenBefore;
    }

    /** Null if it has taken all. */
    private EncodedKeys takeBefore(EncodedKeys bound, int most, EncodedKeys start, ByteWriter scratch) {
        boolean isFirst = block < 0;
        if (isFirst) {
            firstBlock = run.blockOf(order, start);
            lastBlock = end == null ? run.blockCount() - 1 : run.blockOf(order, end);
            block = firstBlock;
        }
        int last = bound == null || bound.equals(end) || block == lastBlock ? lastBlock : run.blockOf(order, bound);
        position = null;
        int left = most;
        long bytes = 0;
        while (block <= last) {
            RunBlock[] fetched = fetch(left, last);
            for (int index = 0; index < fetched.length && fetched[index] != null; index++) {
                RunBlock next = fetched[index];
                row = isFirst && block == firstBlock ? next.ceiling(order, 0, next.rows(), start, scratch) : row;
                int until = block < last || bound == null
                        ? next.rows()
                        : next.ceiling(order, row, next.rows(), bound, scratch);
                int count =
                        Math.min(until - row, bytes >= BlockBuffer.STEP_BYTES ? 0 : Math.min(left, next.rowsOfStep()));
                if (count > 0) {
                    firstTaken = taken.isEmpty() ? block : firstTaken;
                    taken.add(new FoundRows.Piece(place, next, row, row + count));
                }
                row += count;
                if (row < until) {
                    return EncodedKeys.of(order.position(next.columns(), row));
                }
                if (row < next.rows()) {
                    boolean isIdle = taken.isEmpty() && !bound.equals(end) && next.bytesOf(1) <= MOST_KEPT_BYTES;
                    position = isIdle ? order.position(next.columns(), row) : null;
                    return null;
                }
                left -= count;
                bytes += next.bytesOf(count);
                block++;
                row = 0;
            }
        }
        return null;
    }

    private boolean mayHaveRows(EncodedKeys start, EncodedKeys bound) {
        if (block < 0) {
            return run.mayOverlap(start, bound);
        }
        return block <= lastBlock
                && (position == null || bound == null || Arrays.compareUnsigned(position, bound.get(0)) < 0);
    }

    /** Some blocks from the present one on, which have about so many more rows. Nulls may follow them. */
    private RunBlock[] fetch(int rows, int last) {
        int count = 1;
        if (block < last) {
            long needed = Math.min(run.rows() - 1, run.rowsBefore(block) + row + rows);
            count = Math.min(MOST_FETCHED, Math.min(last, run.blockOfRow(needed)) - block + 1);
        }
        readAhead(block + count);
        var indexes = new int[count];
        Arrays.setAll(indexes, index -> block + index);
        var fetched = new RunBlock[count];
        run.blocks(indexes, count, buffer, fetched);
        return fetched;
    }

    private void readAhead(int neededUntil) {
        int ahead = Math.min(MOST_AHEAD, neededUntil - firstBlock);
        if (ahead >= LEAST_AHEAD && askedUntil <= Math.min(lastBlock, neededUntil + ahead / 2) && run.isCold()) {
            int from = Math.max(block, askedUntil);
            askedUntil = Math.min(lastBlock + 1, neededUntil + ahead);
            run.readAhead(IntStream.range(from, askedUntil).toArray(), buffer.columns);
        }
    }

    /** @param bound the least that any run has returned. The rows from there on are left for the next step */
    void give(EncodedKeys bound, ByteWriter scratch, List<FoundRows.Piece> pieces) {
        while (!Objects.equals(bound, takenBefore) && !taken.isEmpty()) {
            FoundRows.Piece piece = taken.getLast();
            int until = piece.block().ceiling(order, piece.from(), piece.until(), bound, scratch);
            if (until == piece.until()) {
                break;
            }
            taken.removeLast();
            block = firstTaken + taken.size();
            row = until;
            if (until > piece.from()) {
                taken.add(new FoundRows.Piece(place, piece.block(), piece.from(), until));
                break;
            }
        }
        pieces.addAll(taken);
        taken.clear();
        takenBefore = null;
    }
}
