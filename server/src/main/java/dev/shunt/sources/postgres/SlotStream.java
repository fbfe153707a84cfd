package dev.shunt.sources.postgres;

import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Optional;
import org.postgresql.replication.LogSequenceNumber;
import org.postgresql.replication.PGReplicationStream;

/**
 * The slot's messages. The server hangs up on a reader that is silent for its wal_sender_timeout, and the driver answers
 * only while it is read. So a thread of its own answers while the reader is busy, as with a large TRUNCATE or commit.
 */
final class SlotStream implements AutoCloseable {
    private static final Duration ANSWER_EVERY = Duration.ofMillis(250);

    private final PGReplicationStream stream;
    private final Thread answerer;
    private boolean wasRead;

    SlotStream(PGReplicationStream stream) {
        this.stream = stream;
        answerer = Thread.ofPlatform()
                .name(Thread.currentThread().getName() + "-status")
                .daemon()
                .start(this::keepAnswering);
    }

    /** Empty if no message is waiting. */
    synchronized Optional<PgOutputMessage> poll() throws SQLException {
        wasRead = true;
        ByteBuffer bytes = stream.readPending();
        return Optional.ofNullable(bytes).map(PgOutputMessage::decode);
    }

    synchronized long lastHeardOf() {
        return stream.getLastReceiveLSN().asLong();
    }

    synchronized void confirm(long lsn) {
        stream.setFlushedLSN(LogSequenceNumber.valueOf(lsn));
        stream.setAppliedLSN(LogSequenceNumber.valueOf(lsn));
    }

    /** Leaves the connection to its owner. */
    @Override
    public void close() {
        answerer.interrupt();
    }

    private void keepAnswering() {
        try {
            while (true) {
                Thread.sleep(ANSWER_EVERY);
                answer();
            }
        } catch (InterruptedException | SQLException _) {
            // The run has ended, or will when it next reads.
        }
    }

    private synchronized void answer() throws SQLException {
        if (!wasRead) {
            stream.forceUpdateStatus();
        }
        wasRead = false;
    }
}
