package dev.shunt.database;

import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.RowChange;
import dev.shunt.dataflow.Store;
import dev.shunt.topology.Format;
import dev.shunt.value.Since;
import java.util.List;
import java.util.Optional;
import java.util.function.LongConsumer;

/** Every method may block, is safe from any thread, and reports trouble as a {@code SqlException}. */
public interface Database {
    /** The parameter under which a client is told of {@link #slowIn}, whenever that changes. */
    String SLOW_PARAMETER = "shunt.slow";

    /** A recent catalog, without a round trip. If a name is missing, or a commit finds it stale, take a snapshot's. */
    Catalog recentCatalog();

    /** As new as a {@link #latestSnapshot}'s, but it need not wait for the shards to recover from a fault. */
    default Catalog latestCatalog() {
        try (Snapshot snapshot = latestSnapshot(CommitPoint.START, false)) {
            return snapshot.catalog();
        }
    }

    /** Pins the newest published point, first waiting until that covers {@code atLeast}. */
    Snapshot snapshot(CommitPoint atLeast);

    /** Pins a point that covers every write acknowledged before this call, on any node. */
    Snapshot flushedSnapshot();

    /**
     * As one of those two, which both wait for a large transaction to end. This does not, so the caller must heed
     * {@link Snapshot#unfinishedLoad}.
     */
    Snapshot latestSnapshot(CommitPoint atLeast, boolean flush);

    /** The same with {@code flush}, for a caller who will base no write on it. Loads then need not tell the log their keys. */
    Snapshot flush(CommitPoint atLeast);

    /** Tells which of these keys have rows after every write acknowledged before this call, on any node. There must be some. */
    FoundKeys findKeys(List<TableKeys> keys);

    default FoundKeys findKeys(Store.Table table, List<byte[]> keys) {
        return findKeys(List.of(new TableKeys(table, keys)));
    }

    /** For counted rows whose keys have just been found again: whether one may have been deleted meanwhile, and another put in its place. */
    boolean mayHaveBeenReplaced(List<Write.KeyRead> counted);

    /** {@link RowLocks#lock} and then {@link #findKeys}, with one request for both. */
    FoundKeys lockAndFind(RowLocks locks, List<TableKeys> toLock, List<TableKeys> toFind);

    /**
     * The rows of these keys after every write acknowledged before this call, without waiting for an epoch. Empty if only a
     * flushed snapshot can tell, as when a load may have one of the keys.
     *
     * @param inTurn whether to wait, for a second at most for each, until the other nodes that have so asked for this one key have
     *     committed it. That only spares them conflicts. This node's turn ends with its commit, or with {@link #endTurn}
     */
    Optional<LatestRows> findRows(TableKeys keys, boolean inTurn);

    void endTurn(TableKeys key);

    /** Whether the client of the large transaction that began after this point still waits for it. If not, it may have gone on to other writes. */
    boolean isLoadAwaited(CommitPoint from);

    /** For one transaction. The caller closes it. */
    RowLocks rowLocks();

    /** Pins the changelog of a live view. Throws if there is no such view, or it has none. */
    Changelog changelog(String view);

    /** Pins a backup's point again. It has only the tables, and of those only the rows in the part with this handle. */
    Snapshot backupPart(String handle);

    /**
     * Returns once a majority has flushed the write, waiting first if the cluster is behind. Throws
     * SERIALIZATION_FAILURE if the cluster was not reached and nothing was committed, and OUTCOME_UNKNOWN if that is
     * not known.
     */
    Outcome commit(Write write);

    /** The same, but it throws LOCK_NOT_AVAILABLE, with nothing committed, once it has waited a moment for an open transaction. */
    default Outcome commitUnlessLocked(Write write) {
        return commit(write);
    }

    /**
     * For a write that is too large to be worth keeping in memory or sending through the log.
     *
     * @param memory is told of the bytes that it takes, and of those that it gives back as a negative number
     */
    Load beginLoad(LongConsumer memory);

    /** {@code memory} is as for {@link #beginLoad}. */
    ScratchMap scratchMap(LongConsumer memory);

    /** The most bytes of keys and rows that one write may hold. */
    long maxWriteBytes();

    /** The highest that all the cluster's nodes are known to support. */
    default int featureLevel() {
        return Format.featureLevel();
    }

    /** What makes this node slow, if the cluster has moved its work away. A client had then better use another. */
    default Optional<String> slowIn() {
        return Optional.empty();
    }

    /** Runs one of the command line's requests. Both texts are JSON. */
    String administer(String command, String request);

    /** The keys are from {@code KeyCodec}. There is at least one. */
    record TableKeys(Store.Table table, List<byte[]> keys) {}

    /**
     * @param published the caller closes it
     * @param changes of the keys that were asked for, after that snapshot and up to {@code point}. The last of a key counts
     */
    record LatestRows(Snapshot published, List<RowChange> changes, CommitPoint point) {}

    /** {@code present} has one table's keys after another's. It takes account of every commit up to {@code point}, and perhaps of later ones. */
    record FoundKeys(CommitPoint point, boolean[] present) {}

    sealed interface Outcome {
        record Committed(CommitPoint point) implements Outcome {}

        /** A key that the write depends on was written since it was read, or its source offset has moved. Nothing was committed. */
        record Conflict() implements Outcome {}

        /** A row that it counted may have been deleted since. Nothing was committed, and it may be sent again, even a load. */
        record Recount() implements Outcome {}

        /** A table was redefined since the rows were checked. Nothing was committed. */
        record StaleCatalog() implements Outcome {}

        /** It has a row behind its table's frontier of expiry. Nothing was committed. {@link #commit} throws CHECK_VIOLATION in its place. */
        @Since(6)
        record Late(String table, long position, long frontier) implements Outcome {}

        /** The load was abandoned, or too many of the nodes with its files have left. Nothing was committed. */
        record LoadLost() implements Outcome {}
    }
}
