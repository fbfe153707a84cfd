package dev.shunt.health;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import dev.shunt.loop.EventLoop;
import dev.shunt.topology.NodeId;
import dev.shunt.transport.Transport;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Times a little arithmetic, a flush and a round trip, a few times a second. They are the same on every node, whereas the
 * time that a node takes for an epoch also depends on how many rows fall to it.
 *
 * <p>A node that counts as slow has little else to do, and a disk or a link that is short of bandwidth would then seem
 * well. So the canary that it failed then carries more bytes.
 */
public final class Canaries implements SpeedGauge {
    private static final Duration TICK = Duration.ofMillis(250);
    private static final int TICKS_IN_A_SECOND = 4;
    private static final int TICKS_IN_WINDOW = 16;
    /** Under half the window, so that one pause, however long, is not taken for slowness. Two in a row are. */
    private static final int MOST_TICKS_FOR_A_PAUSE = 6;

    private static final Duration LONG_PAUSE = Duration.ofSeconds(1);

    private static final int SMALL_BYTES = 4 << 10;
    private static final int LARGE_FLUSH_BYTES = 2 << 20;
    private static final int LARGE_ECHO_BYTES = 64 << 10;

    private final EventLoop loop;
    private final Hardware hardware;
    private final Echoes echoes;
    private final LinkGauge link;
    private final Canary processor;
    private final Canary disk;
    private final Canary network;
    private final MovingMedian processorTimes = new MovingMedian(TICKS_IN_WINDOW);
    private final MovingMedian timesLessCollections = new MovingMedian(TICKS_IN_WINDOW);
    private final MovingMedian diskTimes = new MovingMedian(TICKS_IN_WINDOW);
    private final MovingMedian networkTimes = new MovingMedian(TICKS_IN_WINDOW);
    private final CapacityGauge capacity = new CapacityGauge();
    private Duration due;
    private Duration askedAt;
    private Duration collectionTime;
    private long ticks;
    private volatile Optional<Resource> slowIn = Optional.empty();
    private Latencies latest = Latencies.NONE;

    /** {@code loop} should have nothing else to do. {@code nodes} gives the cluster's, and may include this one. */
    public Canaries(EventLoop loop, Hardware hardware, Transport transport, Supplier<List<NodeId>> nodes) {
        this.loop = loop;
        this.hardware = hardware;
        echoes = new Echoes(transport, nodes);
        var peak = new RecentPeak();
        link = new LinkGauge(transport, nodes, new LinkTrial(loop, echoes, peak), peak, TICK, TICKS_IN_WINDOW);
        processor = new Canary(loop, hardware::compute, hardware::collectionTime);
        disk = new Canary(loop, () -> hardware.flush(isSlowIn(Resource.DISK) ? LARGE_FLUSH_BYTES : SMALL_BYTES));
        network = new Canary(loop, this::echo);
        due = loop.now().plus(TICK);
        askedAt = loop.now();
        collectionTime = hardware.collectionTime();
    }

    public void start() {
        echoes.serve();
        // The first round trip waits for the rest of the node to start, and for its connections to open.
        network.disregard();
        loop.schedule(TICK, this::tick);
    }

    @Override
    public synchronized Latencies read(Optional<Resource> slowIn) {
        this.slowIn = slowIn;
        askedAt = loop.now();
        // The process has just woken, and may be stopped again before another report is asked for.
        if (loop.since(due).compareTo(TICK) > 0) {
            sample();
        }
        return latest;
    }

    @Override
    public long lastRoundTripMicros() {
        return MICROSECONDS.convert(network.latency());
    }

    @Override
    public Optional<Capacity> capacity() {
        return capacity.read();
    }

    private CompletableFuture<?> echo() {
        if (lastRoundTripMicros() > Resource.NETWORK.harmlessMicros() / 2) {
            echoes.turnToOtherPeers();
        }
        return echoes.begin(isSlowIn(Resource.NETWORK) ? LARGE_ECHO_BYTES : SMALL_BYTES);
    }

    private boolean isSlowIn(Resource resource) {
        return slowIn.equals(Optional.of(resource));
    }

    /**
     * A sample that comes late shows that the process was not running, and stands for those that were missed. Garbage
     * collection comes of the node's own work, and would move with that. So it counts only if three samples in four show it.
     */
    private synchronized void sample() {
        Duration late = loop.since(due);
        Duration total = hardware.collectionTime();
        Duration collected = total.minus(collectionTime);
        collectionTime = total;
        // Short pauses that follow each other closely make no sample very late.
        boolean mostlyCollected =
                collected.multipliedBy(4).compareTo(late.plus(TICK).multipliedBy(3)) >= 0;
        add(processorTimes, processor.latency().plus(mostlyCollected ? collected : Duration.ZERO), late);
        add(timesLessCollections, processor.latencyLessExcused(), late.minus(collected));
        if (late.compareTo(LONG_PAUSE) > 0) {
            // Arithmetic that was caught in the pause would show it in the next samples too, and so fill half the
            // window.
            processor.disregard();
        }
        diskTimes.add(MICROSECONDS.convert(disk.latency()));
        networkTimes.add(lastRoundTripMicros());
        latest = new Latencies(
                Math.max(timesLessCollections.median(), processorTimes.lowerQuartile()),
                diskTimes.median(),
                networkTimes.median(),
                link.sample(loop.now()));
        due = loop.now().plus(TICK);
    }

    private static void add(MovingMedian times, Duration latency, Duration afterDue) {
        Duration late = Collections.max(List.of(afterDue, Duration.ZERO));
        for (long ticks = Math.min(1 + late.dividedBy(TICK), MOST_TICKS_FOR_A_PAUSE); ticks > 0; ticks--) {
            times.add(MICROSECONDS.convert(latency.plus(late)));
        }
    }

    private synchronized void speakUpIfUnasked() {
        if (loop.since(askedAt).compareTo(LateReports.UNASKED) >= 0) {
            link.tellAllIfBusy();
        }
    }

    private void tick() {
        sample();
        loop.schedule(TICK, this::tick);
        speakUpIfUnasked();
        disk.runUnlessRunning();
        echoes.askTheOthersIfUnanswered();
        network.runUnlessRunning();
        // Half as often, which keeps it to 2% of a core.
        if (ticks % 2 == 0) {
            processor.runUnlessRunning();
        }
        if (++ticks % TICKS_IN_A_SECOND == 0) {
            hardware.processorTimes().ifPresent(times -> capacity.add(times, loop.now()));
        }
    }
}
