package dev.shunt.ledger;

import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;

/** The loads that may still commit. A number is opened once at most, so the files of one that is closed can go. */
final class OpenLoads {
    record Saved(long last, List<Long> open) {}

    static final Saved EMPTY = new Saved(0, List.of());

    private final SortedSet<Long> open;
    private long last;

    OpenLoads(Saved saved) {
        last = saved.last;
        open = new TreeSet<>(saved.open);
    }

    Saved save() {
        return new Saved(last, List.copyOf(open));
    }

    boolean open(long load) {
        if (load <= last) {
            return false;
        }
        last = load;
        return open.add(load);
    }

    boolean isOpen(long load) {
        return open.contains(load);
    }

    /** False if it was not open. */
    boolean close(long load) {
        return open.remove(load);
    }
}
