package dev.shunt.gateway;

import dev.shunt.database.Database.Outcome;
import dev.shunt.database.Load;
import dev.shunt.database.Write;
import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.RowChange;
import dev.shunt.load.LoadFiles;
import dev.shunt.load.LoadUploader;
import dev.shunt.load.Upload;
import dev.shunt.loop.EventLoop;
import dev.shunt.loop.Futures;
import dev.shunt.protocol.LoadManifest;
import dev.shunt.protocol.ToCoordinator;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/** The loads that this node's connections have open. */
final class Loads {
    /** One that is being filled, in buffers that grow by doubling, and one on its way, as files and as messages. */
    private static final int SLICES_IN_MEMORY = 6;

    private static final long MOST_SLICE_BYTES = 16 << 20;

    private final LoadFiles loadFiles;
    private final LoadUploader uploader;
    private final WriteSender writes;
    private final long mostSliceBytes;
    private final Set<Long> open = ConcurrentHashMap.newKeySet();

    Loads(EventLoop loop, LoadFiles loadFiles, CoordinatorLink coordinator, WriteSender writes, long maxWriteBytes) {
        this.loadFiles = loadFiles;
        this.writes = writes;
        uploader = new LoadUploader(loop, loadFiles, request -> coordinator.call(ToCoordinator.ROUTES, request));
        mostSliceBytes = Math.min(MOST_SLICE_BYTES, maxWriteBytes / SLICES_IN_MEMORY);
    }

    Load begin() {
        Upload upload = await(Upload.open(uploader, mostSliceBytes));
        open.add(upload.number());
        return new OpenLoad(upload);
    }

    List<Long> open() {
        return List.copyOf(open);
    }

    private static <T> T await(CompletableFuture<T> future) {
        try {
            return future.join();
        } catch (CompletionException failure) {
            if (Futures.cause(failure) instanceof SqlException refusal) {
                SqlState state = refusal.state();
                throw new SqlException(
                        state == SqlState.CLUSTER_UNAVAILABLE ? SqlState.SERIALIZATION_FAILURE : state,
                        refusal.getMessage());
            }
            throw failure;
        }
    }

    private final class OpenLoad implements Load {
        private final Upload upload;
        private CompletableFuture<?> sending = CompletableFuture.completedFuture(null);

        OpenLoad(Upload upload) {
            this.upload = upload;
        }

        @Override
        public long memoryBytes() {
            return SLICES_IN_MEMORY * upload.sliceBytes();
        }

        @Override
        public void add(RowChange change) {
            WriteSender.checkSize(change);
            upload.add(change);
            if (upload.isSliceFull()) {
                await(sending);
                sending = upload.sendSlice();
            }
        }

        @Override
        public void recall(List<Catalog.Writable> tables, Consumer<RowChange> action) {
            finish(tables)
                    .files()
                    .forEach(file -> await(loadFiles.read(file, file.holders())).forEach(action));
        }

        @Override
        public Outcome commit(List<Catalog.Writable> tables, List<Write.KeyRead> reads) {
            return writes.send(new Write(tables, List.of(), reads, Optional.empty()), Optional.of(finish(tables)));
        }

        @Override
        public void close() {
            open.remove(upload.number());
        }

        private LoadManifest finish(List<Catalog.Writable> tables) {
            await(sending);
            return await(upload.finish(
                    tables.stream().map(table -> table.store().id()).toList()));
        }
    }
}
