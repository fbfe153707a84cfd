package dev.shunt.sources.sink;

import dev.shunt.memory.NodeShare;

/** Divides the heap that sources have. All run on the coordinator, and after an outage all have a backlog at once. Safe from any thread. */
public final class SourceBuffers {
    /** The heap is the whole process's. */
    public static final SourceBuffers OF_PROCESS = new SourceBuffers(NodeShare.SOURCES.limitBytes());

    /** With buffers of full size: two fetches, a poll, and two commits. */
    private static final long BYTES_OF_A_SOURCE = 32 << 20;

    private static final long LEAST_BYTES_OF_A_SOURCE = 1 << 20;

    private final long shareBytes;
    private volatile long bytesOfEach = BYTES_OF_A_SOURCE;

    private SourceBuffers(long shareBytes) {
        this.shareBytes = shareBytes;
    }

    public void divideAmong(int sources) {
        bytesOfEach = Math.clamp(shareBytes / Math.max(1, sources), LEAST_BYTES_OF_A_SOURCE, BYTES_OF_A_SOURCE);
    }

    /** How large one of a source's buffers may be now. */
    public int sizeOf(long fullBytes) {
        return Math.toIntExact(fullBytes * bytesOfEach / BYTES_OF_A_SOURCE);
    }
}
