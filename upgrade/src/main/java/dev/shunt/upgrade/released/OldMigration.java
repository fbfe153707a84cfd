package dev.shunt.upgrade.released;

import dev.shunt.upgrade.released.ReleasedGraph.SqlFile;
import dev.shunt.upgrade.released.ReleasedHistory.Forecast;
import dev.shunt.upgrade.released.ReleasedHistory.Report;
import dev.shunt.upgrade.released.ReleasedHistory.ViewChange;
import dev.shunt.upgrade.released.UnfinishedMigration.Choices;
import dev.shunt.upgrade.released.UnfinishedMigration.Edit;
import dev.shunt.upgrade.released.UnfinishedMigration.EditSet;
import dev.shunt.upgrade.released.UnfinishedMigration.Expected;
import dev.shunt.upgrade.released.UnfinishedMigration.Request;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** A plan that was admitted. {@code options} is absent if it began at feature level 1. */
record OldMigration(
        long id,
        Request submission,
        Route plan,
        Reach footprint,
        List<Edit> edits,
        List<String> undoes,
        Forecast estimate,
        long startedAtMillis,
        Optional<Choices> options) {

    /**
     * The way from one version to the next.
     *
     * @param transition the live dataflow with the hidden state added
     * @param work for each view, the backfills and stores on its account
     */
    record Route(
            List<ViewChange> tables,
            OldDataflow transition,
            OldVersion next,
            int nextFreeNumber,
            Map<String, Share> work,
            Optional<Stopping> rebuild) {}

    record Share(Set<Integer> fills, Set<Integer> stores) {}

    /** The views that a rebuild stops, and the plan that brings them back if it is rolled back. */
    record Stopping(List<String> views, Route restoration) {}

    /** A plan's footprint: the names and stores that it changes or reads. */
    record Reach(
            Set<String> edited,
            Set<String> changed,
            Set<String> altered,
            Set<String> read,
            Set<String> inputs,
            Set<String> rebound,
            Set<Integer> changedStores,
            Set<Integer> addedStores,
            Set<Integer> readStores) {
        boolean owns(int store) {
            return changedStores.contains(store) || addedStores.contains(store);
        }

        private boolean overlaps(Reach other) {
            return meet(edited, other.edited)
                    || meet(changed, other.changed)
                    || meet(rebound, other.rebound)
                    || readsChangeOf(other)
                    || other.readsChangeOf(this);
        }

        private boolean readsChangeOf(Reach other) {
            return meet(read, other.changed) || meet(inputs, other.altered) || meet(readStores, other.changedStores);
        }

        private static <T> boolean meet(Set<T> some, Set<T> others) {
            return !Collections.disjoint(some, others);
        }
    }

    record Asked(List<SqlFile> sources, Choices options, Optional<EditSet> edits, boolean allowMassDrop) {}

    /** Marks one that had begun, and has lost what it built. */
    record BegunBefore() {}

    record Claimed(Reach footprint, boolean builds, boolean stopsViews) {
        private UnfinishedMigration.NamesReached names() {
            return new UnfinishedMigration.NamesReached(
                    footprint.edited,
                    footprint.changed,
                    footprint.altered,
                    footprint.read,
                    footprint.inputs,
                    footprint.rebound,
                    builds,
                    stopsViews);
        }
    }

    /** An entry in the queue. */
    record Waiting(
            long id,
            Request submission,
            Asked request,
            Optional<Expected> expected,
            List<ViewChange> tables,
            Claimed claim,
            Optional<BegunBefore> restart) {
        UnfinishedMigration unfinished() {
            return at(restart.isPresent() ? UnfinishedMigration.Stage.BEGUN : UnfinishedMigration.Stage.QUEUED);
        }

        UnfinishedMigration at(UnfinishedMigration.Stage stage) {
            return new UnfinishedMigration(
                    id,
                    stage,
                    submission,
                    request.sources,
                    request.edits,
                    request.options,
                    request.allowMassDrop,
                    expected,
                    tables,
                    claim.names());
        }

        /** DONE means that when its turn came, there was nothing left to do. */
        Report report(OldStep.Dequeue end) {
            return new Report(
                    id,
                    submission.author(),
                    end.outcome(),
                    end.detail(),
                    end.outcome().equals(OldJournal.DONE) ? List.of() : tables,
                    List.of(),
                    Forecast.NOTHING,
                    submission.atMillis(),
                    0,
                    0,
                    0,
                    submission.hold(),
                    submission.message(),
                    submission.commit(),
                    end.atMillis() - submission.atMillis(),
                    List.of());
        }
    }

    boolean conflictsWith(OldMigration other) {
        return footprint.overlaps(other.footprint) || (plan.rebuild.isPresent() && other.plan.rebuild.isPresent());
    }

    /** Its edits and losses of data have been allowed once. Its budget has been judged, and is still to be kept. */
    Waiting restarting() {
        var again = new Choices(
                options.map(Choices::fullRefresh).orElse(true),
                false,
                true,
                options.flatMap(Choices::budget),
                plan.next.retainMillis(),
                submission.hold());
        var request =
                new Asked(plan.next.sources(), again, Optional.of(new EditSet(edits, false, false, List.of())), true);
        return new Waiting(
                id,
                submission,
                request,
                Optional.empty(),
                plan.tables,
                new Claimed(footprint, plan.transition.needsFilling(), plan.rebuild.isPresent()),
                Optional.of(new BegunBefore()));
    }
}
