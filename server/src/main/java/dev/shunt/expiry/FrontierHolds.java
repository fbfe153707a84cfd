package dev.shunt.expiry;

import dev.shunt.admin.ExpiryState;
import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.StoreId;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Keeps the frontiers from passing rows that a source has taken in, and not yet committed. The log would refuse those, and a topic that is
 * read again always has some just ahead of the frontier, so it would never get through. Safe from any thread.
 */
public final class FrontierHolds {
    private final ExpiryLog log;
    private final Set<Hold> open = new HashSet<>();

    /** Where each frontier is about to be. It counts for nothing once the log has an entry of that version. */
    private ExpiryLog.Entry announced = new ExpiryLog.Entry(0, Optional.empty());

    public FrontierHolds(ExpiryLog log) {
        this.log = log;
    }

    /** For one thread. */
    public Hold newHold() {
        return new Hold();
    }

    /** Gives a state whose frontiers go no further than the holds let them. Later holds then begin at those. */
    synchronized ExpiryState announce(ExpiryLog.Entry before, Supplier<ExpiryState> heedingHolds) {
        ExpiryState next = heedingHolds.get();
        announced = new ExpiryLog.Entry(before.version() + 1, Optional.of(next));
        return next;
    }

    /** How far the table's frontier may go. */
    synchronized long limitFor(Catalog.Writable table) {
        return open.stream()
                .mapToLong(hold -> hold.oldest.getOrDefault(table.store().id(), Long.MAX_VALUE))
                .min()
                .orElse(Long.MAX_VALUE);
    }

    private long frontierOf(Catalog.Writable table) {
        ExpiryLog.Entry logged = log.read();
        return Stream.concat(
                        announced.state().filter(_ -> announced.version() > logged.version()).stream(),
                        logged.state().stream())
                .flatMap(state -> state.frontierOf(table).stream())
                .mapToLong(ExpiryState.Frontier::position)
                .max()
                .orElse(Long.MIN_VALUE);
    }

    public final class Hold {
        /** Its own thread changes it only under the lock. */
        private final Map<StoreId, Long> oldest = new HashMap<>();

        private final Map<StoreId, Long> knownFrontiers = new HashMap<>();

        private Hold() {}

        /** The frontier, if a row at this position is behind it. If not, it will not be until {@link #release}. */
        public OptionalLong admit(Catalog.Writable table, long position) {
            StoreId store = table.store().id();
            if (position >= oldest.getOrDefault(store, Long.MAX_VALUE)) {
                return OptionalLong.empty();
            } else if (position < knownFrontiers.getOrDefault(store, Long.MIN_VALUE)) {
                return OptionalLong.of(knownFrontiers.get(store));
            }
            synchronized (FrontierHolds.this) {
                long frontier = frontierOf(table);
                knownFrontiers.put(store, frontier);
                if (position < frontier) {
                    return OptionalLong.of(frontier);
                }
                oldest.put(store, position);
                open.add(this);
                return OptionalLong.empty();
            }
        }

        public void release() {
            knownFrontiers.clear();
            if (!oldest.isEmpty()) {
                synchronized (FrontierHolds.this) {
                    open.remove(this);
                    oldest.clear();
                }
            }
        }
    }
}
