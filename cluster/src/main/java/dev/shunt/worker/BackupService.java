package dev.shunt.worker;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.shunt.admin.FileBackup;
import dev.shunt.admin.FileBackup.RunCopy;
import dev.shunt.codec.Sha256;
import dev.shunt.dataflow.StoreId;
import dev.shunt.operator.table.TableOperator;
import dev.shunt.protocol.ToWorker;
import dev.shunt.replica.files.Disk;
import dev.shunt.topology.ShardId;
import dev.shunt.trace.Run;
import dev.shunt.trace.RunFormat;
import dev.shunt.trace.RunSummary;
import dev.shunt.trace.Space;
import dev.shunt.trace.Trace;
import dev.shunt.trace.files.DiskQueue;
import dev.shunt.trace.files.FileRun;
import dev.shunt.trace.files.FlushedAsItGrows;
import dev.shunt.transport.Transport;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.io.BufferedOutputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Stream;

/**
 * Copies a table's runs into a backup's folder. A file is named by where its run came from, which is the same on all replicas, and by its own
 * checksum. So a backup that resumes, or a later one, finds the runs that have been copied, and can tell whether they are still sound.
 */
final class BackupService {
    /** It may be another than the node's, and hang by itself. */
    private static final DiskQueue BACKUP_DISK = new DiskQueue();

    private static final int DIGITS_OF_AN_ORIGIN = 32;
    private static final String SUFFIX = ".run";

    private final EpochStates epochs;
    private final Executor threads;

    BackupService(EpochStates epochs, Executor threads) {
        this.epochs = epochs;
        this.threads = threads;
    }

    void serve(Transport transport) {
        transport.serve(
                ToWorker.COPY_RUNS,
                (_, request) -> CompletableFuture.supplyAsync(
                        () -> {
                            try {
                                return copy(request);
                            } catch (IOException | UncheckedIOException failure) {
                                throw new SqlException(
                                        SqlState.IO_ERROR,
                                        "%s cannot write the backup: %s. Every node must see its folder under the same path, and be allowed to write there"
                                                .formatted(transport.self(), failure));
                            }
                        },
                        threads));
    }

    private ToWorker.CopiedRuns copy(ToWorker.CopyRuns request) throws IOException {
        Path folder = Path.of(request.target().folder());
        if (!Files.readString(folder.resolve(FileBackup.UNFINISHED))
                .equals(request.target().id())) {
            throw new SqlException(SqlState.IO_ERROR, "another backup has taken over " + folder);
        }
        var known = new HashMap<String, Path>();
        for (String each : Stream.concat(
                        request.target().earlier().stream(),
                        Stream.of(request.target().folder()))
                .toList()) {
            Disk.list(Path.of(each)).stream()
                    .filter(file -> file.toString().endsWith(SUFFIX))
                    .forEach(file -> known.put(file.getFileName().toString().split("-", 2)[0], file));
        }
        var tables = new HashMap<StoreId, ToWorker.CopiedTrace>();
        for (StoreId table : request.tables()) {
            Map<String, Trace> state =
                    epochs.get(request.epoch()).of(request.shard()).traces(Space.of(table));
            if (TableOperator.traceOf(state).orElse(null) instanceof Trace trace) {
                var copies = new ArrayList<RunCopy>();
                for (Run run : trace.runs()) {
                    copies.add(copy(run, request.shard(), folder, known));
                }
                tables.put(table, new ToWorker.CopiedTrace(trace.shape().width(), copies));
            }
        }
        Disk.flush(folder);
        return new ToWorker.CopiedRuns(tables);
    }

    private static RunCopy copy(Run run, ShardId shard, Path folder, Map<String, Path> known) throws IOException {
        if (!(run instanceof FileRun filed)) {
            return write(run, "unsaved", folder);
        }
        String origin = Sha256.of((shard + " " + filed.saved()).getBytes(UTF_8)).substring(0, DIGITS_OF_AN_ORIGIN);
        Path found = known.get(origin);
        if (found != null) {
            RunCopy copy = named(origin, Sha256.of(found), filed.saved().summary());
            if (found.endsWith(copy.file())) {
                if (!found.getParent().equals(folder)) {
                    Path link = temporaryIn(folder);
                    Files.move(
                            Files.createLink(link, found), folder.resolve(copy.file()), StandardCopyOption.ATOMIC_MOVE);
                }
                return copy;
            }
        }
        return write(run, origin, folder);
    }

    private static RunCopy write(Run run, String origin, Path folder) throws IOException {
        Path temporary = temporaryIn(folder);
        MessageDigest digest = Sha256.digest();
        RunSummary summary;
        try (var file = new FileOutputStream(temporary.toFile())) {
            var out = new BufferedOutputStream(
                    new DigestOutputStream(new FlushedAsItGrows(file, BACKUP_DISK), digest), 128 << 10);
            summary = run.writeTo(
                    (bytes, offset, length) -> {
                        try {
                            out.write(bytes, offset, length);
                        } catch (IOException e) {
                            throw new UncheckedIOException(e);
                        }
                    },
                    RunFormat.WHOLE_BLOCKS);
            out.flush();
            file.getFD().sync();
        }
        RunCopy copy = named(origin, HexFormat.of().formatHex(digest.digest()), summary);
        Files.move(temporary, folder.resolve(copy.file()), StandardCopyOption.ATOMIC_MOVE);
        return copy;
    }

    private static Path temporaryIn(Path folder) {
        return folder.resolve(UUID.randomUUID() + ".part");
    }

    private static RunCopy named(String origin, String sha256, RunSummary summary) {
        return new RunCopy(origin + "-" + sha256 + SUFFIX, sha256, summary);
    }
}
