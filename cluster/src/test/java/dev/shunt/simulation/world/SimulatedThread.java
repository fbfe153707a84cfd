package dev.shunt.simulation.world;

import static java.time.Duration.ofMillis;

import dev.shunt.loop.EventLoop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;

/** An event loop in virtual time. While it or its process stands still, its tasks queue up in order. */
public final class SimulatedThread implements EventLoop {
    private static final Duration SLOWEST_WAKING = ofMillis(20);

    private final World world;
    private final NodeProcess process;
    private final Queue<Runnable> overdue = new ArrayDeque<>();
    private int stalls;

    SimulatedThread(World world, NodeProcess process) {
        this.world = world;
        this.process = process;
    }

    @Override
    public void execute(Runnable task) {
        schedule(Duration.ZERO, task);
    }

    @Override
    public void schedule(Duration delay, Runnable task) {
        world.after(delay, () -> {
            if (canRun() && overdue.isEmpty()) {
                task.run();
            } else if (process.isAlive()) {
                overdue.add(task);
            }
        });
    }

    @Override
    public Duration now() {
        return world.now();
    }

    /** No simulated thread waits for another's. */
    @Override
    public int cores() {
        return Integer.MAX_VALUE;
    }

    @Override
    public long processorNanos() {
        return 0;
    }

    @Override
    public long wallMillis() {
        return world.now().plus(process.wallClockError()).toMillis();
    }

    /** Holds up this thread alone, while the rest of its process goes on. */
    public void stall(Duration time) {
        stalls++;
        world.after(time, () -> {
            stalls--;
            wake();
        });
    }

    void wake() {
        world.after(world.upTo(SLOWEST_WAKING), () -> {
            while (canRun() && !overdue.isEmpty()) {
                overdue.remove().run();
            }
        });
    }

    private boolean canRun() {
        return stalls == 0 && process.isRunning();
    }
}
