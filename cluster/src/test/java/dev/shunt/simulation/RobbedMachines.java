package dev.shunt.simulation;

import static java.time.Duration.ofMillis;

import dev.shunt.health.Latencies;
import dev.shunt.protocol.Portion;
import dev.shunt.protocol.ToWorker;
import dev.shunt.simulation.network.SimulatedWork;
import dev.shunt.topology.NodeId;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;

/**
 * The times of the worse sets of real machines. One leads hot partitions and loses 40% to its neighbours: beside a backfill, an epoch of
 * 8,000 rows takes it 0.7 s, and one of 250,000 takes 1.4. Another stalls for seconds, and a third fails a canary. All begin cold.
 */
final class RobbedMachines {
    static final int NODES = 8;

    private static final double STOLEN = 0.4;
    private static final double CROWDING_BY_A_BACKFILL = 1.7;
    private static final double ROWS_THAT_WARM = 400_000;
    private static final int EPOCHS_BETWEEN_STALLS = 29;
    private static final double STALL_SECONDS = 2.5;

    private final long seed;
    private final BooleanSupplier changing;
    private final NodeId robbed;
    private final NodeId stalling;
    private final Map<NodeId, Long> computed = new HashMap<>();
    private final Map<NodeId, Integer> epochs = new HashMap<>();

    RobbedMachines(SimulatedCluster cluster, long seed, BooleanSupplier changing) {
        this.seed = seed;
        this.changing = changing;
        NodeId coordinator = cluster.log.leader().orElseThrow();
        List<NodeId> others = cluster.nodes().stream()
                .filter(node -> !node.equals(coordinator))
                .toList();
        robbed = others.get(0);
        stalling = others.get(1);
        var slow = new Latencies(266_000, 1_000, 1_000, Latencies.NONE.throughput());
        cluster.world.after(ofMillis(4_000), () -> cluster.canaryTimes.put(others.get(2), slow));
        cluster.world.after(ofMillis(24_000), () -> cluster.canaryTimes.remove(others.get(2)));
    }

    /** One save in ten takes seconds. */
    Duration waitOf(Object request) {
        return switch (request) {
            case ToWorker.RunEpoch order ->
                seconds(crowding() * randomFor(order.epoch().number()).nextDouble(0.1, 0.4));
            case ToWorker.AwaitCheckpoint save -> {
                SplittableRandom random = randomFor(-save.checkpoint().number());
                yield seconds(random.nextInt(10) == 0 ? random.nextDouble(2, 2.7) : random.nextDouble(0.4, 1));
            }
            case null, default -> Duration.ZERO;
        };
    }

    SimulatedWork.Charge workOf(NodeId node, ToWorker.RunEpoch order) {
        long rows = NODES * order.writes().stream().mapToLong(Portion::rows).sum();
        if (rows == 0) {
            return SimulatedWork.Charge.NONE;
        }
        double cold = 5 * Math.exp(-(computed.merge(node, rows, Long::sum) - rows) / ROWS_THAT_WARM);
        SplittableRandom random = randomFor(1_000 * order.epoch().number() + node.number());
        double processor = random.nextDouble(0.85, 1.15)
                * (node.equals(robbed)
                        ? 0.25 * (1 + cold / 8) + 1e-6 * rows * (1 + cold)
                        : 0.03 * (1 + cold / 2) + 0.7e-6 * rows * (1 + cold));
        double busy = processor * crowding() / (node.equals(robbed) ? 1 - STOLEN * random.nextDouble(0.6, 1.3) : 0.9);
        if (node.equals(stalling) && epochs.merge(node, 1, Integer::sum) % EPOCHS_BETWEEN_STALLS == 0) {
            busy += STALL_SECONDS;
        }
        return new SimulatedWork.Charge(seconds(processor), processor / busy);
    }

    private double crowding() {
        return changing.getAsBoolean() ? CROWDING_BY_A_BACKFILL : 1;
    }

    private SplittableRandom randomFor(long key) {
        return new SplittableRandom(31 * key + seed);
    }

    private static Duration seconds(double seconds) {
        return Duration.ofNanos((long) (seconds * 1e9));
    }
}
