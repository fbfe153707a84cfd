package dev.shunt.health;

import dev.shunt.loop.BackOff;
import dev.shunt.topology.NodeId;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Judges the leaders of shards by the epochs that wait for them. One that holds up several is to hand its shards over, and one that stops
 * an epoch loses them at once. Either then rests, as nothing shows whether an idle node could do the work. See journal/judging-the-work.md.
 */
public final class Holdups {
    private static final Logger LOG = LoggerFactory.getLogger(Holdups.class);

    /** Two such epochs still fit into the 10 s. */
    public static final Duration LONGEST_EPOCH = Duration.ofMillis(4_500);

    /** Beyond an epoch's usual time. It takes about as long to call a silent node down. */
    private static final Duration STANDSTILL = Duration.ofSeconds(3);

    private static final int EPOCHS_REMEMBERED = 8;
    private static final int TOO_MANY_IF_A_CANARY_AGREES = 2;
    private static final int TOO_MANY = 5;
    private static final Duration FIRST_REST = Duration.ofSeconds(30);
    private static final BackOff AFTER_RELAPSES = new BackOff(Duration.ofMinutes(4), Duration.ofHours(1));

    private record Rest(Duration until, int relapses, boolean onlyAtWork) {}

    private final MovingMedian usualMicros = new MovingMedian(2 * EPOCHS_REMEMBERED);
    private final Deque<EpochTimes> recent = new ArrayDeque<>();
    private final Map<NodeId, Rest> rests = new HashMap<>();
    private Map<NodeId, Resource> suspects = Map.of();
    private Set<NodeId> holdingUp = Set.of();
    private Set<NodeId> stopping = Set.of();

    public void canariesPointTo(Map<NodeId, Resource> nodes) {
        if (!nodes.equals(suspects)) {
            suspects = nodes;
            judge();
        }
    }

    public void epochStandsStill(EpochTimes soFar) {
        stopping = soFar.waitedFor(suspects, usual(), true);
    }

    /** A quick epoch without writes clears nobody. */
    public void epochEnded(EpochTimes epoch, boolean hadWrites) {
        stopping = Set.of();
        if (!hadWrites && epoch.took().compareTo(EpochTimes.HARMLESS) <= 0) {
            return;
        }
        if (epoch.waitedFor(suspects, usual(), false).isEmpty()) {
            usualMicros.add(epoch.took().toNanos() / 1_000);
        }
        recent.addLast(epoch);
        if (recent.size() > EPOCHS_REMEMBERED) {
            recent.removeFirst();
        }
        judge();
    }

    private void judge() {
        Duration usual = usual();
        var counts = new TreeMap<NodeId, Integer>();
        recent.forEach(
                epoch -> epoch.waitedFor(suspects, usual, false).forEach(node -> counts.merge(node, 1, Integer::sum)));
        counts.entrySet()
                .removeIf(count -> count.getValue()
                        < (suspects.containsKey(count.getKey()) ? TOO_MANY_IF_A_CANARY_AGREES : TOO_MANY));
        counts.forEach((node, count) -> {
            if (!holdingUp.contains(node)) {
                EpochTimes last = recent.getLast();
                LOG.warn(
                        "{} has held up {} of the last {} epochs. The last took {} ms, of which it was busy for {} and computed for {}",
                        node,
                        count,
                        recent.size(),
                        last.took().toMillis(),
                        last.leaders().get(node).busy().toMillis(),
                        last.leaders().get(node).processor().toMillis());
            }
        });
        holdingUp = counts.keySet();
    }

    /** Whether an epoch that has taken so long is no longer worth waiting for, if a node is to blame. */
    public boolean standsStill(Duration took) {
        return took.compareTo(Collections.min(List.of(LONGEST_EPOCH, STANDSTILL.plus(usual())))) >= 0;
    }

    /** Whether the running epoch stands still for the node, or the last generation ended so. */
    public boolean stops(NodeId node) {
        return stopping.contains(node);
    }

    public boolean holdsUp(NodeId node) {
        return holdingUp.contains(node) || stops(node);
    }

    public boolean rests(NodeId node, Duration now) {
        return rests.containsKey(node) && now.compareTo(rests.get(node).until) < 0;
    }

    public boolean isSlowOnlyAtWork(NodeId node, Duration now) {
        return rests(node, now) && rests.get(node).onlyAtWork;
    }

    /** If a second node then waits for its disk, it is likely the move that has made it cold, and another would do the same to a third. */
    public boolean hasLatelyRelievedAnother(NodeId node, Duration now) {
        return rests.entrySet().stream()
                .anyMatch(rest -> !rest.getKey().equals(node)
                        && now.minus(rest.getValue().until).compareTo(AFTER_RELAPSES.first()) < 0);
    }

    /** @param relieved the last generation's leaders that are none in this one */
    public void generationStarts(Collection<NodeId> relieved, Predicate<NodeId> isSlow, Duration now) {
        rests.values().removeIf(rest -> now.minus(rest.until).compareTo(AFTER_RELAPSES.longest()) > 0);
        for (NodeId node : relieved) {
            if (holdsUp(node) || isSlow.test(node)) {
                int relapses = rests.containsKey(node) ? rests.get(node).relapses + 1 : 0;
                Duration time = relapses == 0 ? FIRST_REST : AFTER_RELAPSES.afterTries(relapses - 1);
                LOG.warn("{} was too slow for its shards, and is given none for at least {} s", node, time.toSeconds());
                rests.put(node, new Rest(now.plus(time), relapses, !isSlow.test(node)));
            }
        }
        recent.clear();
        holdingUp = Set.of();
        stopping = Set.of();
    }

    /** A new process may be on a machine that has been mended. */
    public void restarted(NodeId node) {
        rests.remove(node);
    }

    private Duration usual() {
        return Duration.ofNanos(1_000 * usualMicros.median());
    }
}
