package dev.shunt.gateway;

import dev.shunt.database.Counts;
import dev.shunt.database.Database.Outcome;
import dev.shunt.database.Load;
import dev.shunt.database.Snapshot;
import dev.shunt.database.SourceOffset;
import dev.shunt.database.UnfinishedLoad;
import dev.shunt.database.Write;
import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.RowChange;
import dev.shunt.load.LoadFiles;
import dev.shunt.load.LoadUploader;
import dev.shunt.load.Upload;
import dev.shunt.loop.EventLoop;
import dev.shunt.loop.Futures;
import dev.shunt.protocol.Deletions;
import dev.shunt.protocol.KeyBounds;
import dev.shunt.protocol.KeysRead;
import dev.shunt.protocol.LoadManifest;
import dev.shunt.protocol.ToCoordinator;
import dev.shunt.replica.files.Scratch;
import dev.shunt.security.Requester;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;

/** The loads that this node's connections have open. */
final class Loads {
    /** One that is being filled, in buffers that grow by doubling, and one on its way, as files and as messages. */
    private static final int SLICES_IN_MEMORY = 6;

    private static final long MOST_SLICE_BYTES = 16 << 20;
    /** A commit lists at most so many keys that were read. More are checked by a {@link ConflictWatch}. */
    private static final int MOST_READS_LISTED = 200_000;

    private final LoadFiles loadFiles;
    private final LoadUploader uploader;
    private final CoordinatorLink coordinator;
    private final WriteSender writes;
    private final Scratch scratch;
    /** May give a point in the middle of a large load. */
    private final Supplier<Snapshot> flushed;

    private final Supplier<Catalog> catalog;
    private final long mostSliceBytes;
    private final Set<Long> open = ConcurrentHashMap.newKeySet();

    Loads(
            EventLoop loop,
            LoadFiles loadFiles,
            CoordinatorLink coordinator,
            WriteSender writes,
            Scratch scratch,
            Supplier<Snapshot> flushed,
            Supplier<Catalog> catalog,
            long maxWriteBytes) {
        this.catalog = catalog;
        this.flushed = flushed;
        this.coordinator = coordinator;
        this.scratch = scratch;
        this.loadFiles = loadFiles;
        this.writes = writes;
        uploader = new LoadUploader(loop, loadFiles, request -> coordinator.call(ToCoordinator.ROUTES, request));
        mostSliceBytes = Math.min(MOST_SLICE_BYTES, maxWriteBytes / SLICES_IN_MEMORY);
    }

    Load begin(LongConsumer memory) {
        return open(memory, false);
    }

    private OpenLoad open(LongConsumer memory, boolean reserved) {
        Upload upload = await(Upload.open(uploader, mostSliceBytes));
        open.add(upload.number());
        return new OpenLoad(upload, memory, reserved);
    }

    List<Long> open() {
        return List.copyOf(open);
    }

    /** Gives the point just before the load's place. */
    private Snapshot reserve(ToCoordinator.Reserve request) {
        long deadline = System.nanoTime() + WriteSender.PATIENCE_WHILE_BEHIND.toNanos();
        while (!coordinator.ask(ToCoordinator.RESERVE, request)) {
            if (System.nanoTime() - deadline > 0 || !CoordinatorLink.pause()) {
                throw notCommitted("the cluster is busy with another large transaction; see shunt status");
            }
        }
        // Were this point another load's, then this one would have been abandoned, and could not commit.
        try (Snapshot latest = flushed.get()) {
            return latest.unfinishedLoad()
                    .flatMap(UnfinishedLoad::before)
                    .orElseThrow(() -> notCommitted("it has lost its point; run it again"))
                    .get();
        }
    }

    static SqlException notCommitted(String why) {
        return new SqlException(SqlState.SERIALIZATION_FAILURE, "the write was not committed: " + why);
    }

    private static <T> T await(CompletableFuture<T> future) {
        try {
            return future.get();
        } catch (InterruptedException _) {
            throw CoordinatorLink.cancelled();
        } catch (ExecutionException failure) {
            if (Futures.cause(failure) instanceof SqlException refusal) {
                SqlState state = refusal.state();
                throw new SqlException(
                        state == SqlState.CLUSTER_UNAVAILABLE ? SqlState.SERIALIZATION_FAILURE : state,
                        refusal.getMessage());
            }
            throw new CompletionException(failure.getCause());
        }
    }

