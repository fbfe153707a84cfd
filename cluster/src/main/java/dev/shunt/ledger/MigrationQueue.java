package dev.shunt.ledger;

import dev.shunt.change.Blocker;
import dev.shunt.change.Phase;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** The migrations that wait, oldest first. Whom each waits for is not stored, but follows from the claims. */
public record MigrationQueue(List<QueuedMigration> entries) {
    /** Each entry holds a whole graph's text, in the memory of every voter. */
    public static final int CAPACITY = 64;

    static final MigrationQueue EMPTY = new MigrationQueue(List.of());

    public Optional<QueuedMigration> find(long id) {
        return entries.stream().filter(entry -> entry.id() == id).findFirst();
    }

    /** What the migration with this number and claim must wait for. It need not be in the queue yet. */
    List<Blocker> blockersOf(long id, Claim claim, List<RunningMigration> running) {
        return blockersOf(id, claim, running, stalled(running));
    }

    /** The holds that have begun, the restarts that let live views go first, and the entries that wait for one, however indirectly. */
    Set<Long> stalled(List<RunningMigration> running) {
        var stalled = new HashSet<Long>();
        running.stream()
                .filter(each -> each.migration().hold())
                .forEach(each -> stalled.add(each.migration().id()));
        entries.stream().filter(QueuedMigration::restartsAfterLiveViews).forEach(each -> stalled.add(each.id()));
        for (QueuedMigration entry : entries) {
            if (blockersOf(entry.id(), entry.claim(), running, stalled).stream()
                    .anyMatch(blocker -> stalled.contains(blocker.migration()))) {
                stalled.add(entry.id());
            }
        }
        return stalled;
    }

    private List<Blocker> blockersOf(long id, Claim claim, List<RunningMigration> running, Set<Long> stalled) {
        var blockers = new ArrayList<Blocker>();
        for (RunningMigration other : running) {
            claim.blockedBy(other)
                    .ifPresent(reason -> blockers.add(new Blocker(
                            other.migration().id(), other.migration().author(), other.phase(), reason)));
        }
        for (QueuedMigration earlier : before(id)) {
            Optional<String> conflict = earlier.restart().isPresent()
                    ? claim.queuesBehindRestart(earlier.claim(), stalled.contains(earlier.id()))
                    : claim.queuesBehind(earlier.claim(), stalled.contains(earlier.id()));
            if (claim.builds()
                    && !claim.onlyBuildsAgain()
                    && earlier.wasOvertaken()
                    && !stalled.contains(earlier.id())) {
                conflict = conflict.or(() -> Optional.of("it has waited longer for room on the cluster"));
            }
            conflict.ifPresent(reason ->
                    blockers.add(new Blocker(earlier.id(), earlier.submission().author(), Phase.QUEUED, reason)));
        }
        return blockers;
    }

    /** It goes last, or takes the place of the entry with its number. */
    MigrationQueue with(QueuedMigration entry) {
        return new MigrationQueue(
                find(entry.id()).isPresent()
                        ? entries.stream()
                                .map(each -> each.id() == entry.id() ? entry : each)
                                .toList()
                        : Stream.concat(entries.stream(), Stream.of(entry)).toList());
    }

    MigrationQueue without(long id) {
        return new MigrationQueue(
                entries.stream().filter(entry -> entry.id() != id).toList());
    }

    /** Those that are to begin again are ahead of all others. */
    private List<QueuedMigration> before(long id) {
        return find(id).flatMap(QueuedMigration::restart).isPresent()
                ? List.of()
                : entries.stream()
                        .filter(entry -> entry.id() < id || entry.restart().isPresent())
                        .toList();
    }
}
