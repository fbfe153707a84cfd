package dev.shunt.protocol;

import dev.shunt.algebra.SourceFile;
import dev.shunt.database.CommitPoint;
import dev.shunt.database.SourceOffset;
import dev.shunt.database.StaleTable;
import dev.shunt.database.UncopiedTable;
import dev.shunt.dataflow.Dataflow;
import dev.shunt.dataflow.Flow;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.security.Users;
import dev.shunt.storage.CheckpointId;
import dev.shunt.topology.ClusterShape;
import dev.shunt.topology.NodeId;
import dev.shunt.topology.ShardId;
import dev.shunt.transport.Endpoint;
import dev.shunt.value.Since;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/** Requests from gateways. A node that is not the coordinator answers with CLUSTER_UNAVAILABLE, or NotTaken. */
public interface ToCoordinator {
    Endpoint<WritePart, WriteResult> WRITE = new Endpoint<>("write", WritePart.class, WriteResult.class);

    @Since(Lease.LEVEL)
    Endpoint<LeasedWrite, WriteResult> LEASED_WRITE =
            new Endpoint<>("leased-write", LeasedWrite.class, WriteResult.class);

    /** Replaces the lease that has the same id. */
    @Since(Lease.LEVEL)
    Endpoint<Lease, Void> RENEW = new Endpoint<>("renew", Lease.class, Void.class);

    Endpoint<FindFrontier, Frontier> FRONTIER = new Endpoint<>("frontier", FindFrontier.class, Frontier.class);
    /** The number of the version that reads get, or will once the shards serve again. */
    @Since(5)
    Endpoint<Void, Long> READABLE_VERSION = new Endpoint<>("readable-version", Void.class, Long.class);

    /** Gives compressed {@link VersionLayout.Edits}. */
    Endpoint<UpdateLayout, byte[]> LAYOUT = new Endpoint<>("layout", UpdateLayout.class, byte[].class);

    Endpoint<FetchLayout, Sources> SOURCES = new Endpoint<>("sources", FetchLayout.class, Sources.class);

    Endpoint<CommitPoint, SourceOffsets> SOURCE_OFFSETS =
            new Endpoint<>("source-offsets", CommitPoint.class, SourceOffsets.class);

    /** Gives one that has been recorded, and most likely the last. */
    Endpoint<Void, CheckpointId> CHECKPOINT = new Endpoint<>("checkpoint", Void.class, CheckpointId.class);

    Endpoint<FindRoutes, Routes> ROUTES = new Endpoint<>("routes", FindRoutes.class, Routes.class);
    Endpoint<FindWrites, RecentWrites> RECENT_WRITES =
            new Endpoint<>("recent-writes", FindWrites.class, RecentWrites.class);

    Endpoint<FindPending, Pending> PENDING = new Endpoint<>("pending", FindPending.class, Pending.class);
    Endpoint<FindRows, PendingChanges> PENDING_ROWS =
            new Endpoint<>("pending-rows", FindRows.class, PendingChanges.class);
    Endpoint<Turn, Void> END_TURN = new Endpoint<>("end-turn", Turn.class, Void.class);

    /** Gives whether one of these counted rows may have been deleted since, though its key has just been found to have a row. */
    @Since(5)
    Endpoint<KeysRead, Boolean> REPLACED = new Endpoint<>("replaced", KeysRead.class, Boolean.class);

    /** Gives whether what was committed at the point is a load that is still being applied in parts. */
    Endpoint<CommitPoint, Boolean> IS_LOADING = new Endpoint<>("is-loading", CommitPoint.class, Boolean.class);

    /** Gives whether a node still names the large load that began after the point, as it does while that one's client waits. */
    @Since(5)
    Endpoint<CommitPoint, Boolean> IS_AWAITED = new Endpoint<>("is-awaited", CommitPoint.class, Boolean.class);

    /** Is answered once the keys are locked. */
    Endpoint<Locks, Void> LOCK = new Endpoint<>("lock", Locks.class, Void.class);

    Endpoint<Unlock, Void> UNLOCK = new Endpoint<>("unlock", Unlock.class, Void.class);

    /** Gives whether the load now has its place. */
    Endpoint<Reserve, Boolean> RESERVE = new Endpoint<>("reserve", Reserve.class, Boolean.class);

    Endpoint<Void, Users> USERS = new Endpoint<>("users", Void.class, Users.class);

    Endpoint<Command, Answer> ADMINISTER = new Endpoint<>("administer", Command.class, Answer.class);

