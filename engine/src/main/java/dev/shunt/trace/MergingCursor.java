package dev.shunt.trace;

import dev.shunt.batch.BatchCursor;
import dev.shunt.batch.BatchShape;
import dev.shunt.batch.Positions;
import dev.shunt.batch.WeightedBatch;
import dev.shunt.value.ByteWriter;
import dev.shunt.work.WorkContext;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The sum of some ordered streams, in order. It holds one batch of each. No stream can have more rows up to the least of those
 * batches' last positions, so a call consolidates the rows up to there.
 */
final class MergingCursor implements BatchCursor {
    private final BatchShape shape;
    private final List<Input> inputs = new ArrayList<>();
    private final WorkContext work;
    private final WorkContext.Reservation memory;
    private final ByteWriter scratch = new ByteWriter();

    /** The oldest stream comes first. */
    MergingCursor(BatchShape shape, List<? extends BatchCursor> streams, WorkContext work) {
        this.shape = shape;
        this.work = work;
        this.memory = work.newReservation();
        streams.forEach(stream -> inputs.add(new Input(stream)));
    }

    @Override
    public WeightedBatch next() {
        work.check();
        inputs.removeIf(input -> !input.refill());
        // Once as they are, and once more while they are consolidated.
        memory.resize(2 * inputs.stream().mapToLong(input -> input.bytes).sum());
        if (inputs.isEmpty()) {
            return null;
        }
        if (inputs.stream().anyMatch(Input::isUsedUp)) {
            return WeightedBatch.EMPTY;
        }
        byte[] bound = inputs.stream()
                .map(input -> input.lastPosition)
                .min(Arrays::compareUnsigned)
                .orElseThrow();
        List<WeightedBatch> pieces = inputs.stream()
                .map(input -> input.takeThrough(bound))
                .filter(piece -> piece.size() > 0)
                .toList();
        return pieces.size() == 1 ? pieces.getFirst() : shape.consolidate(shape.concatenate(pieces));
    }

    private final class Input {
        private final BatchCursor stream;
        private WeightedBatch rows = WeightedBatch.EMPTY;
        private byte[] lastPosition;
        private long bytes;
        private int taken;

        Input(BatchCursor stream) {
            this.stream = stream;
        }

        boolean isUsedUp() {
            return taken == rows.size();
        }

        /** Returns false at the stream's end. */
        boolean refill() {
            if (!isUsedUp()) {
                return true;
            }
            rows = stream.next();
            taken = 0;
            if (rows != null && rows.size() > 0) {
                lastPosition = shape.order().position(rows, rows.size() - 1);
                bytes = rows.heapBytes();
            }
            return rows != null;
        }

        WeightedBatch takeThrough(byte[] bound) {
            int from = taken;
            taken = Positions.first(from, rows.size(), row -> shape.order().compare(rows, row, bound, scratch) > 0);
            return taken - from == rows.size() ? rows : rows.slice(from, taken);
        }
    }
}
