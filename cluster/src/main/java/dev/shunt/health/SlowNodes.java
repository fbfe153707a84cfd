package dev.shunt.health;

import dev.shunt.loop.BackOff;
import dev.shunt.topology.NodeId;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides which nodes are slow. One is if a canary takes it several times as long as it takes most others, so nodes that are
 * all busy are never slow. Nor is one whose round trips wait behind traffic that moves at a normal rate: its shards would
 * fill any other node's link too. A node counts as slow until it has been well under the mark for a whole probation, which
 * doubles each time that it falls back.
 */
public final class SlowNodes {
    private static final Logger LOG = LoggerFactory.getLogger(SlowNodes.class);

    private static final int TIMES_THE_OTHERS = 5;
    private static final int TIMES_FOR_A_FAR_LINK = 3;
    private static final int TIMES_THE_ARITHMETIC = 2;

    /** When all nodes get busy at once, their canaries show it up to this far apart. */
    private static final Duration CONFIRMATION = Duration.ofMillis(500);

    /**
     * The reports that would confirm that the coordinator's own link is slow have to come through that link. A round trip becomes the
     * median in two seconds. So after this much more, the others have told of one that is long too, if a message takes under a second.
     */
    private static final Duration LONGEST_WAIT_ON_OWN_LINK = Duration.ofSeconds(1);

    /** Neighbours take a virtual machine's processors, and backfills its disk, in bursts that cost less than moving its shards twice. */
    private static final Duration CONFIRMATION_IF_MILD = Duration.ofSeconds(5);

    private static final BackOff PROBATION = new BackOff(Duration.ofSeconds(10), Duration.ofMinutes(5));
    private static final Duration FORGOTTEN_AFTER = Duration.ofMinutes(15);

    /** Busy nodes finish one after another, and the last of them is not slow. */
    private static final Duration PEAKS_COUNT_FOR = Duration.ofSeconds(10);

    private record Reading(Duration at, Latencies latencies) {}

    private static final class History {
        final Deque<Reading> recent = new ArrayDeque<>();
        Optional<Duration> suspectSince = Optional.empty();
        Optional<Duration> wellSince = Optional.empty();
        Optional<Duration> releasedAt = Optional.empty();
        Duration askedAt = Duration.ZERO;
        Optional<Long> lastRoundTripMicros = Optional.empty();
        Duration slowSince = Duration.ZERO;
        Duration probation = PROBATION.first();
        boolean canHandOver;
        boolean hasAFarLink;

        boolean wasLastFarQuickerThan(Latencies other) {
            return lastRoundTripMicros
                    .filter(micros -> TIMES_THE_OTHERS * micros < other.networkMicros())
                    .isPresent();
        }

        /** Gives the highest of the recent readings. */
        Latencies peakWith(Reading latest) {
            if (!recent.isEmpty() && recent.getLast().latencies.equals(latest.latencies)) {
                recent.removeLast();
            }
            recent.add(latest);
            recent.removeIf(reading -> latest.at.minus(reading.at).compareTo(PEAKS_COUNT_FOR) > 0);
            return recent.stream().map(Reading::latencies).reduce(latest.latencies, Latencies::max);
        }
    }

    private final NodeId coordinator;
    private final Map<NodeId, History> histories = new HashMap<>();
    private final SortedMap<NodeId, Resource> slow = new TreeMap<>();

    public SlowNodes(NodeId coordinator) {
        this.coordinator = coordinator;
    }

    /** Whether the node's round trips are long, be its link slow or only busy. */
    public static boolean hasLongRoundTrips(Latencies own) {
        return own.networkMicros() > harmlessMicros(Resource.NETWORK, own);
    }

    /** The slow nodes, with what makes each so. One that goes down stays in here. */
    public SortedMap<NodeId, Resource> all() {
        return Collections.unmodifiableSortedMap(slow);
    }

    /** Whether the node will count as slow in a moment, unless the next reports clear it. */
    public boolean isSuspect(NodeId node) {
        return histories.containsKey(node) && histories.get(node).suspectSince.isPresent();
    }

    /** Whether a slow node's canaries still take so little that it can be waited for. */
    public boolean canHandOver(NodeId node) {
        return slow.containsKey(node) && histories.get(node).canHandOver;
    }

