package dev.shunt.coordinator.epoch;

import dev.shunt.coordinator.term.LeaderTerm;
import dev.shunt.coordinator.term.Roster;
import dev.shunt.engine.build.DiskSpillFile;
import dev.shunt.ledger.RunningMigration;
import dev.shunt.ledger.Step;
import dev.shunt.topology.NodeId;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Rolls back a migration that meets a full disk though it was expected to fit, as it would otherwise end one generation after
 * another. A disk that would be just as full without the migration is no reason to give it up.
 */
final class FullDisks {
    private static final Logger LOG = LoggerFactory.getLogger(FullDisks.class);

    /** Writers stop long before this, and a node that cannot write its log exits. */
    private static final long NEARLY_FULL_BYTES = 64 << 20;

    /** A disk that has this much again after a write has failed was not full before that write. */
    private static final long SOME_ROOM_BYTES = 4 << 20;

    /** The first may be a compaction's doing, or somebody else's. */
    private static final int FAILURES_OF_A_ROLLBACK = 2;

    private static final String NO_SPACE = "No space left";

    private final LeaderTerm term;
    private final Roster roster;
    private final Map<Long, Integer> failures = new HashMap<>();
    private boolean rollingBack;

    FullDisks(LeaderTerm term, Roster roster) {
        this.term = term;
        this.roster = roster;
    }

    void generationEnded(String reason) {
        boolean hasRoom = roster.reports().keySet().stream().allMatch(node -> freeBytes(node) >= SOME_ROOM_BYTES);
        if (reason.contains(DiskSpillFile.DISK_FULL) || (reason.contains(NO_SPACE) && hasRoom)) {
            unfinished().forEach(current -> failures.merge(current.migration().id(), 1, Integer::sum));
        }
    }

    void review() {
        failures.keySet()
                .removeIf(migration -> term.state().journal().running(migration).isEmpty());
        Optional<NodeId> fullest = roster.reports().keySet().stream().min(Comparator.comparingLong(this::freeBytes));
        if (rollingBack || fullest.isEmpty()) {
            return;
        }
        NodeId node = fullest.get();
        unfinished().stream()
                .filter(current -> failures.getOrDefault(current.migration().id(), 0) >= FAILURES_OF_A_ROLLBACK
                        || (freeBytes(node) < NEARLY_FULL_BYTES && savedBytes(current, node) > NEARLY_FULL_BYTES))
                .max(Comparator.comparingLong(current ->
                        Math.max(savedBytes(current, node), current.migration().reservedDiskBytes())))
                .ifPresent(largest -> rollBack(largest, node));
    }

    private void rollBack(RunningMigration current, NodeId node) {
        long id = current.migration().id();
        String reason =
                "the disk of %s is too full for it, though it was expected to fit. Free some disk, and apply it again"
                        .formatted(node);
        LOG.warn("migration {} is rolled back, because {}", id, reason);
        rollingBack = true;
        term.afterwards(term.append(new Step.RollBack(id, reason, term.loop().wallMillis())), () -> {
            rollingBack = false;
            // The others may fit now.
            failures.clear();
        });
    }

    /** A rebuild that has turned back has nowhere else to go. */
    private List<RunningMigration> unfinished() {
        return term.state().journal().filling().stream()
                .filter(current -> !current.isUndoing() && !current.progress().finished())
                .toList();
    }

    private long freeBytes(NodeId node) {
        return roster.reports().get(node).pressure().freeDiskBytes();
    }

    private static long savedBytes(RunningMigration current, NodeId node) {
        return current.progress().diskBytesByNode().getOrDefault(node, 0L);
    }
}
