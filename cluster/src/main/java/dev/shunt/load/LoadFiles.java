package dev.shunt.load;

import dev.shunt.loop.Futures;
import dev.shunt.protocol.ChangeBlock;
import dev.shunt.protocol.KeptFiles;
import dev.shunt.protocol.LoadFile;
import dev.shunt.topology.NodeId;
import dev.shunt.transport.Endpoint;
import dev.shunt.transport.Transport;
import dev.shunt.value.Since;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's way to the files of loads, on its own disk and on the others'. No method blocks. */
public final class LoadFiles {
    private static final Logger LOG = LoggerFactory.getLogger(LoadFiles.class);

    static final Endpoint<Delivery, Void> STORE = new Endpoint<>("store-file", Delivery.class, Void.class);
    static final Endpoint<LoadFile.Name, byte[]> FETCH =
            new Endpoint<>("fetch-file", LoadFile.Name.class, byte[].class);
    static final Endpoint<Long, Stock> LIST = new Endpoint<>("list-files", Long.class, Stock.class);

    static final int CHECK_LEVEL = 5;

    /** The node reads its copies, and lists those that are damaged no more. */
    @Since(CHECK_LEVEL)
    static final Endpoint<Expected, Void> CHECK = new Endpoint<>("check-files", Expected.class, Void.class);

    record Expected(List<LoadFile> files) {}

    record Delivery(LoadFile file, ChangeBlock changes) {}

    record Stock(List<LoadFile.Name> names) {}

    private interface DiskWork<T> {
        T run() throws IOException;
    }

    private final Transport transport;
    private final LoadDisk loadDisk;
    private final Executor disk;
    private final Set<LoadFile.Name> damaged = ConcurrentHashMap.newKeySet();
    private final AtomicBoolean sweeping = new AtomicBoolean();
    private volatile Runnable beforeDeleting = () -> {};

    /** Begins to serve the other nodes. */
    public LoadFiles(Transport transport, LoadDisk loadDisk, Executor disk) {
        this.transport = transport;
        this.loadDisk = loadDisk;
        this.disk = disk;
        transport.serve(STORE, (_, delivery) -> keep(delivery));
        transport.serve(
                CHECK, (_, expected) -> CompletableFuture.runAsync(() -> expected.files.forEach(this::check), disk));
        transport.serve(FETCH, (_, name) -> onDisk(() -> loadDisk.read(name)));
        transport.serve(
                LIST,
                (_, load) -> CompletableFuture.completedFuture(new Stock(loadDisk.names().stream()
                        .filter(name -> name.load() == load && !damaged.contains(name))
                        .toList())));
    }

    /**
     * Reads the nearest copy that is whole. Fails if there is none to be had just now. Nodes that are known to be {@code up}
     * come first, as a call to one that has only just died takes seconds to fail.
     */
    public CompletableFuture<ChangeBlock> read(LoadFile file, List<NodeId> up) {

        List<NodeId> nearestFirst = file.holders().stream()
                .sorted(Comparator.comparing((NodeId node) -> !node.equals(transport.self()))
                        .thenComparing(node -> !up.contains(node)))
                .toList();
        return readFrom(nearestFirst, file);
    }

    public static List<Endpoint<?, ?>> endpoints() {
        return List.of(STORE, FETCH, LIST, CHECK);
    }

    /** The step runs before a {@link #sweep} deletes anything, and may block. */
    public void beforeDeleting(Runnable step) {
        beforeDeleting = step;
    }

    /** Deletes this node's files that will never be read again. */
    public void sweep(KeptFiles kept) {
        List<LoadFile.Name> needless =
                loadDisk.names().stream().filter(name -> !kept.keeps(name)).toList();
        if (needless.isEmpty() || !sweeping.compareAndSet(false, true)) {
            return;
        }
        var _ = onDisk(() -> {
                    beforeDeleting.run();
                    for (LoadFile.Name name : needless) {
                        loadDisk.delete(name);
                        damaged.remove(name);
                    }
                    return null;
                })
                .whenComplete((_, _) -> sweeping.set(false));
    }

    CompletableFuture<Void> store(NodeId node, Delivery delivery) {
        return node.equals(transport.self()) ? keep(delivery) : transport.call(node, STORE, delivery);
    }

    CompletableFuture<List<LoadFile.Name>> list(NodeId node, long load) {
        return new FileCopier(transport).list(node, load);
    }

    CompletableFuture<Void> check(NodeId node, List<LoadFile> files) {
        return transport.call(node, CHECK, new Expected(files));
    }

    private void check(LoadFile file) {
        try {
            if (!file.matches(loadDisk.read(file.name()))) {
                throw new IOException("it is damaged");
            }
        } catch (IOException e) {
            if (loadDisk.names().contains(file.name()) && damaged.add(file.name())) {
                LOG.warn("this node's copy of {} does not count: {}", file.name(), e.getMessage());
            }
        }
    }

    private CompletableFuture<Void> keep(Delivery delivery) {
        return onDisk(() -> {
            if (!delivery.file.matches(delivery.changes.bytes())) {
                throw new IOException(delivery.file.name() + " was damaged on its way");
            }
            loadDisk.write(delivery.file.name(), delivery.changes.bytes());
            damaged.remove(delivery.file.name());
            return null;
        });
    }

    private CompletableFuture<ChangeBlock> readFrom(List<NodeId> holders, LoadFile file) {
        if (holders.isEmpty()) {
            return CompletableFuture.failedFuture(unavailable("no whole copy of " + file.name() + " can be reached"));
        }
        NodeId holder = holders.getFirst();
        CompletableFuture<byte[]> contents = holder.equals(transport.self())
                ? onDisk(() -> loadDisk.read(file.name()))
                : transport.call(holder, FETCH, file.name());
        return contents.thenApply(bytes -> {
                    if (!file.matches(bytes)) {
                        throw unavailable("it is damaged");
                    }
                    return new ChangeBlock(bytes, file.rows());
                })
                .exceptionallyCompose(failure -> {
                    LOG.warn(
                            "cannot use the copy of {} on {}: {}",
                            file.name(),
                            holder,
                            Futures.cause(failure).getMessage());
                    return readFrom(holders.subList(1, holders.size()), file);
                });
    }

    private <T> CompletableFuture<T> onDisk(DiskWork<T> work) {
        return CompletableFuture.supplyAsync(
                () -> {
                    try {
                        return work.run();
                    } catch (IOException e) {
                        throw unavailable("the disk of " + transport.self() + " failed: " + e.getMessage());
                    }
                },
                disk);
    }

    private static SqlException unavailable(String reason) {
        return new SqlException(SqlState.CLUSTER_UNAVAILABLE, reason);
    }
}
