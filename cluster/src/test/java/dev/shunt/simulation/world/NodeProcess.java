package dev.shunt.simulation.world;

import dev.shunt.topology.NodeId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** One run of a node. Once it is killed, none of its tasks runs. */
public final class NodeProcess {
    private final World world;
    private final NodeId node;
    private final long incarnation;
    private final List<SimulatedThread> threads = new ArrayList<>();
    private final CompletableFuture<Void> death = new CompletableFuture<>();
    private boolean paused;
    private Duration taskDelay = Duration.ZERO;

    private Duration collectionTime = Duration.ZERO;
    private Duration wallClockError = Duration.ZERO;

    public NodeProcess(World world, NodeId node, long incarnation) {
        this.world = world;
        this.node = node;
        this.incarnation = incarnation;
    }

    public NodeId node() {
        return node;
    }

    public long incarnation() {
        return incarnation;
    }

    public SimulatedThread newThread() {
        threads.add(new SimulatedThread(world, this));
        return threads.getLast();
    }

    /** Runs each task after a delay of its own, so that they overtake each other. */
    public Executor newPool(Duration slowest) {
        SimulatedThread thread = newThread();
        return task -> thread.schedule(world.upTo(slowest).plus(taskDelay), task);
    }

    /** From now on each task of a pool takes this much longer. */
    public void delayTasks(Duration delay) {
        taskDelay = delay;
    }

    public List<SimulatedThread> threads() {
        return Collections.unmodifiableList(threads);
    }

    public void setWallClockWrongBy(Duration error) {
        wallClockError = error;
    }

    Duration wallClockError() {
        return wallClockError;
    }

    public boolean isAlive() {
        return !death.isDone();
    }

    public boolean isRunning() {
        return isAlive() && !paused;
    }

    public CompletableFuture<Void> death() {
        return death;
    }

    public void kill() {
        death.complete(null);
    }

    /** Stops all its threads for so long. */
    public void collectGarbage(Duration time) {
        world.after(time, () -> collectionTime = collectionTime.plus(time));
        threads().forEach(thread -> thread.stall(time));
    }

    public Duration collectionTime() {
        return collectionTime;
    }

    public void pause() {
        paused = true;
    }

    public void resume() {
        paused = false;
        threads.forEach(SimulatedThread::wake);
    }
}
