package dev.shunt.audit.checks;

import dev.shunt.audit.history.Event.Point;
import dev.shunt.audit.history.Event.Write;
import dev.shunt.audit.history.History;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/** All transactions that were sent, by lane and number. */
final class Lanes {
    private final Map<Integer, NavigableMap<Integer, Write>> lanes = new HashMap<>();

    Lanes(History history) {
        history.all(Write.class).forEach(write -> lane(write.lane()).put(write.seq(), write));
    }

    Optional<Write> find(int lane, int seq) {
        return Optional.ofNullable(lane(lane).get(seq));
    }

    Collection<Write> between(int lane, int after, int through) {
        return lane(lane).subMap(after, false, through, true).values();
    }

    /** Of the acknowledged writes that the point lacks, the one that was acknowledged first. */
    Optional<Write> oldestMissing(Point point) {
        return lanes.entrySet().stream()
                .map(lane -> firstAcknowledged(lane.getValue()
                        .tailMap(point.head(lane.getKey()), false)
                        .values()))
                .flatMap(Optional::stream)
                .min(Comparator.comparingLong(write -> write.call().end()));
    }

    static String describe(Write write) {
        return "write " + write.lane() + "/" + write.seq() + " " + write.call();
    }

    /** A stream would first count the map's tail. */
    private static Optional<Write> firstAcknowledged(Collection<Write> writes) {
        for (Write write : writes) {
            if (write.call().done()) {
                return Optional.of(write);
            }
        }
        return Optional.empty();
    }

    private NavigableMap<Integer, Write> lane(int lane) {
        return lanes.computeIfAbsent(lane, _ -> new TreeMap<>());
    }
}
