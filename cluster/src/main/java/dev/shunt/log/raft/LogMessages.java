package dev.shunt.log.raft;

import dev.shunt.log.trust.Floor;
import dev.shunt.log.trust.LogPosition;
import dev.shunt.log.trust.LogReport;
import dev.shunt.transport.Endpoint;

/** The log's messages. Plain bytes are Ratis's own protocol buffers. */
public final class LogMessages {
    public static final Endpoint<Void, LogReport> REPORT = new Endpoint<>("log.report", Void.class, LogReport.class);
    public static final Endpoint<Void, Long> TERM = new Endpoint<>("log.term", Void.class, Long.class);
    public static final Endpoint<byte[], byte[]> VOTE = new Endpoint<>("log.vote", byte[].class, byte[].class);
    public static final Endpoint<byte[], Appended> APPEND = new Endpoint<>("log.append", byte[].class, Appended.class);

    /** An operator has said that a node which cannot find its floor may take this one. */
    public static final Endpoint<Floor, Void> VOUCH = new Endpoint<>("log.vouch", Floor.class, Void.class);

    /** A leader asks its successor to stand for election now. */
    public static final Endpoint<byte[], byte[]> STAND = new Endpoint<>("log.stand", byte[].class, byte[].class);

    /** An append without entries, which does not wait behind one that is still being sent or flushed. */
    public static final Endpoint<byte[], Void> KEEP_ALIVE = new Endpoint<>("log.keep-alive", byte[].class, Void.class);

    /** The reply says whether the follower now has everything that the snapshot holds. */
    public static final Endpoint<SnapshotPiece, Boolean> SNAPSHOT =
            new Endpoint<>("log.snapshot", SnapshotPiece.class, Boolean.class);

    /** One voter's latest digest for another's. It fails while there is none, or a snapshot is being written because they differ. */
    public static final Endpoint<Digest, Digest> DIGEST = new Endpoint<>("log.digest", Digest.class, Digest.class);

    private LogMessages() {}

    /** Of a voter's ledger, when it had applied the log up to a {@link dev.shunt.log.DigestMark}. */
    public record Digest(LogPosition at, long value) {
        public boolean contradicts(Digest other) {
            return at.equals(other.at) && value != other.value;
        }
    }

    /** Ratis's reply, and whether the follower may vote and stand without conditions. */
    public record Appended(byte[] reply, boolean trusted) {}

    /** Part of the file of the snapshot that ends at the entry {@code last}. */
    public record SnapshotPiece(LogPosition last, long offset, byte[] bytes, boolean ends) {}
}
