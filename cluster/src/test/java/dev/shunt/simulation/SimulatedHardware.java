package dev.shunt.simulation;

import static java.time.Duration.ofMillis;

import dev.shunt.health.Hardware;
import dev.shunt.health.ProcessorTimes;
import dev.shunt.simulation.disk.SimulatedDisk;
import dev.shunt.simulation.world.NodeProcess;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Canaries that take as much longer as the node's other tasks and disk operations do. */
final class SimulatedHardware implements Hardware {
    private final Executor processor;
    private final Executor disk;
    private final NodeProcess process;

    SimulatedHardware(NodeProcess process, SimulatedDisk disk) {
        this.process = process;
        processor = process.newPool(ofMillis(10));
        var thread = process.newThread();
        this.disk = task -> thread.schedule(disk.delay().plusMillis(2), task);
    }

    @Override
    public CompletableFuture<?> compute() {
        return CompletableFuture.runAsync(() -> {}, processor);
    }

    @Override
    public CompletableFuture<?> flush(int bytes) {
        return CompletableFuture.runAsync(() -> {}, disk);
    }

    @Override
    public Duration collectionTime() {
        return process.collectionTime();
    }

    @Override
    public Optional<ProcessorTimes> processorTimes() {
        return Optional.empty();
    }
}
