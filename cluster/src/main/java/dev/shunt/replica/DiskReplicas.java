package dev.shunt.replica;

import dev.shunt.batch.Sizes;
import dev.shunt.loop.Urgency;
import dev.shunt.memory.NodeShare;
import dev.shunt.replica.files.Disk;
import dev.shunt.replica.files.FileServer;
import dev.shunt.replica.files.Scratch;
import dev.shunt.replica.local.Replica;
import dev.shunt.replica.local.Resources;
import dev.shunt.storage.CheckpointId;
import dev.shunt.storage.ShardState;
import dev.shunt.storage.StateSnapshot;
import dev.shunt.storage.StorageException;
import dev.shunt.storage.state.SavedState;
import dev.shunt.storage.state.StateResources;
import dev.shunt.topology.ClusterShape;
import dev.shunt.topology.NodeId;
import dev.shunt.topology.ShardId;
import dev.shunt.trace.RunFormat;
import dev.shunt.transport.Transport;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A node's replicas, in one folder that nothing else uses. */
public final class DiskReplicas implements ShardReplicas, AutoCloseable {
    private static final Duration RETRY_INTERVAL = Duration.ofSeconds(30);
    private static final Pattern SHARD_FOLDER = Pattern.compile("shard-(\\d{1,9})");
    private static final double UNSAVED_SHARE = 0.6;

    private final Path folder;
    /** Its tasks mostly wait. There is at most one for each replica, transfer and chunk in flight. */
    private final ExecutorService executor = Executors.newCachedThreadPool(Urgency.BULK.daemons("replica-"));

    private final ExecutorService smallMerges;
    private final ExecutorService largeMerges;
    private final long heapBudgetBytes;
    private final Resources resources;
    private final Map<ShardId, Replica> replicas = new ConcurrentSkipListMap<>();
    private final FileServer server;
    private final ShardCache cache;
    private final RoomForCopies room;
    private final Saves saves;
    private final Repairs repairs;
    private final Salvage salvage;
    private volatile Runnable beforeDeleting = () -> {};
    private boolean closed;

    /**
     * Opens and verifies whatever the folder holds before it returns.
     *
     * @param heapBudgetBytes for the runs that all led shards and their snapshots have on the heap
     * @param format for the runs that are written now
     * @param threads how many cores may be busy with writing and merging files
     */
    public DiskReplicas(
            Path folder,
            Transport transport,
            long heapBudgetBytes,
            Sizes sizes,
            Supplier<RunFormat> format,
            int threads) {
        this.folder = folder.toAbsolutePath().normalize();
        this.heapBudgetBytes = heapBudgetBytes;
        smallMerges = Executors.newFixedThreadPool(Math.ceilDiv(threads, 4), Urgency.BULK.daemons("merge-small-"));
        largeMerges = Executors.newFixedThreadPool(Math.ceilDiv(threads, 4), Urgency.ELASTIC.daemons("merge-large-"));
        try {
            resources = new Resources(
                    new StateResources(sizes, smallMerges, largeMerges, this::freeDiskBytes),
                    format,
                    new Scratch(this.folder.resolve("scratch")),
                    executor,
                    () -> beforeDeleting.run());
            recover();
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot open the replicas in " + folder, e);
        }
        server = new FileServer(transport, executor);
        cache = new DiskCache(transport, replicas, executor);
        room = new RoomForCopies(
                resources.states().disk(),
                shard -> replica(shard).hasData(),
                () -> replicas.keySet().stream().mapToLong(cache::bytesOf).max().orElse(0));
        saves = new Saves(transport, resources, server, this::replica, threads, room);
        repairs = new Repairs(transport, resources, server, room, this::replica);
        salvage = new Salvage(transport, server, shard -> Optional.ofNullable(replicas.get(shard)));
    }

    private void recover() throws IOException {
        List<CompletableFuture<Void>> recoveries = new ArrayList<>();
        for (Path path : Disk.list(folder)) {
            Matcher name = SHARD_FOLDER.matcher(path.getFileName().toString());
            if (name.matches()) {
                recoveries.add(
                        replica(new ShardId(Integer.parseInt(name.group(1)))).recover());
            }
        }

        try {
            allOf(recoveries).join();
        } catch (RuntimeException e) {
            close();
            throw e;
        }
    }

    /** The step runs before a replica gives up the files of an earlier checkpoint, and may block. */
    public void beforeDeleting(Runnable step) {
        beforeDeleting = step;
    }

    /** Until it is closed. */
    public void startScrubbing(Supplier<ClusterShape> shape) {
        Scrubber scrubber = scrubber(() -> shape.get().replicaCount() > 1);
        var _ = resources.submit(scrubber::keepScrubbing);
        var _ = resources.submit(() -> {
            while (true) {
                Thread.sleep(RETRY_INTERVAL);
                scrubber.retry();
            }
        });
    }

    @Override
    public ShardCache cache() {
        return cache;
    }

