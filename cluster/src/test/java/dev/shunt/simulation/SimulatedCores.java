package dev.shunt.simulation;

import dev.shunt.batch.Sizes;
import dev.shunt.engine.build.BuildResources;
import dev.shunt.engine.guard.NodeLimit;
import dev.shunt.engine.guard.ThreadMeter;
import dev.shunt.simulation.world.SimulatedThread;
import dev.shunt.work.WorkContext;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.function.DoubleSupplier;

/** The cores on which a node's backfills run. A task keeps one busy for the stored rows that it has read, by the machine's speed. */
final class SimulatedCores implements Executor {
    /** Only the pieces are small, so that a few hundred rows make a long scan. All else is as in a real node. */
    private static final Sizes SIZES = new Sizes(Sizes.STANDARD.batchRows(), Sizes.STANDARD.blockRows(), 4, 4);

    /** @param timeOfARow on one core, at a speed of 1 */
    record Model(int cores, Duration timeOfARow) {}

    private final Model model;
    private final SimulatedThread thread;
    private final DoubleSupplier speed;
    private final WorkContext pool = WorkContext.ofNode(Long.MAX_VALUE, SIZES);
    private final Queue<Runnable> waiting = new ArrayDeque<>();
    private int busy;
    private boolean isInATask;

    SimulatedCores(Model model, SimulatedThread thread, DoubleSupplier speed) {
        this.model = model;
        this.thread = thread;
        this.speed = speed;
    }

    BuildResources resources() {
        // Epochs are charged in other ways, so their meter stands still.
        var meter = ThreadMeter.of(() -> isInATask ? processorNanos() : 0, () -> 0);
        return new BuildResources(this, model.cores, 64 << 20)
                .drawingOn(pool)
                .within(NodeLimit.of(Long.MAX_VALUE, meter));
    }

    private long processorNanos() {
        return pool.rowsRead() * model.timeOfARow.toNanos();
    }

    @Override
    public void execute(Runnable task) {
        waiting.add(task);
        startTasks();
    }

    /** With work that reads no row here. */
    void occupyOne(Duration processorTime) {
        busy++;
        freeOneAfter(processorTime.toNanos());
    }

    private void startTasks() {
        while (busy < model.cores && !waiting.isEmpty()) {
            busy++;
            Runnable task = waiting.remove();
            thread.execute(() -> run(task));
        }
    }

    private void run(Runnable task) {
        long before = processorNanos();
        isInATask = true;
        task.run();
        isInATask = false;
        freeOneAfter(processorNanos() - before);
    }

    private void freeOneAfter(long processorNanos) {
        thread.schedule(Duration.ofNanos((long) (processorNanos / speed.getAsDouble())), () -> {
            busy--;
            startTasks();
        });
    }
}