    /**
     * @param flush whether the point must also cover everything in the log
     * @param interim whether it may be in the middle of a large load; otherwise the answer waits for that to end
     * @param forWriting whether a write may depend on what is read there
     */
    record FindFrontier(CommitPoint atLeast, boolean flush, boolean interim, boolean forWriting) {
        public FindFrontier(CommitPoint atLeast, boolean flush) {
            this(atLeast, flush, false, false);
        }

        public static FindFrontier latest(CommitPoint atLeast, boolean flush) {
            return new FindFrontier(atLeast, flush, true, flush);
        }

        public static FindFrontier flushOnly(CommitPoint atLeast) {
            return new FindFrontier(atLeast, true, true, false);
        }
    }

    /**
     * @param leaders by shard, the node that has the published state
     * @param interim present if the publication is in the middle of a large load
     * @param beforeLoad the epoch that ended just before that load, unless a failover or a swap has left it behind
     * @param unreadyHolds the names in the schema {@code held} that must not be read, as they lack the change of that migration
     * @param outdatedViews those that must not be read, as another release has planned them, perhaps with another meaning
     * @param secondsLate the age of the oldest acknowledged write that it lacks, if that is overdue
     */
    record Frontier(
            Publication publication,
            List<NodeId> leaders,
            Optional<Interim> interim,
            Optional<Publication> beforeLoad,
            @Since(5) Optional<Map<String, Long>> unreadyHolds,
            @Since(6) Optional<Set<String>> outdatedViews,
            @Since(6) Optional<List<UncopiedTable>> uncopiedTables,
            @Since(7) Optional<List<StaleTable>> staleTables,
            @Since(7) Optional<Long> secondsLate) {
        public Frontier(Publication publication, List<NodeId> leaders) {
            this(
                    publication,
                    leaders,
                    Optional.empty(),
                    Optional.empty(),
                    Optional.empty(),
                    Optional.empty(),
                    Optional.empty(),
                    Optional.empty(),
                    Optional.empty());
        }

        public Frontier lateBy(long seconds) {
            return new Frontier(
                    publication,
                    leaders,
                    interim,
                    beforeLoad,
                    unreadyHolds,
                    outdatedViews,
                    uncopiedTables,
                    staleTables,
                    Optional.of(seconds));
        }

        /** For {@link #beforeLoad}, which serves the same holds. */
        public Frontier at(Publication earlier) {
            return new Frontier(
                    earlier,
                    leaders,
                    Optional.empty(),
                    Optional.empty(),
                    unreadyHolds,
                    outdatedViews,
                    uncopiedTables,
                    staleTables,
                    secondsLate);
        }

        /** For the checks of a migration, which read versions that no client does. */
        public Frontier withNoViewOutdated() {
            return new Frontier(
                    publication,
                    leaders,
                    interim,
                    beforeLoad,
                    unreadyHolds,
                    Optional.empty(),
                    uncopiedTables,
                    staleTables,
                    secondsLate);
        }

        /** With the tables that were stale when it was asked for, and those that are now. */
        public Frontier withStale(List<StaleTable> then, List<StaleTable> now) {
            return then.isEmpty() && now.isEmpty()
                    ? this
                    : new Frontier(
                            publication,
                            leaders,
                            interim,
                            beforeLoad,
                            unreadyHolds,
                            outdatedViews,
                            uncopiedTables,
                            Optional.of(Stream.concat(then.stream(), now.stream())
                                    .distinct()
                                    .toList()),
                            secondsLate);
        }

        /** The store from which reads take this one's rows: its twin if it has one. */
        public StoreId readFrom(StoreId store) {
            return interim.map(epoch -> epoch.readFrom(store)).orElse(store);
        }

        /** The shapes of the stores that a flow reads, under the numbers that {@link #readFrom} gives. */
        public Dataflow storesReadBy(Flow flow, Function<StoreId, Store> stores) {
            return new Dataflow(flow.source()
                    .stores()
                    .map(id -> stores.apply(id).shapeFor(readFrom(id)))
                    .toList());
        }
    }

    /** With {@code held}, the layout also has those migrations' new versions. It is refused if one of them has ended. */
    record FetchLayout(long version, List<Long> held) {
        public static FetchLayout of(Publication publication) {
            return new FetchLayout(publication.version(), publication.held());
        }
    }

    record UpdateLayout(VersionLayout.Stamp known, FetchLayout wanted) {}

    /** The SQL of the version itself, never of a held one. */
    record Sources(List<SourceFile> files) {}

    /** As they stood at the point that was asked for. */
    record SourceOffsets(List<SourceOffset> all) {}

    /** Without {@code load}, it opens one. {@code bytes} is its size so far. */
    record FindRoutes(Optional<Long> load, long bytes) {}