    private final class OpenLoad implements Load {
        private final Upload upload;
        private final LongConsumer memory;
        private final boolean reserved;
        private CompletableFuture<?> sending = CompletableFuture.completedFuture(null);
        private KeysRead.Builder listedReads = new KeysRead.Builder();
        /** While it is present, it has all the reads. */
        private Optional<ConflictWatch> watch = Optional.empty();

        private final Deletions.Builder deletions = new Deletions.Builder();

        private final OldestRows oldest =
                new OldestRows(() -> catalog.get().tables().values());
        private long chargedBytes;

        OpenLoad(Upload upload, LongConsumer memory, boolean reserved) {
            this.reserved = reserved;
            this.upload = upload;
            this.memory = memory;
        }

        @Override
        public void add(RowChange change) {
            Write.checkSize(change, Write.MAX_RESTORED_ROW_BYTES);
            long hashes = Upload.MOST_HASHES + (listedReads.size() > 0 ? 2L * MOST_READS_LISTED : 0);
            long moreBytes = Long.BYTES * hashes + SLICES_IN_MEMORY * upload.sliceBytes() - chargedBytes;
            if (moreBytes > 0) {
                chargedBytes += moreBytes;
                memory.accept(moreBytes);
            }
            upload.add(change);
            deletions.add(change);
            oldest.add(change);
            if (upload.isSliceFull()) {
                await(sending);
                sending = upload.sendSlice();
            }
        }

        @Override
        public void dependOn(Write.KeyRead read) {
            if (reserved) {
                return;
            }
            if (watch.isPresent()) {
                watch.get().add(read);
                return;
            }
            listedReads.add(read);
            if (listedReads.size() > MOST_READS_LISTED) {
                watch = Optional.of(new ConflictWatch(coordinator, scratch, listedReads.build()));
                listedReads = new KeysRead.Builder();
            }
        }

        @Override
        public void recall(Consumer<RowChange> action) {
            finish().files()
                    .forEach(file -> await(loadFiles.read(file, file.holders())).forEach(action));
        }

        @Override
        public Outcome commit(List<Catalog.Writable> tables, Optional<SourceOffset> sourceOffset, Counts counts) {
            Deletions deleted = deletions.build(counts);
            LoadManifest manifest = finish();
            forgetOnceGone(Requester.current());
            var write = new Write(tables, List.of(), List.of(), sourceOffset);
            return (watch.isPresent()
                            ? watch.get().validate(upload.number(), upload.rowsToTell())
                            : Optional.of(listedReads.build()))
                    .map(reads -> writes.send(write, reads, deleted, oldest, Optional.of(manifest), reserved))
                    .orElseGet(Outcome.Conflict::new);
        }

        @Override
        public Rerun rerun(LongConsumer rerunMemory) {
            // A rerun conflicts only by passing its bounds, as when it takes in new keys, and may well do so again.
            List<KeyBounds> bounds = upload.bounds().stream()
                    .map(keys -> reserved ? KeyBounds.ofWholeTable(keys.table()) : keys)
                    .toList();
            OpenLoad next = open(rerunMemory, true);
            try {
                return new Rerun(
                        next, reserve(new ToCoordinator.Reserve(next.upload.number(), bounds, upload.rowsToTell())));
            } catch (RuntimeException e) {
                next.close();
                throw e;
            }
        }

        @Override
        public void close() {
            open.remove(upload.number());
            watch.ifPresent(ConflictWatch::close);
            watch = Optional.empty();
            memory.accept(-chargedBytes);
            chargedBytes = 0;
        }

        /** The coordinator takes a load that no node names for one whose client has gone. This thread cannot look, as it waits for the load. */
        private void forgetOnceGone(Requester client) {
            long number = upload.number();
            Thread.ofVirtual().name("load-client").start(() -> {
                while (CoordinatorLink.pause() && open.contains(number)) {
                    if (client.hasGone().getAsBoolean()) {
                        open.remove(number);
                    }
                }
            });
        }

        private LoadManifest finish() {
            await(sending);
            return await(upload.finish());
        }
    }
}
