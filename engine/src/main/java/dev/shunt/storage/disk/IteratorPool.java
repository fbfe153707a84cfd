package dev.shunt.storage.disk;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Supplier;

/** One version's iterators. Making one adds half to the cost of a short scan, so a few are kept for the next. */
final class IteratorPool implements AutoCloseable {
    private final Supplier<BoundedIterator> factory;
    private final Set<BoundedIterator> open = new HashSet<>();
    private final Deque<BoundedIterator> idle = new ArrayDeque<>();
    private int mostIdle = 4;

    IteratorPool(Supplier<BoundedIterator> factory) {
        this.factory = factory;
    }

    synchronized BoundedIterator take() {
        BoundedIterator iterator = idle.pollLast();
        if (iterator == null) {
            iterator = factory.get();
            open.add(iterator);
        }
        return iterator;
    }

    synchronized void giveBack(BoundedIterator iterator) {
        idle.addLast(iterator);
        closeSurplus();
    }

    /** An idle iterator keeps files on disk that compaction has replaced, which an old version must not do for long. */
    synchronized void stopKeeping() {
        mostIdle = 0;
        closeSurplus();
    }

    private void closeSurplus() {
        while (idle.size() > mostIdle) {
            BoundedIterator iterator = idle.removeFirst();
            open.remove(iterator);
            iterator.close();
        }
    }

    /** Closes the iterators that are lent out too. */
    @Override
    public synchronized void close() {
        open.forEach(BoundedIterator::close);
        open.clear();
        idle.clear();
    }
}
