package dev.shunt.coordinator.term;

import dev.shunt.admin.ClusterTime;
import dev.shunt.loop.EventLoop;
import dev.shunt.topology.ClusterShape;
import dev.shunt.topology.NodeId;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The coordinator's time of day: the median of the nodes' wall clocks, so that a minority cannot move it. If the median itself
 * jumps, as a sole node's may, the monotonic clock carries the time on until the jump has lasted. Safe from any thread.
 *
 * <p>Each clock is held as its offset, in milliseconds, from this node's monotonic clock.
 */
public final class AgreedClock {
    private static final Logger LOG = LoggerFactory.getLogger(AgreedClock.class);

    /** Clocks that are this close agree. */
    private static final long TOLERANCE_MILLIS = 2_000;

    /** An answer that took longer says too little about when the clock was read. */
    private static final Duration SLOWEST_ANSWER = Duration.ofSeconds(1);

    /** For a jump to be undone, and for a second clock to be heard. */
    private static final Duration PATIENCE = Duration.ofSeconds(10);

    private final EventLoop loop;
    private final Supplier<ClusterShape> shape;
    private final Duration startedAt;
    private final long loggedOffset;
    private final Map<NodeId, Long> peers = new HashMap<>();
    private long offset;
    private boolean isSet;
    private boolean wasConfirmed;
    private Optional<Duration> jumpSeenAt = Optional.empty();

    /** @param loggedMillis the last time in the log, which decides between two clocks that disagree */
    AgreedClock(EventLoop loop, Supplier<ClusterShape> shape, long loggedMillis) {
        this.loop = loop;
        this.shape = shape;
        startedAt = loop.now();
        loggedOffset = offsetOf(loggedMillis);
    }

    /** For another node's clock, which it read between {@code askedAt} and now. */
    public synchronized void heard(NodeId peer, long wallMillis, Duration askedAt) {
        if (!hasPassed(SLOWEST_ANSWER, askedAt)) {
            peers.put(peer, offsetOf(wallMillis));
        }
    }

    public synchronized void forget(NodeId peer) {
        peers.remove(peer);
    }

    /** Empty while a new coordinator waits to hear of other clocks. */
    public synchronized Optional<ClusterTime> time() {
        Instant now = Instant.ofEpochMilli(millis());
        return Optional.of(new ClusterTime(now, confirm(clocks(), offset))).filter(_ -> isSet);
    }

    /** Empty unless a majority of the nodes' clocks bears it out just now. */
    public Optional<Instant> confirmedTime() {
        return time().filter(ClusterTime::isConfirmed).map(ClusterTime::instant);
    }

    /** Why the time may be wrong, in words that complete "because ...". */
    public synchronized Optional<String> doubt() {
        review();
        if (jumpSeenAt.isPresent()) {
            return Optional.of("the nodes' clocks have jumped, and the time follows only if that lasts");
        }
        return Optional.of("the nodes' clocks disagree; set them right")
                .filter(_ -> isSet && !wasConfirmed && !surround(clocks(), offset));
    }

    synchronized long millis() {
        review();
        return loop.now().toMillis() + offset;
    }

    public synchronized void review() {
        List<Long> clocks = clocks();
        long median = medianOf(clocks);
        boolean isConfirmed = confirm(clocks, median);
        if (!isSet || agree(median, offset)) {
            follow(median);
        } else if ((isConfirmed && !wasConfirmed)
                || jumpSeenAt.filter(at -> hasPassed(PATIENCE, at)).isPresent()) {
            LOG.warn("the cluster's time follows the nodes' clocks by a jump of {} ms", median - offset);
            follow(median);
        } else if (jumpSeenAt.isEmpty()) {
            jumpSeenAt = Optional.of(loop.now());
        }
        wasConfirmed |= isConfirmed;
        isSet = isSet || isConfirmed || hasPassed(peers.isEmpty() ? PATIENCE : SLOWEST_ANSWER, startedAt);
    }

    private void follow(long median) {
        offset = median;
        jumpSeenAt = Optional.empty();
    }

    /** This node's comes first. */
    private List<Long> clocks() {
        return Stream.concat(Stream.of(offsetOf(loop.wallMillis())), peers.values().stream())
                .toList();
    }

    /** Of two in the middle, the nearer to the time so far. This node's own stands for one that it agrees with, as it is read without delay. */
    private long medianOf(List<Long> clocks) {
        List<Long> sorted = clocks.stream().sorted().toList();
        long lower = sorted.get((sorted.size() - 1) / 2);
        long upper = sorted.get(sorted.size() / 2);
        long soFar = isSet ? offset : loggedOffset;
        long median = Math.abs(lower - soFar) <= Math.abs(upper - soFar) ? lower : upper;
        return agree(clocks.getFirst(), median) ? clocks.getFirst() : median;
    }

    private boolean confirm(List<Long> clocks, long time) {
        return (clocks.size() > 1 || shape.get().nodes().size() == 1) && surround(clocks, time);
    }

    /** Whether most of the clocks are not ahead of the time, and most are not behind it. */
    private static boolean surround(List<Long> clocks, long time) {
        long ahead =
                clocks.stream().filter(clock -> clock > time + TOLERANCE_MILLIS).count();
        long behind =
                clocks.stream().filter(clock -> clock < time - TOLERANCE_MILLIS).count();
        return 2 * Math.max(ahead, behind) < clocks.size();
    }

    private static boolean agree(long one, long other) {
        return Math.abs(one - other) <= TOLERANCE_MILLIS;
    }

    private long offsetOf(long wallMillis) {
        return wallMillis - loop.now().toMillis();
    }

    private boolean hasPassed(Duration time, Duration since) {
        return loop.since(since).compareTo(time) > 0;
    }
}
