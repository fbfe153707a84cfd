package dev.shunt.upgrade;

import dev.shunt.database.Database;
import dev.shunt.transport.Transport;
import dev.shunt.upgrade.ConversionCalls.BaseRows;
import dev.shunt.upgrade.ConversionCalls.Digest;
import dev.shunt.upgrade.ConversionCalls.FileCopy;
import dev.shunt.upgrade.ConversionCalls.Held;
import dev.shunt.upgrade.ConversionCalls.Holdings;
import dev.shunt.upgrade.ConversionCalls.ShardRows;
import dev.shunt.upgrade.ConversionCalls.WriteShard;
import dev.shunt.upgrade.ConversionCalls.Written;
import dev.shunt.upgrade.released.CommittedTail.FileOfLoad;
import dev.shunt.upgrade.released.CommittedTail.RowWrite;
import dev.shunt.upgrade.released.ReleasedFolder;
import dev.shunt.upgrade.released.ReleasedFolder.ShardCopy;
import dev.shunt.upgrade.released.ReleasedReplica;
import dev.shunt.upgrade.released.ReleasedTable;
import dev.shunt.upgrade.released.UnreadableFolderException;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Serves the rows in one node's old folder to whichever node runs the conversion. */
final class OldRows implements AutoCloseable {
    /** Each has a load open, which may take a sixteenth of the heap. */
    private static final int MOST_READERS = 4;

    private final ReleasedFolder old;
    private final ConvertingFolder folder;
    private final ExecutorService readers = Executors.newFixedThreadPool(
            Math.min(MOST_READERS, Runtime.getRuntime().availableProcessors()),
            Thread.ofPlatform().name("convert-", 0).daemon().factory());

    OldRows(ReleasedFolder old, ConvertingFolder folder) {
        this.old = old;
        this.folder = folder;
    }

    void serveOn(Transport transport) {
        transport.serve(ConversionCalls.HOLDINGS, (_, rows) -> ConversionCalls.on(readers, () -> holdings(rows)));
        transport.serve(ConversionCalls.DIGEST, (_, rows) -> ConversionCalls.on(readers, () -> digest(rows)));
        transport.serve(ConversionCalls.FILE, (_, file) -> ConversionCalls.on(readers, () -> copyOf(file)));
    }

    void writeTo(Database database, Transport transport) {
        transport.serve(
                ConversionCalls.WRITE, (_, request) -> ConversionCalls.on(readers, () -> write(request, database)));
    }

    /** Waits until nothing reads the old files. */
    @Override
    public void close() {
        readers.close();
    }

    private Holdings holdings(BaseRows rows) throws IOException {
        var held = new ArrayList<Held>();
        var faults = new ArrayList<String>();
        boolean isAhead = false;
        for (ShardCopy copy : old.shards()) {
            try (ReleasedReplica replica = open(new ShardRows(copy, rows))) {
                held.add(new Held(
                        copy,
                        rows.tables().stream().mapToLong(replica::diskBytes).sum()));
            } catch (UnreadableFolderException fault) {
                faults.add(fault.getMessage());
                isAhead |= fault.reason() == UnreadableFolderException.Reason.AHEAD && !copy.doubted();
            }
        }
        return new Holdings(held, faults, isAhead, folder.freeBytes());
    }

    private Digest digest(ShardRows request) throws IOException {
        try (ReleasedReplica replica = open(request)) {
            String hash = replica.digest(request.rows().tables());
            return new Digest(Optional.of(hash), !hash.equals(replica.digest(List.of())));
        } catch (UnreadableFolderException _) {
            return new Digest(Optional.empty(), false);
        }
    }

    private FileCopy copyOf(FileOfLoad file) throws IOException {
        try {
            return new FileCopy(Optional.of(old.read(file)));
        } catch (UnreadableFolderException _) {
            return new FileCopy(Optional.empty());
        }
    }

    /** What was read before some damage has been verified, and may stay written. */
    private Written write(WriteShard request, Database database) throws IOException {
        String stream = PieceWriter.streamOf(request.rows().copy().shard());
        try (ReleasedReplica replica = open(request.rows());
                var writer = new PieceWriter(database, request.tables(), stream, request.version())) {
            for (ReleasedTable table : request.rows().rows().tables()) {
                try (ReleasedReplica.TableRows rows = replica.rows(table)) {
                    for (RowWrite row = rows.next(); row != null; row = rows.next()) {
                        writer.add(row);
                    }
                }
            }
            writer.finish();
            return new Written(Optional.empty());
        } catch (UnreadableFolderException damage) {
            return new Written(Optional.of(damage.getMessage()));
        }
    }

    private ReleasedReplica open(ShardRows request) throws IOException {
        return old.replica(request.copy(), request.rows().checkpoint(), Files.createDirectories(folder.scratch()));
    }
}
