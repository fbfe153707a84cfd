package dev.shunt.protocol;

import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;

/** The epochs that reads may still ask for: all from {@code floor} on, and the pinned ones before it. */
public record Retention(EpochId floor, SortedSet<EpochId> pinned) {
    /** With no read under way. During a large load, reads use the published epoch too, but none of those in between. */
    public static Retention of(EpochId published, EpochId latest) {
        return new Retention(latest, new TreeSet<>(Set.of(published)));
    }

    public boolean keeps(EpochId epoch) {
        return epoch.compareTo(floor) >= 0 || pinned.contains(epoch);
    }

    public Retention and(Retention other) {
        var both = new TreeSet<>(pinned);
        both.addAll(other.pinned);
        return new Retention(floor.compareTo(other.floor) <= 0 ? floor : other.floor, both);
    }
}