    /** Opens the checkpoint that each replica is at, however old, and leaves out those that cannot be read. It blocks. */
    public Map<ShardId, StateSnapshot> readInstalled() {
        var open = new TreeMap<ShardId, StateSnapshot>();
        replicas.forEach((shard, replica) -> replica.inspect(
                        (files, _) -> SavedState.open(files, files.installed().orElseThrow()))
                .handle((state, failure) -> failure == null ? open.put(shard, state) : null)
                .join());
        return open;
    }

    Scrubber scrubber(BooleanSupplier replicated) {
        return new Scrubber(replicas.values(), replicated);
    }

    @Override
    public CompletableFuture<Void> salvage(ShardId shard, List<NodeId> from) {
        return resources.submit(() -> {
            salvage.run(shard, replica(shard), from);
            return null;
        });
    }

    @Override
    public boolean hasPartAfter(ShardId shard, CheckpointId checkpoint) {
        return replica(shard).expectsAnyAfter(checkpoint);
    }

    @Override
    public boolean holds(ShardId shard, CheckpointId checkpoint) {
        Replica replica = replicas.get(shard);
        return replica == null ? checkpoint.equals(CheckpointId.ORIGIN) : replica.holds(checkpoint);
    }

    @Override
    public CompletableFuture<Void> install(CheckpointId recorded) {
        List<CompletableFuture<Void>> tasks = new ArrayList<>();
        for (Replica replica : replicas.values()) {
            tasks.add(replica.install(recorded));
        }
        tasks.add(resources.submit(() -> {
            server.withdrawAbandoned();
            return null;
        }));
        return allOf(tasks);
    }

    @Override
    public CompletableFuture<ShardState> lead(ShardId shard, CheckpointId recorded) {
        return saves.lead(shard, recorded);
    }

    @Override
    public CompletableFuture<StateSnapshot> read(ShardId shard, CheckpointId earliest) {
        Replica replica = replicas.get(shard);
        if (replica == null) {
            return CompletableFuture.failedFuture(new StorageException("There is no replica of " + shard));
        }
        return replica.inspect((files, _) -> SavedState.open(
                files,
                files.newestFrom(earliest)
                        .orElseThrow(() -> new StorageException("The replica of " + shard + " lacks " + earliest))));
    }

    @Override
    public CompletableFuture<Save> save(
            ShardId shard, CheckpointId parent, CheckpointId checkpoint, Followers followers) {
        return saves.save(shard, parent, checkpoint, followers);
    }

    @Override
    public void markLagging(Set<ShardId> shards) {
        replicas.forEach((shard, replica) -> replica.markLagging(shards.contains(shard)));
    }

    @Override
    public CompletableFuture<Void> repair(ShardId shard, NodeId from) {
        return repairs.repair(shard, from);
    }

    @Override
    public void spareTheNetwork(boolean spare) {
        repairs.spareTheNetwork(spare);
    }

    @Override
    public void markThirdCopies(Set<ShardId> shards) {
        room.setThirdCopies(shards);
    }

    @Override
    public void reserveForMigrations(long bytes) {
        resources.states().disk().reserveForMigrations(bytes);
    }

    @Override
    public Set<ShardId> present() {
        Set<ShardId> present = new TreeSet<>();
        replicas.forEach((shard, replica) -> {
            if (replica.isPresent()) {
                present.add(shard);
            }
        });
        return present;
    }

    @Override
    public CompletableFuture<Void> discard(ShardId shard) {
        return replica(shard).discard();
    }

    @Override
    public Pressure pressure() {
        StateResources states = resources.states();
        return new Pressure(
                states.unsavedBytes().get()
                        / (UNSAVED_SHARE * Math.min(heapBudgetBytes, NodeShare.RUNS.allowedBytes())),
                states.pinnedBytes().get() / ((1 - UNSAVED_SHARE) * heapBudgetBytes),
                freeDiskBytes(),
                replicas.values().stream().anyMatch(Replica::awaitsSeal));
    }

    @Override
    public long backfillBytes() {
        return resources.states().backfillBytes().get();
    }

    /** Of the runs that are unsaved or pinned. It takes no lock. */
    public long heapBytes() {
        StateResources states = resources.states();
        return states.unsavedBytes().get() + states.pinnedBytes().get();
    }

    private long freeDiskBytes() {
        return folder.toFile().getUsableSpace();
    }

    private synchronized Replica replica(ShardId shard) {
        if (closed && !replicas.containsKey(shard)) {
            throw new StorageException("The replicas in " + folder + " are closed");
        }
        return replicas.computeIfAbsent(shard, _ -> new Replica(folder.resolve("shard-" + shard.number()), resources));
    }

    private static CompletableFuture<Void> allOf(List<CompletableFuture<Void>> tasks) {
        return CompletableFuture.allOf(tasks.toArray(new CompletableFuture<?>[0]));
    }

    /** Closes every state and ends every snapshot, and waits until no thread is left in the folder. */
    @Override
    public void close() {
        synchronized (this) {
            if (closed) {
                return;
            }
            closed = true;
        }
        try {
            allOf(replicas.values().stream().map(Replica::close).toList()).join();
        } finally {
            for (ExecutorService threads : List.of(smallMerges, largeMerges, executor)) {
                threads.shutdownNow();
                threads.close();
            }
        }
    }
}
