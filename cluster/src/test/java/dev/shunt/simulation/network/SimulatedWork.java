package dev.shunt.simulation.network;

import dev.shunt.protocol.EpochId;
import dev.shunt.protocol.EpochWork;
import dev.shunt.simulation.world.World;
import dev.shunt.worker.WorkMeter;
import java.time.Duration;
import java.util.concurrent.Executor;

/** A simulated task takes no time, so one process's work on an epoch is what the test charges it. */
public final class SimulatedWork implements WorkMeter {
    /** @param speed the share of its cores' time that the node gets */
    public record Charge(Duration processorTime, double speed) {
        public static final Charge NONE = new Charge(Duration.ZERO, 1);

        Duration busy() {
            return Duration.ofNanos((long) (processorTime.toNanos() / speed));
        }
    }

    private final World world;
    private Charge charge = Charge.NONE;
    private Duration beganAt = Duration.ZERO;

    SimulatedWork(World world) {
        this.world = world;
    }

    /** Gives the time that it takes. */
    Duration begin(Charge next) {
        charge = next;
        beganAt = world.now();
        return next.busy();
    }

    @Override
    public Executor counting(Executor threads) {
        return threads;
    }

    @Override
    public EpochWork read(EpochId epoch) {
        long busy = Math.min(charge.busy().toNanos(), world.now().minus(beganAt).toNanos());
        return new EpochWork(epoch, busy, (long) (busy * charge.speed));
    }

    @Override
    public void reset() {
        charge = Charge.NONE;
    }
}
