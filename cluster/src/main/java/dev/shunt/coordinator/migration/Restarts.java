package dev.shunt.coordinator.migration;

import dev.shunt.change.Phase;
import dev.shunt.coordinator.epoch.SemanticsKeeper;
import dev.shunt.coordinator.term.LeaderTerm;
import dev.shunt.database.SetAside;
import dev.shunt.estimate.Pacing;
import dev.shunt.ledger.Journal;
import dev.shunt.ledger.QueuedMigration;
import dev.shunt.ledger.Restart;
import dev.shunt.loop.BackOff;
import dev.shunt.planner.Downstream;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Says when, and at what pace, the migrations that were put back in the queue begin again. */
final class Restarts {
    /** Each restart costs all shards a replay, so one that keeps meeting heavy writes tries ever more seldom. */
    private static final BackOff PAUSES = BackOff.from(Duration.ofMillis(500));

    /** What is left of a window must hold so many of a pause that has been doubled. */
    private static final int PAUSES_IN_A_WINDOW = 50;

    private record Latest(Restart restart, int earlier, Duration noticedAt) {}

    private final LeaderTerm term;
    private final SemanticsKeeper semantics;
    private final Map<Long, Latest> latest = new HashMap<>();

    Restarts(LeaderTerm term, SemanticsKeeper semantics) {
        this.semantics = semantics;
        this.term = term;
    }

    /** Those that must not begin yet. */
    Set<Long> pausing() {
        Journal journal = term.state().journal();
        latest.keySet()
                .removeIf(id -> journal.running(id).isEmpty()
                        && journal.queue().find(id).isEmpty());
        var pausing = new HashSet<Long>();
        for (QueuedMigration entry : journal.queue().entries()) {
            if (entry.restart().isPresent() && !isDue(entry, entry.restart().get())) {
                pausing.add(entry.id());
            }
        }
        return pausing;
    }

    /** It keeps its share of the cluster, unless its window has no time to spare, or readers wait for views that are set aside. */
    Admission.Admitted paced(QueuedMigration entry, Admission.Admitted admitted) {
        if (entry.restart().isEmpty()
                || mustHurry(entry.restart().get(), admitted)
                || !Collections.disjoint(admitted.planned().claim().footprint().changed(), viewsCatchingUp())) {
            return admitted;
        }
        // After a conversion its share is in its request, and so in the forecast.
        var pacing = new Pacing(entry.restart()
                .get()
                .allowedRowsPerSecond()
                .or(admitted.forecast().pacing()::allowedRowsPerSecond));
        return new Admission.Admitted(admitted.planned(), admitted.forecast().with(pacing));
    }

    private boolean mustHurry(Restart restart, Admission.Admitted admitted) {
        return isInItsWindow(restart)
                && restart.windowLeft(
                                term.loop().wallMillis(),
                                admitted.forecast().estimate().upperSeconds())
                        .isEmpty();
    }

    private boolean isInItsWindow(Restart restart) {
        return restart.windowLeft(term.loop().wallMillis(), 0).isPresent();
    }

    private boolean isDue(QueuedMigration entry, Restart restart) {
        Latest last = latest.get(entry.id());
        if (last == null || !last.restart.equals(restart)) {
            last = new Latest(
                    restart, last == null ? 0 : last.earlier + 1, term.loop().now());
            latest.put(entry.id(), last);
        }
        long longestMillis =
                restart.windowLeft(term.loop().wallMillis(), 0).orElse(Long.MAX_VALUE) / PAUSES_IN_A_WINDOW;
        Duration pause = Duration.ofMillis(Math.max(
                PAUSES.first().toMillis(),
                Math.min(longestMillis, PAUSES.afterTries(last.earlier).toMillis())));
        return term.loop().since(last.noticedAt).compareTo(pause) >= 0
                && !semantics.holdsBack(restart)
                && restart.canBeginAt(
                        term.ledger().loads().frontierFor(entry.claim().footprint()))
                && !(entry.submission().hold() && anApplyCanBuildAgain())
                && (viewsCatchingUp().isEmpty() || !(entry.restartsAfterLiveViews() || isInTheWayOfARebuild(entry)));
    }

    private boolean anApplyCanBuildAgain() {
        Journal journal = term.state().journal();
        return SetAsideRebuilds.appliesThatBuildAgain(journal, term.ledger().setAside())
                .anyMatch(apply -> journal.blockersOf(apply.id(), apply.claim()).isEmpty());
    }

    /** Only the cluster's own, and only if that waits for nothing but running migrations. Any other could be waiting for this one, however indirectly. */
    private boolean isInTheWayOfARebuild(QueuedMigration entry) {
        Journal journal = term.state().journal();
        return journal.queue().entries().stream()
                .filter(other -> SetAsideRebuilds.isOwn(other.submission())
                        && journal.blockersOf(other.id(), other.claim()).stream()
                                .allMatch(blocker -> blocker.phase() != Phase.QUEUED))
                .map(QueuedMigration::claim)
                .anyMatch(other -> !other.changesSameViewsAs(entry.claim())
                        && other.footprint()
                                .overlapWith(entry.claim().footprint())
                                .isPresent());
    }

    private List<String> viewsCatchingUp() {
        return term.ledger().setAside().all().stream()
                .filter(SetAside::isCatchingUp)
                .flatMap(group -> Downstream.views(
                        group.stores(), term.state().journal().live().catalog())
                        .stream())
                .toList();
    }
}
