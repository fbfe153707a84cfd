package dev.shunt.storage.state;

import java.util.ArrayList;
import java.util.List;

/**
 * Charges one shard's runs on the heap to its node. They are unsaved until a checkpoint has written them, and then pinned until the
 * snapshots that still have them are closed. Safe from any thread.
 */
final class HeapAccount {
    private final StateResources resources;

    /** Those that the last seal has runs of, the oldest first. The last is not yet cut. */
    private final List<Span> spans = new ArrayList<>(List.of(new Span()));

    /** The runs between two cuts. */
    final class Span {
        private long bytes;
        private int snapshots;
        private boolean saved;

        void saved() {
            synchronized (HeapAccount.this) {
                change(() -> saved = true);
            }
        }

        private void change(Runnable change) {
            charge(-bytes);
            change.run();
            charge(bytes);
        }

        private void charge(long more) {
            if (!saved) {
                resources.unsavedBytes().addAndGet(more);
            } else if (snapshots > 0) {
                resources.pinnedBytes().addAndGet(more);
            }
        }
    }

    HeapAccount(StateResources resources) {
        this.resources = resources;
    }

    /**
     * Returns what the snapshot must run when it is closed.
     *
     * @param stillCut whether the seal has the runs of the last cut on the heap
     */
    synchronized Runnable sealed(long heapBytes, boolean stillCut) {
        List<Span> left = spans.subList(0, Math.max(0, spans.size() - (stillCut ? 2 : 1)));
        left.forEach(Span::saved);
        left.clear();
        Span open = spans.getLast();
        long cutBytes = spans.size() > 1 ? spans.getFirst().bytes : 0;
        open.change(() -> open.bytes = Math.max(0, heapBytes - cutBytes));
        List<Span> held = spans.stream().filter(span -> span.bytes > 0).toList();
        hold(held, 1);
        return () -> hold(held, -1);
    }

    private synchronized void hold(List<Span> held, int snapshots) {
        held.forEach(span -> span.change(() -> span.snapshots += snapshots));
    }

    synchronized Span cut() {
        Span cut = spans.getLast();
        spans.add(new Span());
        return cut;
    }

    synchronized void close() {
        spans.forEach(Span::saved);
    }
}
