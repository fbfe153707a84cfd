package dev.shunt.trace;

import dev.shunt.batch.BatchShape;
import dev.shunt.batch.EncodedKeys;
import dev.shunt.batch.Keys;
import dev.shunt.batch.Positions;
import dev.shunt.batch.RowOrder;
import dev.shunt.batch.ValueBounds;
import dev.shunt.batch.WeightedBatch;
import dev.shunt.work.WorkContext;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/** Consolidated rows in the order of their positions, in blocks. They never change, and any threads may read them. */
public abstract class Run {
    private final AtomicLong wastedReads = new AtomicLong();

    Run() {}

    /** @param batches consolidated rows, in order */
    public static Run onHeap(BatchShape shape, List<WeightedBatch> batches, WorkContext work) {
        var run =
                new HeapRun(shape, batches.isEmpty() ? WeightedBatch.EMPTY : shape.concatenate(batches), work.sizes());
        work.countWritten(run.rows());
        return run;
    }

    public abstract long rows();

    /** How many of its rows may cancel an older one. */
    public abstract long retractions();

    /** What it takes in its file, or about what it takes on the heap. */
    public abstract long bytes();

    /** What its rows take of the heap. */
    public long heapBytes() {
        return 0;
    }

    /** What it lies in, each of which is on the heap or in one file. Only a {@link WidenedRun} has several. */
    public List<Run> parts() {
        return List.of(this);
    }

    /** Writes it in the form that a {@link PackedRun} reads. One that has been written before keeps its format. */
    public abstract RunSummary writeTo(RunWriter.Output output, RunFormat format);

    /** How many rows were read only to find that newer runs retract this one's. Merging it with those would have saved that. */
    public long wastedReads() {
        return wastedReads.get();
    }

    /** About what looking into it has cost its readers so far, in rows that could have been merged in that time. Only runs on the heap count it. */
    public long searchCost() {
        return 0;
    }

    void countWastedReads(long rows) {
        wastedReads.addAndGet(rows);
    }

    /** Its first position, of which a long one may be cut short. It must have rows. */
    abstract byte[] firstPosition();

    abstract int blockCount();

    /** The rows of all blocks before this one, which may be one past the last. */
    abstract long rowsBefore(int block);

    int blockOfRow(long row) {
        return Positions.first(0, blockCount(), block -> rowsBefore(block + 1) > row);
    }

    /** It can be read until the buffer is cleared. */
    abstract RunBlock block(int block, BlockBuffer buffer);

    /** Like {@link #block} for up to {@code count} ascending ones, whose cache misses then overlap. Returns how many it took, which is at least one. */
    int blocks(int[] indexes, int count, BlockBuffer buffer, RunBlock[] into) {
        into[0] = block(indexes[0], buffer);
        return 1;
    }

    /** Starts to bring some columns of these blocks, which ascend, from the disk. */
    void readAhead(int[] indexes, BitSet columns) {}

    /** Whether reads of its blocks have lately had to wait for the disk. */
    protected boolean isCold() {
        return false;
    }

    /** For some blocks from this one on. */
    Screen screen(int block, ValueBounds bounds) {
        return new Screen(block, blockCount(), new BitSet());
    }

    /** A row of its only block that starts some key, and likely this one. It is -1 if the run cannot guess. */
    int likelyRow(Keys keys, int key) {
        return -1;
    }

    /** Notes that a block was read for keys that it does not have. */
    void countMiss(int block) {}

    /** False if it surely has no position from one bound up to another, which is null if there is none. */
    boolean mayOverlap(EncodedKeys start, EncodedKeys end) {
        return rows() > 0;
    }

    /** A block before which all positions are less than a bound, and after which none is. */
    abstract int blockOf(RowOrder order, EncodedKeys bound);

    /** Whether a key whose rows reach the end of a block may have more in the next. */
    abstract boolean mayGoOn(int block, Keys keys, int key);

    /** Drops keys that it surely lacks, and finds the block in which each other's rows would start. */
    abstract void narrow(RowOrder order, Candidates candidates);
}