    /**
     * What to blame if epochs wait. That takes less than to count as slow where a link is concerned, as no node's work shows the time on it.
     */
    public Map<NodeId, Resource> pointTo() {
        var suspects = new HashMap<>(slow);
        histories.forEach((node, history) -> {
            if (history.hasAFarLink) {
                suspects.putIfAbsent(node, Resource.NETWORK);
            }
        });
        return suspects;
    }

    /** Whether a report could change a verdict, and so is worth a {@link #review} at once. */
    public boolean isNews(NodeId node, Latencies latencies) {
        return histories.keySet().stream().anyMatch(this::isSuspect)
                || (!slow.containsKey(node)
                        && Arrays.stream(Resource.values())
                                .anyMatch(resource -> latencies.micros(resource) > resource.harmlessMicros()));
    }

    public Duration slowFor(NodeId node, Duration now) {
        return slow.containsKey(node) ? now.minus(histories.get(node).slowSince) : Duration.ZERO;
    }

    /**
     * Notes a report that was asked for at {@code askedAt}.
     *
     * @param slowIn what the node was last told, which counts if that was by an earlier coordinator
     */
    public void heard(NodeId node, Optional<Resource> slowIn, Duration askedAt, Optional<Long> lastRoundTripMicros) {
        if (!histories.containsKey(node)) {
            histories.put(node, new History());
            slowIn.ifPresent(resource -> mark(node, resource, askedAt));
        }
        histories.get(node).askedAt = askedAt;
        histories.get(node).lastRoundTripMicros = lastRoundTripMicros;
    }

    /** {@code up} has the latest report of each node that answers, and so has been {@link #heard}. */
    public void review(Map<NodeId, Latencies> up, Duration now) {
        histories.forEach((node, history) -> {
            if (!up.containsKey(node)) {
                history.suspectSince = Optional.empty();
                history.wellSince = Optional.empty();
            }
        });
        var peaks = new HashMap<NodeId, Latencies>();
        up.forEach((node, latencies) -> {
            peaks.put(node, histories.get(node).peakWith(new Reading(now, latencies)));
        });
        for (NodeId node : up.keySet()) {
            if (slow.containsKey(node)) {
                histories.get(node).canHandOver = canHandOver(slow.get(node), up.get(node), others(node, up));
                reviewSlow(node, firstOver(0.5, up.get(node), others(node, up)).isEmpty(), up.keySet(), now);
            } else {
                reviewWell(node, up.get(node), peaks, now);
            }
        }
    }

    private void reviewWell(NodeId node, Latencies own, Map<NodeId, Latencies> peaks, Duration now) {
        List<Latencies> others = others(node, peaks);
        History history = histories.get(node);
        Optional<Resource> worst = firstOver(1, own, others);
        history.suspectSince = worst.map(_ -> history.suspectSince.orElse(now));
        history.canHandOver =
                worst.filter(resource -> canHandOver(resource, own, others)).isPresent();
        history.hasAFarLink = !others.isEmpty()
                && hasLongRoundTrips(own)
                && own.networkMicros() > TIMES_FOR_A_FAR_LINK * usualMicros(Resource.NETWORK, others)
                && own.throughput().bytesPerSecond() < leastNormalRate(others);
        boolean mild = worst.filter(resource -> isMild(resource, own, others)).isPresent();
        Duration confirmation = mild ? CONFIRMATION_IF_MILD : CONFIRMATION;
        boolean cannotWait = node.equals(coordinator)
                && worst.equals(Optional.of(Resource.NETWORK))
                && hasLasted(history.suspectSince, LONGEST_WAIT_ON_OWN_LINK, now);
        // Older reports may be from before the others got busy too.
        long confirmations = peaks.keySet().stream()
                .filter(other -> !other.equals(node))
                .map(histories::get)
                .filter(other -> hasLasted(history.suspectSince, confirmation, other.askedAt)
                        || (cannotWait && other.wasLastFarQuickerThan(own)))
                .count();
        if (2 * confirmations > others.size()) {
            Resource resource = worst.orElseThrow();
            LOG.warn(
                    "{} is slow: a test of its {} takes {} ms, and on the other nodes {} ms{}",
                    node,
                    resource,
                    own.micros(resource) / 1000,
                    usualMicros(resource, others) / 1000,
                    resource == Resource.NETWORK
                            ? ". Its link carries %d kB/s, and would count as busy from %d kB/s"
                                    .formatted(own.throughput().bytesPerSecond() / 1000, leastNormalRate(others) / 1000)
                            : "");
            mark(node, resource, now);
        }
    }

