package dev.shunt.engine.build;

import dev.shunt.engine.segment.SegmentIndex;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;

/** Hands one segment's blocks, in order, from the sort that makes them to the epochs that store them. */
public final class BuiltSegment {
    private final Chunks chunks;
    private final Queue<Chunks.Chunk> blocks = new ConcurrentLinkedQueue<>();
    private final AtomicLong waitingBytes = new AtomicLong();
    private volatile SegmentIndex index;
    private volatile boolean retracts;

    BuiltSegment(Chunks chunks) {
        this.chunks = chunks;
    }

    void add(byte[] block) {
        waitingBytes.addAndGet(block.length);
        blocks.add(chunks.put(block));
    }

    void noteRetractions() {
        retracts = true;
    }

    void finish(SegmentIndex whole) {
        index = whole;
    }

    long waitingBytes() {
        return waitingBytes.get();
    }

    /** The next block, or null if none is ready. */
    public byte[] poll() {
        Chunks.Chunk block = blocks.poll();
        if (block == null) {
            return null;
        }
        waitingBytes.addAndGet(-block.length);
        return chunks.take(block);
    }

    /** Null until all the blocks have been made. */
    public SegmentIndex index() {
        return index;
    }

    /** Whether any row has a negative weight. */
    public boolean retracts() {
        return retracts;
    }
}
