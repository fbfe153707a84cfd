package dev.shunt.backup;

import com.github.luben.zstd.Zstd;
import dev.shunt.admin.FileBackup;
import dev.shunt.client.AdminClient;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.function.LongConsumer;

/**
 * Sends files of rows, or has a node read runs, until none is left. COPY replaces rows by key, so a batch whose fate is unknown is sent again, and
 * the {@link LoadGate} keeps its first copy from committing after the load.
 */
final class PieceLoader implements Callable<Void> {
    /** With the largest row on top, this fits in a transaction on the smallest node. */
    private static final int BATCH_BYTES = 2 << 20;

    private static final int BATCH_ROWS = 30_000;
    /** Longer than a node waits for a cluster that is behind. */
    private static final Duration PATIENCE = Duration.ofMinutes(3);

    private static final Duration PAUSE = Duration.ofMillis(250);

    private final AdminClient cluster;
    private final String address;
    private final BackupFolder folder;
    private final LoadGate gate;
    private final Queue<Manifest.Piece> waiting;
    private final Queue<FileBackup.TableRuns> waitingRuns;
    private final LongConsumer progress;
    /** Null until it is needed, and after a failure. */
    private Connection connection;

    PieceLoader(
            AdminClient cluster,
            String address,
            BackupFolder folder,
            LoadGate gate,
            Queue<Manifest.Piece> waiting,
            Queue<FileBackup.TableRuns> waitingRuns,
            LongConsumer progress) {
        this.cluster = cluster;
        this.address = address;
        this.folder = folder;
        this.gate = gate;
        this.waiting = waiting;
        this.waitingRuns = waitingRuns;
        this.progress = progress;
    }

    @Override
    public Void call() throws IOException, SQLException, InterruptedException {
        try {
            for (Manifest.Piece piece = waiting.poll(); piece != null; piece = waiting.poll()) {
                load(piece);
            }
            for (FileBackup.TableRuns runs = waitingRuns.poll(); runs != null; runs = waitingRuns.poll()) {
                load(runs);
            }
            return null;
        } finally {
            disconnect();
        }
    }

    private void load(Manifest.Piece piece) throws IOException, SQLException, InterruptedException {
        byte[] text = Zstd.decompress(folder.read(piece.file()), Math.toIntExact(piece.bytes()));
        int start = 0;
        int rows = 0;
        int rowStart = 0;
        for (int end = 1; end <= text.length; end++) {
            if (text[end - 1] != '\n') {
                continue;
            }
            // The largest rows leave no room for others in their file.
            if (rows > 0 && end - rowStart >= BATCH_BYTES) {
                send(piece.table(), text, start, rowStart);
                progress.accept(rows);
                start = rowStart;
                rows = 0;
            }
            if (++rows == BATCH_ROWS || end - start >= BATCH_BYTES || end == text.length) {
                send(piece.table(), text, start, end);
                progress.accept(rows);
                start = end;
                rows = 0;
            }
            rowStart = end;
        }
    }

    private void load(FileBackup.TableRuns runs) throws SQLException, InterruptedException {
        Optional<String> after = Optional.empty();
        do {
            var request = new FileBackup.Restore(folder.absolutePath(), runs, after);
            FileBackup.Restored restored = commit(_ -> {
                gate.pass(connected());
                return AdminClient.call(connection, FileBackup.RESTORE_RUNS, request);
            });
            progress.accept(restored.rows());
            after = restored.last();
        } while (after.isPresent());
    }

    private void send(String table, byte[] text, int start, int end) throws SQLException, InterruptedException {
        var _ = commit(beyondLimits -> {
            gate.stage(connected(), table, text, start, end, beyondLimits);
            return end;
        });
    }

    private interface Staging<T> {
        T stage(boolean beyondLimits) throws SQLException;
    }

    private <T> T commit(Staging<T> staging) throws SQLException, InterruptedException {
        long deadline = System.nanoTime() + PATIENCE.toNanos();
        boolean beyondLimits = false;
        while (true) {
            try {
                T staged = staging.stage(beyondLimits);
                connection.commit();
                return staged;
            } catch (SQLException failure) {
                boolean refused = !Jobs.isPassing(failure);
                if (refused ? beyondLimits : System.nanoTime() - deadline > 0) {
                    throw failure;
                }
                beyondLimits |= refused;
                disconnect();
                Thread.sleep(PAUSE);
            }
        }
    }

    private Connection connected() throws SQLException {
        if (connection == null) {
            connection = cluster.open(address);
            connection.setNetworkTimeout(Runnable::run, (int) PATIENCE.toMillis());
        }
        return connection;
    }

    private void disconnect() throws SQLException {
        if (connection != null) {
            connection.abort(Runnable::run);
            connection = null;
        }
    }
}
