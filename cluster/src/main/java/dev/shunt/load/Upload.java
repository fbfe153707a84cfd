package dev.shunt.load;

import dev.shunt.dataflow.RowChange;
import dev.shunt.load.LoadFiles.Delivery;
import dev.shunt.loop.Futures;
import dev.shunt.protocol.KeyBounds;
import dev.shunt.protocol.KeysWritten;
import dev.shunt.protocol.LoadFile;
import dev.shunt.protocol.LoadManifest;
import dev.shunt.protocol.ToCoordinator.FindRoutes;
import dev.shunt.protocol.ToCoordinator.Routes;
import dev.shunt.topology.NodeId;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** One load on its way to files, a slice at a time. It is for one thread, and no method blocks. */
public final class Upload {
    /** The hashes of so many keys may go into the manifest. A larger load is known only by the bounds of its keys. */
    public static final int MOST_HASHES = 400_000;

    /** The manifest must fit in one log entry. */
    private static final int MOST_FILES = 60_000;

    /** Large enough to be worth a flush. */
    private static final long FILE_BYTES = 1 << 20;

    private final LoadUploader uploader;
    private final long sliceBytes;
    private final long mostSliceBytes;
    private final List<CompletableFuture<List<LoadFile>>> sent = new ArrayList<>();
    private final KeysWritten.Builder keys = new KeysWritten.Builder(MOST_HASHES);
    private volatile Routes routes;
    private Slice slice;
    private int files;
    private long bytes;
    private long rows;

    private Upload(LoadUploader uploader, Routes routes, long mostSliceBytes) {
        this.uploader = uploader;
        this.routes = routes;
        this.mostSliceBytes = mostSliceBytes;
        sliceBytes = Math.min(mostSliceBytes, FILE_BYTES * routes.usable().size());
        slice = new Slice(routes);
    }

    /** The log abandons the load unless this node's reports name it from now on. */
    public static CompletableFuture<Upload> open(LoadUploader uploader, long mostSliceBytes) {
        return uploader.routes(new FindRoutes(Optional.empty(), 0))
                .thenApply(routes -> new Upload(uploader, routes, mostSliceBytes));
    }

    public long number() {
        return routes.load();
    }

    public long sliceBytes() {
        return isHuge() ? mostSliceBytes : sliceBytes;
    }

    public List<KeyBounds> bounds() {
        return keys.build(false).bounds();
    }

    public void add(RowChange change) {
        slice.add(change);
        keys.add(change);
    }

    public boolean isSliceFull() {
        return slice.bytes() >= sliceBytes() || (!isHuge() && slice.rows() >= routes.sliceRows());
    }

    public Optional<Long> rowsToTell() {
        return Optional.of(rows + slice.rows());
    }

    /** Sends what was added since the last call, which takes memory until the result completes. */
    public CompletableFuture<?> sendSlice() {
        if (slice.rows() == 0) {
            return CompletableFuture.completedFuture(null);
        }
        List<Delivery> deliveries = slice.files(number(), files);
        files += deliveries.size();
        bytes += slice.bytes();
        rows += slice.rows();
        slice = new Slice(routes);
        if (files > MOST_FILES) {
            throw new SqlException(
                    SqlState.LIMIT_EXCEEDED,
                    "the transaction writes over %d bytes, which is the limit; commit in smaller parts"
                            .formatted(bytes));
        }
        FindRoutes request = request();
        sent.add(uploader.routes(request).thenCompose(newer -> {
            routes = newer;
            return Futures.all(deliveries.stream()
                    .map(delivery -> uploader.deliver(delivery, newer, request))
                    .toList());
        }));
        return sent.getLast();
    }

    /** Sends the rest, and completes once every file is known to be on enough nodes. More may be added afterwards. */
    public CompletableFuture<LoadManifest> finish() {
        var _ = sendSlice();
        FindRoutes request = request();
        return Futures.all(sent)
                .thenCompose(slices -> check(slices, request)
                        .thenCompose(checked -> uploader.routes(request)
                                .thenCompose(newer -> confirm(slices, checked, newer, request))));
    }

    private CompletableFuture<Set<NodeId>> check(List<List<LoadFile>> slices, FindRoutes request) {
        return uploader.routes(request)
                .thenCompose(now ->
                        uploader.check(slices.stream().flatMap(List::stream).toList(), now.shape(), now.usable()));
    }

    private CompletableFuture<LoadManifest> confirm(
            List<List<LoadFile>> slices, Set<NodeId> checked, Routes newer, FindRoutes request) {
        return uploader.confirm(slices.stream().flatMap(List::stream).toList(), checked, newer, request)
                .thenApply(confirmed ->
                        new LoadManifest(number(), keys.build(needsHashes(newer)), slices).heldAs(confirmed));
    }

    /** They are the only part of a load that grows with its rows and still passes through the log. */
    private boolean needsHashes(Routes latest) {
        return latest.hashesWanted() || latest.locked().stream().anyMatch(keys.build(false)::overlaps);
    }

    /** Its slices are then as large as memory allows, to spare the files that are left. */
    private boolean isHuge() {
        return files > MOST_FILES / 4;
    }

    private FindRoutes request() {
        return new FindRoutes(Optional.of(number()), bytes);
    }
}
