package dev.shunt.simulation.disk;

import dev.shunt.loop.EventLoop;
import dev.shunt.loop.Futures;
import dev.shunt.replica.Followers;
import dev.shunt.replica.Replication;
import dev.shunt.replica.Replication.Receipt;
import dev.shunt.replica.ShardCache;
import dev.shunt.replica.ShardReplicas;
import dev.shunt.replica.ShardReplicas.Pressure;
import dev.shunt.simulation.world.Weather;
import dev.shunt.simulation.world.World;
import dev.shunt.storage.CheckpointId;
import dev.shunt.storage.ShardState;
import dev.shunt.storage.StateSnapshot;
import dev.shunt.storage.StorageException;
import dev.shunt.storage.state.StateResources;
import dev.shunt.testing.RandomSizes;
import dev.shunt.topology.NodeId;
import dev.shunt.topology.ShardId;
import dev.shunt.transport.Endpoint;
import dev.shunt.transport.Transport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Disk operations take time, keep their order and may fail. Files travel over the simulated network. */
public final class SimulatedReplicas implements ShardReplicas {
    private static final Endpoint<Stage, Boolean> STAGE = new Endpoint<>("stage", Stage.class, Boolean.class);
    private static final Endpoint<ShardId, Copy> EXPORT = new Endpoint<>("export", ShardId.class, Copy.class);

    /** A leader's request that a follower flush a checkpoint file. */
    public record Stage(ShardId shard, Image file) {}

    /** {@code unsavedWrites} is how many writes to led shards fit in memory. */
    public record Hardware(Duration slowestOperation, Duration slowestCopy, int unsavedWrites) {}

    private final World world;
    private final Supplier<Weather> weather;
    private final Transport transport;
    private final SimulatedDisk disk;
    private final Hardware hardware;
    private final EventLoop thread;
    private final StateResources resources;
    private final SortedMap<ShardId, List<LedState>> led = new TreeMap<>();
    private final List<LedState> readers = new ArrayList<>();
    private Duration busyUntil = Duration.ZERO;

    public SimulatedReplicas(
            World world,
            Supplier<Weather> weather,
            EventLoop thread,
            Transport transport,
            SimulatedDisk disk,
            Hardware hardware) {
        this.world = world;
        this.weather = weather;
        this.thread = thread;
        this.transport = transport;
        this.disk = disk;
        this.hardware = hardware;
        resources = new StateResources(
                RandomSizes.of(world.between(0, 1_000_000)),
                merge -> thread.schedule(world.upTo(hardware.slowestOperation), merge),
                merge -> thread.schedule(world.upTo(hardware.slowestCopy), merge),
                () -> Long.MAX_VALUE);
        transport.serve(STAGE, (_, stage) -> stage(stage));
        transport.serve(EXPORT, (_, shard) -> unreliably(() -> disk.get(shard)));
    }

    @Override
    public boolean holds(ShardId shard, CheckpointId checkpoint) {
        return disk.holds(shard, checkpoint);
    }

    @Override
    public CompletableFuture<Void> install(CheckpointId recorded) {
        return unreliably(() -> {
            present().forEach(shard -> disk.put(shard, disk.get(shard).install(recorded)));
            return null;
        });
    }

    @Override
    public CompletableFuture<ShardState> lead(ShardId shard, CheckpointId recorded) {
        return unreliably(() -> {
            statesOf(shard).forEach(LedState::close);
            if (!holds(shard, recorded)) {
                throw new StorageException("the replica does not hold the checkpoint");
            }
            disk.put(shard, disk.get(shard).install(recorded));
            statesOf(shard).add(new LedState(world, shard, disk.get(shard).installed(), resources));
            return statesOf(shard).getLast();
        });
    }

    @Override
    public CompletableFuture<StateSnapshot> read(ShardId shard, CheckpointId earliest) {
        return unreliably(() -> {
            Image image = disk.get(shard)
                    .newestFrom(earliest)
                    .orElseThrow(() -> new StorageException("the replica does not hold the checkpoint"));
            world.count("disk: a follower opened a checkpoint", transport.self(), shard);
            readers.add(new LedState(world, shard, image, resources));
            StateSnapshot snapshot = readers.getLast().seal();
            readers.getLast().close();
            return snapshot;
        });
    }

