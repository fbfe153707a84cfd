package dev.shunt.expression.builtin;

import dev.shunt.memory.MemoryPool;
import dev.shunt.memory.NodeShare;
import java.lang.ref.WeakReference;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Bounds the memory of all compiled regular expressions together. A dozen characters can compile to a megabyte, and nothing else
 * counts that. The oldest give up their programs, and compile them again if they are still used.
 */
final class CompiledPatterns {
    static final CompiledPatterns OF_THIS_HEAP = new CompiledPatterns();

    static {
        MemoryPool.OF_PROCESS.count(() -> OF_THIS_HEAP.bytes);
    }

    /** An instruction, and its places in the queues of a search. */
    private static final long BYTES_PER_ITEM = 100;

    private static final long BYTES_PER_PATTERN = 4 << 10;

    private record Entry(WeakReference<RegularExpression> owner, long bytes) {}

    private final Deque<Entry> entries = new ArrayDeque<>();
    private volatile long bytes;

    private CompiledPatterns() {}

    synchronized void add(RegularExpression owner, long items) {
        var entry = new Entry(new WeakReference<>(owner), BYTES_PER_PATTERN + BYTES_PER_ITEM * items);
        bytes += entry.bytes;
        long mostBytes = NodeShare.PATTERNS.allowedBytes();
        while (bytes > mostBytes && !entries.isEmpty()) {
            Entry oldest = entries.removeFirst();
            bytes -= oldest.bytes;
            RegularExpression stillUsed = oldest.owner.get();
            if (stillUsed != null) {
                stillUsed.forgetPrograms();
            }
        }
        entries.addLast(entry);
    }
}