    /**
     * Where a load's files should go.
     *
     * @param usable the nodes that are up and are not leaving
     * @param holders by shard; the first is the one that will most likely compute it
     * @param hashesWanted whether some transaction may be open that has read in order to write
     * @param locked the bounds of a large load's keys. Another load needs its hashes to go between those
     */
    record Routes(
            long load,
            ClusterShape shape,
            List<NodeId> usable,
            List<List<NodeId>> holders,
            long sliceRows,
            boolean hashesWanted,
            List<KeyBounds> locked) {
        public List<NodeId> of(ShardId shard) {
            return holders.get(shard.number());
        }
    }

    /**
     * Asks what has been written to each table after a point.
     *
     * @param pauseFor a load that is about to commit, for which other writers should wait a moment
     * @param rows that load's
     */
    record FindWrites(
            Map<StoreId, CommitPoint> after,
            Optional<Long> pauseFor,
            @Since(5) Optional<Long> rows) {}

    /** If {@code paused}, nothing will be written after {@code upTo} until the load commits, provided that it does so at once. */
    record RecentWrites(List<KeysWritten> keys, CommitPoint upTo, boolean paused) {}

    /** Some keys of one table, each given as its {@link WritePart#keyHash}. */
    record HashedKeys(KeyBounds bounds, long[] hashes) {
        public static HashedKeys of(StoreId table, List<byte[]> keys) {
            var bounds = new KeyBounds.Builder();
            var hashes = new long[keys.size()];
            for (int i = 0; i < hashes.length; i++) {
                bounds.add(table, keys.get(i));
                hashes[i] = WritePart.keyHash(table, keys.get(i));
            }
            return new HashedKeys(bounds.build().getFirst(), hashes);
        }

        public KeysRead readAt(CommitPoint point) {
            var points = new long[hashes.length];
            Arrays.fill(points, point.position());
            return new KeysRead(List.of(new KeysRead.OfTable(bounds, point, true)), hashes, points);
        }
    }

    /** Asks for the committed changes to some keys, once the {@code locks} have been granted. */
    record FindPending(List<HashedKeys> tables, Optional<Locks> locks) {}

    /** {@code turnOf} is the gateway, if it wants its turn at the one key first. */
    record FindRows(HashedKeys keys, Optional<Long> turnOf) {}

    /**
     * @param changes those after the frontier. They are absent if a load may have more, or if they are large
     * @param locked present if that is the large load, which no snapshot shows until it has ended
     */
    record PendingChanges(
            Frontier frontier,
            Optional<ChangeBlock> changes,
            CommitPoint upTo,
            @Since(5) Optional<Boolean> locked) {}

    /** A gateway's turn at the key with this hash. */
    record Turn(long gateway, long hash) {}

    /**
     * @param frontier the newest epoch, even in the middle of a large load; empty if an internal error stops them all
     * @param writes the changes after it in order, without the rows' contents, and the files that may hold more
     * @param upTo no commit up to this point is missing from the two, but for a large load that has twins
     * @param tables for each that was asked for, where the frontier has the rows: in the table itself, or in its twin
     * @param locked the hashes of those of the keys that such a load may write, but for the next
     * @param loaded the hashes of those to which it gives a row, unless a later write has deleted that
     */
    record Pending(
            Optional<Frontier> frontier,
            List<Portion> writes,
            CommitPoint upTo,
            List<StoreId> tables,
            long[] locked,
            @Since(5) Optional<long[]> loaded) {}

    /** {@code again} if an earlier coordinator has granted them. */
    record Locks(WritePart.Id holder, KeysWritten keys, boolean again) {}

    /** Without {@code hashes}, all that it holds or waits for. */
    record Unlock(WritePart.Id holder, Optional<long[]> hashes) {}

    /** Puts an open load ahead of all later changes of the keys within these bounds. */
    record Reserve(
            long load, List<KeyBounds> bounds, @Since(5) Optional<Long> rowsOfLastRun) {}

    /** The piece that commits a transaction. The lease stays out of the log. */
    record LeasedWrite(WritePart part, Lease lease) {}

    record Command(
            String name, String json, @Since(Lease.LEVEL) Optional<Lease> lease) {
        public Command(String name, String json) {
            this(name, json, Optional.empty());
        }
    }

    record Answer(String json, @Since(Lease.LEVEL) Optional<Boolean> lapsed) {
        /** The command was not begun. */
        public static final Answer LAPSED = new Answer("", Optional.of(true));

        public Answer(String json) {
            this(json, Optional.empty());
        }
    }
}
