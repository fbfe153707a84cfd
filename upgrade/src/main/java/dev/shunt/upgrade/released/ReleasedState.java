package dev.shunt.upgrade.released;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/**
 * All that a released cluster's log says, but for derived state.
 *
 * @param shape absent if the nodes are still just the founders, at feature level 1
 * @param placement for each shard, the nodes that should hold it; empty before the first placement. Others may hold it too
 * @param generation the last that was used
 * @param graphId absent until the first migration
 * @param prior the version that a revert leads to
 * @param reverted whether the live version came by a revert, so that a second one stays there
 * @param firstFreeNumber no store, accumulator or backfill has had this number, or a higher one
 * @param unfinished those that had begun, in that order, and then the queue
 * @param semantics what the live views were planned and computed by; absent for 0.2 and at feature level 1
 * @param failedViews the live views that were set aside as too large or for an error, and all that read them
 * @param sources as of the tail's end, by name
 */
public record ReleasedState(
        Optional<Shape> shape,
        Accounts users,
        List<List<Integer>> placement,
        long generation,
        RecordedCheckpoint checkpoint,
        Optional<String> graphId,
        ReleasedGraph live,
        Optional<ReleasedGraph> prior,
        boolean reverted,
        long lastMigration,
        int firstFreeNumber,
        ReleasedHistory history,
        List<UnfinishedMigration> unfinished,
        Optional<PlannedBy> semantics,
        Set<String> failedViews,
        List<SourcePosition> sources,
        CommittedTail tail) {

    /** {@code places} has every node that there has ever been, by number. */
    public record Shape(String name, int shardCount, int founders, long version, int featureLevel, List<Place> places) {
        List<Integer> nodes(Predicate<Membership> test) {
            return places.stream()
                    .filter(place -> test.test(place.membershipState))
                    .map(place -> place.peer.id)
                    .toList();
        }
    }

    public record Place(Peer peer, Membership membershipState) {}

    public record Peer(int id, String host, String address, int sqlPort) {}

    public enum Membership {
        JOINING,
        MEMBER,
        DRAINING,
        REMOVED
    }

    public record Accounts(long version, List<Login> accounts) {}

    /**
     * @param role READ, WRITE, MIGRATE or ADMIN
     * @param verifier absent while the founder has the first password
     */
    public record Login(String name, long since, String role, Optional<Verifier> verifier) {}

    public record Verifier(int iterations, String salt, String storedKey, String serverKey) {}

    public record CheckpointName(long generation, long number) {
        /** The empty state. */
        public static final CheckpointName ORIGIN = new CheckpointName(0, 0);

        boolean precedes(CheckpointName other) {
            return generation == other.generation ? number < other.number : generation < other.generation;
        }
    }

    /** The state of all shards after the writes up to a commit point. */
    public record RecordedCheckpoint(CheckpointName id, long point) {}

    /**
     * @param zones a hash of each region's rules. The entry {@code (planner)} is no zone: see {@link #planner}
     * @param inheritsPlans whether some view may still be as other semantics planned it
     */
    public record PlannedBy(int version, Map<String, Long> zones, boolean inheritsPlans) {
        /** It is 2 for 0.3, and 0 if the planner did not say. */
        public long planner() {
            return zones.getOrDefault("(planner)", 0L);
        }
    }

    /** {@code text} is the source's whole record as JSON: its declaration, its position and its counts. */
    public record SourcePosition(String name, long version, String text) {}
}
