package dev.shunt.session;

import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Ends each of a transaction's portals with the transaction, or with the savepoint under which it was bound. */
final class PortalLifetimes {
    private final NavigableMap<Long, Runnable> closersInOrder = new TreeMap<>();
    private long next;

    /** Gives what ends this one early. Either way, {@code closer} runs once. */
    Runnable add(Runnable closer) {
        long number = next++;
        closersInOrder.put(number, closer);
        return () -> end(number);
    }

    /** Gives what ends those that are bound from now on. */
    Runnable mark() {
        long first = next;
        return () -> endFrom(first);
    }

    void endAll() {
        endFrom(0);
    }

    private void endFrom(long first) {
        List.copyOf(closersInOrder.tailMap(first).keySet()).forEach(this::end);
    }

    private void end(long number) {
        Runnable closer = closersInOrder.remove(number);
        if (closer != null) {
            closer.run();
        }
    }
}