    @Override
    public CompletableFuture<Save> save(
            ShardId shard, CheckpointId parent, CheckpointId checkpoint, Followers followers) {
        if (!statesOf(shard).getLast().isOpen()) {
            return CompletableFuture.failedFuture(new StorageException("the shard is not led"));
        }
        if (disk.failsSaves()) {
            return CompletableFuture.failedFuture(new StorageException("the disk failed"));
        }
        var stage = new Stage(shard, statesOf(shard).getLast().cut(parent, checkpoint));
        var replication = new Replication(
                followers,
                node -> transport
                        .call(node, STAGE, stage)
                        .thenApply(holds -> holds ? Receipt.ALL : Receipt.NEW_FILES)
                        .exceptionally(_ -> Receipt.NOTHING),
                task -> thread.schedule(Followers.GRACE, task));
        return stage(stage).thenCombine(replication.enough(), (holds, _) -> {
            if (!holds) {
                throw new StorageException("the leader no longer holds the parent");
            }
            SortedSet<NodeId> holders = replication.holders();
            holders.add(transport.self());
            return new Save(holders, List::of);
        });
    }

    @Override
    public void markLagging(Set<ShardId> shards) {}

    @Override
    public CompletableFuture<Void> repair(ShardId shard, NodeId from) {
        Executor download = task -> thread.schedule(world.upTo(hardware.slowestCopy), task);
        return transport
                .call(from, EXPORT, shard)
                .thenComposeAsync(copy -> unreliably(() -> adopt(shard, copy)), download);
    }

    @Override
    public CompletableFuture<Void> salvage(ShardId shard, List<NodeId> from) {
        return Futures.all(from.stream()
                        .map(node -> transport.call(node, EXPORT, shard))
                        .toList())
                .thenCompose(copies -> unreliably(() -> {
                    world.count("disk: put a replica together", transport.self(), shard);
                    copies.forEach(copy -> adopt(shard, copy));
                    return null;
                }));
    }

    @Override
    public boolean hasPartAfter(ShardId shard, CheckpointId checkpoint) {
        return disk.get(shard).staged().stream().anyMatch(file -> checkpoint.precedes(file.id()));
    }

    @Override
    public void spareTheNetwork(boolean spare) {}

    @Override
    public ShardCache cache() {
        return disk.cache().on(world);
    }

    @Override
    public Set<ShardId> present() {
        return new TreeSet<>(disk.copies().keySet());
    }

    @Override
    public CompletableFuture<Void> discard(ShardId shard) {
        return unreliably(() -> {
            world.count("disk: discarded a replica", transport.self(), shard);
            destroy(shard);
            return null;
        });
    }

    @Override
    public Pressure pressure() {
        long unsaved = 0;
        for (ShardId shard : led.keySet()) {
            CheckpointId installed = disk.get(shard).installed().id();
            unsaved += statesOf(shard).stream()
                    .mapToLong(state -> state.writesSince(installed))
                    .sum();
        }
        return new Pressure(
                (double) unsaved / hardware.unsavedWrites,
                0,
                disk.freeBytes(),
                led.values().stream().flatMap(List::stream).anyMatch(LedState::awaitsSeal));
    }

    @Override
    public long backfillBytes() {
        return disk.backfillBytes();
    }

    /** What the real replica does when it finds damage. */
    public void destroy(ShardId shard) {
        statesOf(shard).forEach(LedState::replace);
        disk.remove(shard);
    }

    public long openStates() {
        return led.values().stream()
                .flatMap(List::stream)
                .filter(LedState::isOpen)
                .count();
    }

    public long openSnapshots() {
        return Stream.concat(led.values().stream().flatMap(List::stream), readers.stream())
                .mapToLong(LedState::openSnapshots)
                .sum();
    }

    private CompletableFuture<Boolean> stage(Stage stage) {
        return unreliably(() -> {
            if (disk.refusesFilesOf(stage.shard)) {
                throw new StorageException("the disk has no room");
            }
            disk.put(stage.shard, disk.get(stage.shard).stage(stage.file));
            return holds(stage.shard, stage.file.id());
        });
    }

    private Void adopt(ShardId shard, Copy source) {
        Copy own = disk.get(shard);
        for (Image file : source.staged()) {
            own = own.stage(file);
        }
        if (source.installed().id().number() >= own.installed().id().number()) {
            world.count("disk: repaired a replica", transport.self(), shard);
            statesOf(shard).forEach(LedState::replace);
            own = new Copy(source.installed(), own.staged());
        }
        disk.put(shard, own);
        return null;
    }

    private List<LedState> statesOf(ShardId shard) {
        return led.computeIfAbsent(shard, _ -> new ArrayList<>());
    }

    private <T> CompletableFuture<T> unreliably(Supplier<T> operation) {
        busyUntil = Collections.max(List.of(busyUntil, world.now().plus(disk.delay())))
                .plus(world.upTo(hardware.slowestOperation));
        Duration delay = busyUntil.minus(world.now());
        return CompletableFuture.supplyAsync(
                () -> {
                    if (world.chance(weather.get().diskFailure())) {
                        throw new StorageException("the disk failed");
                    }
                    return operation.get();
                },
                task -> thread.schedule(delay, task));
    }
}
