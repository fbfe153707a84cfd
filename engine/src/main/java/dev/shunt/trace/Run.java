package dev.shunt.trace;

import dev.shunt.batch.BatchShape;
import dev.shunt.batch.WeightedBatch;
import dev.shunt.work.WorkContext;
import java.util.List;

/** Consolidated rows in the order of their positions, in blocks. It never changes, and any threads may read it. */
public interface Run {
    /** @param checksum the CRC32C of its bytes */
    record Block(byte[] lastPosition, int rows, int bytes, int checksum) {}

    List<Block> blocks();

    /**
     * The bytes of a {@linkplain dev.shunt.batch.WeightedBatch#pack packed batch}.
     *
     * @throws dev.shunt.work.WorkFailure.DamagedFile if they are not as they were written
     */
    byte[] read(int block);

    long rows();

    /** What it takes in its file, or 0 if it is on the heap. */
    default long bytes() {
        return blocks().stream().mapToLong(Block::bytes).sum();
    }

    /** About how much of the heap it keeps alive. */
    default long heapBytes() {
        return bytes();
    }

    /** @param batches consolidated rows, in order */
    static Run onHeap(BatchShape shape, List<WeightedBatch> batches, WorkContext work) {
        return RunWriter.inMemory(shape.order(), batches, work);
    }
}