    private void reviewSlow(NodeId node, boolean well, Set<NodeId> up, Duration now) {
        History history = histories.get(node);
        history.wellSince = well ? Optional.of(history.wellSince.orElse(now)) : Optional.empty();
        // When half the nodes are out, one that seems well is the better bet.
        boolean needed = 2 * up.stream().filter(slow::containsKey).count() >= up.size();
        if (hasLasted(history.wellSince, needed ? CONFIRMATION : history.probation, now)) {
            LOG.info("{} is no longer slow", node);
            slow.remove(node);
            history.releasedAt = Optional.of(now);
        }
    }

    private void mark(NodeId node, Resource resource, Duration now) {
        History history = histories.get(node);
        boolean relapse = history.releasedAt.isPresent() && !hasLasted(history.releasedAt, FORGOTTEN_AFTER, now);
        history.probation = relapse ? PROBATION.after(history.probation) : PROBATION.first();
        history.suspectSince = Optional.empty();
        history.wellSince = Optional.empty();
        history.slowSince = now;
        slow.put(node, resource);
    }

    private static boolean isMild(Resource resource, Latencies own, List<Latencies> others) {
        return resource != Resource.NETWORK && firstOver(2, own, others).isEmpty();
    }

    /** No epoch waits for a flush, and a node that counts as slow is spared two thirds of its writes, so a disk is allowed more. */
    private static boolean canHandOver(Resource resource, Latencies own, List<Latencies> others) {
        return isMild(resource, own, others)
                || (resource == Resource.DISK
                        && firstOver(2, own, others).equals(Optional.of(resource))
                        && firstOver(5, own, others).isEmpty());
    }

    /** The first resource whose canary takes this node longer than {@code share} of what counts as slow. */
    private static Optional<Resource> firstOver(double share, Latencies own, List<Latencies> others) {
        return Arrays.stream(Resource.values())
                .filter(resource -> !others.isEmpty()
                        && own.micros(resource)
                                > share
                                        * Math.max(
                                                harmlessMicros(resource, own),
                                                TIMES_THE_OTHERS * usualMicros(resource, others)))
                .filter(resource -> resource != Resource.NETWORK
                        || share * own.throughput().bytesPerSecond() < leastNormalRate(others))
                .findFirst();
    }

    /** A full link that carries less is several times slower than most others have shown themselves to be. */
    private static long leastNormalRate(List<Latencies> others) {
        long usualCapacity = median(others, node -> node.throughput().capacity());
        return Math.clamp(
                usualCapacity / TIMES_THE_OTHERS,
                Throughput.NOTABLE_BYTES_PER_SECOND,
                Throughput.HARMLESS_BYTES_PER_SECOND);
    }

    /** A flush and a round trip wait for a core several times, so where cores are scarce their times tell of little else. */
    private static long harmlessMicros(Resource resource, Latencies own) {
        return switch (resource) {
            case PROCESSOR -> resource.harmlessMicros();
            case DISK, NETWORK -> Math.max(resource.harmlessMicros(), TIMES_THE_ARITHMETIC * own.processorMicros());
        };
    }

    private static long usualMicros(Resource resource, List<Latencies> nodes) {
        return median(nodes, node -> node.micros(resource));
    }

    /** Of two, the higher. */
    private static long median(List<Latencies> nodes, ToLongFunction<Latencies> figure) {
        return nodes.stream().mapToLong(figure).sorted().toArray()[nodes.size() / 2];
    }

    private static List<Latencies> others(NodeId node, Map<NodeId, Latencies> all) {
        return all.keySet().stream()
                .filter(other -> !other.equals(node))
                .map(all::get)
                .toList();
    }

    private static boolean hasLasted(Optional<Duration> since, Duration time, Duration now) {
        return since.filter(start -> now.minus(start).compareTo(time) >= 0).isPresent();
    }
}
