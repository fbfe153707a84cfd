package dev.shunt.sources.postgres;

import dev.shunt.sources.sink.Halt;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import org.postgresql.replication.PGReplicationStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Answers a server whose synchronous standby is the source, while a copy waits for transactions that may in turn wait for that answer.
 * It confirms all that it hears of, on a temporary copy of the slot. The slot itself stays where it is, so the stream misses nothing.
 */
final class StandIn implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(StandIn.class);
    private static final Duration PATIENCE = Duration.ofSeconds(1);
    private static final Duration ANSWER_EVERY = Duration.ofMillis(20);
    /** Rows are of no use here, so larger ones are clipped. */
    private static final int MESSAGE_BYTES = 1 << 20;

    /** Real standbys are left to answer if there are enough. A user who may not see the state of a connection counts none. */
    private static final String IS_NEEDED = """
            SELECT names ~* '[*]|\\mshunt\\M' AND coalesce(substring(names FROM '(\\d+)\\s*\\(')::int, 1)
                > (SELECT count(*) FROM pg_stat_replication WHERE sync_state IN ('sync', 'quorum'))
            FROM current_setting('synchronous_standby_names') names""";

    private final Server server;
    private final String slot;
    private final Thread thread;
    private volatile boolean isClosed;

    StandIn(Server server, String slot) {
        this.server = server;
        this.slot = slot;
        thread = Thread.ofPlatform()
                .name(Thread.currentThread().getName() + "-stand-in")
                .daemon()
                .unstarted(this::run);
    }

    void start() {
        thread.start();
    }

    @Override
    public void close() {
        isClosed = true;
        thread.interrupt();
    }

    private void run() {
        try {
            while (!isClosed) {
                Thread.sleep(PATIENCE);
                try {
                    if (awaitNeed()) {
                        answer();
                    }
                } catch (SQLException | Halt e) {
                    LOG.warn("cannot tell or answer the writers that wait for slot {}: {}", slot, e.getMessage());
                }
            }
        } catch (InterruptedException _) {
            // The copy waits no more.
        }
    }

    /** False if the copy has ceased to wait. */
    private boolean awaitNeed() throws SQLException, InterruptedException {
        try (Connection connection = server.connectToCopy()) {
            while (!isClosed
                    && Server.query(connection, IS_NEEDED).getFirst()[0].equals("f")) {
                Thread.sleep(PATIENCE);
            }
        }
        return !isClosed;
    }

    private void answer() throws SQLException, InterruptedException {
        String copy =
                "shunt_stand_in_%08x".formatted(ThreadLocalRandom.current().nextInt());
        Connection connection = server.connectToReplicate();
        try {
            Server.query(connection, "SELECT pg_copy_logical_replication_slot(?::name, ?::name, true)", slot, copy);
            MessageLimit.clip(connection, MESSAGE_BYTES);
            PGReplicationStream stream = ChangeStream.open(connection, copy, server.publication(), 0);
            while (!isClosed) {
                if (stream.readPending() == null) {
                    stream.setFlushedLSN(stream.getLastReceiveLSN());
                    stream.setAppliedLSN(stream.getLastReceiveLSN());
                    stream.forceUpdateStatus();
                    Thread.sleep(ANSWER_EVERY);
                }
            }
        } finally {
            connection.abort(Runnable::run);
        }
    }
}
