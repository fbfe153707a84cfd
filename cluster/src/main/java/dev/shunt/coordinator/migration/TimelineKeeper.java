package dev.shunt.coordinator.migration;

import dev.shunt.change.MigrationReport;
import dev.shunt.change.Timeline;
import dev.shunt.change.Timeline.Kind;
import dev.shunt.coordinator.epoch.Generations;
import dev.shunt.coordinator.term.LeaderTerm;
import dev.shunt.coordinator.term.Timelines;
import dev.shunt.ledger.Journal;
import dev.shunt.ledger.RunningMigration;
import dev.shunt.value.Lists;
import java.util.List;
import java.util.Optional;

/** Tells the {@link Timelines} what each migration waits for, and keeps the timelines of those that have ended without a swap, which the log lacks. */
final class TimelineKeeper {
    private final LeaderTerm term;
    private final Timelines timelines;
    private final Generations generations;

    TimelineKeeper(LeaderTerm term, Generations generations) {
        this.term = term;
        this.generations = generations;
        timelines = term.timelines();
    }

    void review(Journal journal) {
        if (!generations.isServing()) {
            timelines.backfillsStopped();
        }
        for (RunningMigration running : journal.running()) {
            timelines.adopt(
                    running.migration().id(), running.migration().submission().token());
            timelines.awaits(running.migration().id(), awaitedBy(running));
        }
        for (long migration : timelines.migrations()) {
            if (journal.running(migration).isEmpty()) {
                timelines.awaits(migration, Optional.empty());
                if (isNeedless(migration, term.state().journal())) {
                    timelines.forget(migration);
                }
            }
        }
    }

    private Optional<Kind> awaitedBy(RunningMigration running) {
        long id = running.migration().id();
        if (running.swapped() || running.readyToSwap() || (running.hasBeenHeld() && !running.isBeingPromoted())) {
            return Optional.empty();
        }
        if (!generations.isServing()) {
            return Optional.of(Kind.RECOVERY);
        }
        if (generations.hasBuilt(running)) {
            return Optional.of(Kind.CHECKPOINT);
        }
        return timelines.hasStages(id)
                ? Optional.of(Kind.EPOCH).filter(_ -> !timelines.isComputing(id))
                : Optional.of(Kind.START);
    }

    private static boolean isNeedless(long migration, Journal journal) {
        return journal.running(migration).isEmpty()
                && journal.queue().find(migration).isEmpty()
                && journal.history()
                        .find(migration)
                        .filter(ended -> ended.report().timeline().isEmpty())
                        .isEmpty();
    }

    /** For a swap that is logged now. Empty while some voter could not read it. */
    Optional<Timeline> untilTheSwap(long migration) {
        var swap = new Timeline.Span(Kind.SWAP, term.loop().wallMillis(), 0, Optional.empty());
        return recorded(migration).map(before -> new Timeline(Lists.concatenate(before.spans(), List.of(swap))));
    }

    /** With as much of its timeline as there is. */
    MigrationReport timed(MigrationReport report) {
        return report.timeline().isPresent()
                ? report
                : recorded(report.id()).map(report::with).orElse(report);
    }

    private Optional<Timeline> recorded(long migration) {
        return timelines.of(migration).filter(_ -> term.shape().featureLevel() >= 6);
    }
}
