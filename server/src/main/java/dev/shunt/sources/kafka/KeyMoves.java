package dev.shunt.sources.kafka;

import dev.shunt.sources.sink.Target;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;

/**
 * Debezium sends an update of a key as a deletion and a creation. A source that follows only its topics reads those in any order, if they
 * lie in two partitions. This remembers the new keys whose creation is yet to come, and for which a null must not be believed: the deleted
 * row had a value that Debezium may not have known.
 */
final class KeyMoves {
    /** They are written with every commit. Once there are so many, no null is believed until a reset. */
    private static final int MOST_KEYS = 2_000;

    private final Target target;
    private final Set<Long> hashes;

    KeyMoves(Target target, Set<Long> start) {
        this.target = target;
        hashes = new TreeSet<>(start);
    }

    Set<Long> hashes() {
        return new TreeSet<>(hashes);
    }

    void await(Object[] newKey) {
        if (hashes.size() < MOST_KEYS) {
            hashes.add(hashOf(newKey));
        }
    }

    /** For a creation. True if it may have been awaited. */
    boolean arrive(Object[] row) {
        return hashes.size() == MOST_KEYS || hashes.remove(hashOf(row));
    }

    private long hashOf(Object[] row) {
        return UUID.nameUUIDFromBytes(target.delete(row).key()).getMostSignificantBits();
    }
}
