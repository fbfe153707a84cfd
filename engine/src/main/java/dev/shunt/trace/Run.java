package dev.shunt.trace;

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
}
