package dev.shunt.coordinator.command;

import dev.shunt.admin.DeclarationEdit;
import dev.shunt.admin.Declarations;
import dev.shunt.admin.SinkSpec;
import dev.shunt.admin.SourceApi;
import dev.shunt.codec.Feature;
import dev.shunt.coordinator.migration.DeclarationMerge;
import dev.shunt.coordinator.migration.DeclarationPlanning;
import dev.shunt.coordinator.migration.SinkEffects;
import dev.shunt.coordinator.term.LeaderTerm;
import dev.shunt.ledger.DeclaredSink;
import dev.shunt.ledger.Journal;
import dev.shunt.ledger.RunningMigration;
import dev.shunt.ledger.Step;
import dev.shunt.planner.Plan;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** Answers the commands about sources and sinks that are no migrations. Any method may block. */
record DeclarationCommands(LeaderTerm term) {
    SourceApi.MergedDeclarations merge(SourceApi.MergeDeclarations request) {
        // The journal must not be older than the declarations, or it would not know their authors.
        Declarations live = live();
        return new DeclarationMerge(term.state().journal(), live, request).result();
    }

    SourceApi.SourceChanges check(SourceApi.CheckDeclarations request) {
        Declarations live = live();
        return term.sources()
                .check(new SourceApi.CheckSources(
                        Optional.of(live.with(request.edits()).sources()).filter(all -> !all.equals(live.sources())),
                        request.definitions()));
    }

    SourceApi.SourceChanges resetSink(String name) {
        Map<String, DeclaredSink> before = term.ledger().sinks();
        if (!before.containsKey(name)) {
            throw new SqlException(SqlState.UNDEFINED_OBJECT, "there is no sink " + name);
        }
        var after = new TreeMap<>(before);
        after.put(name, new DeclaredSink(before.get(name).spec(), term.loop().wallMillis()));
        record(before, after);
        return new SourceApi.SourceChanges(
                List.of("Sink %s compares its topic with its view, and sends what differs.".formatted(name)));
    }

    /** Replaces all declarations, outside the journal. Once migrations can carry them, it refuses any change. */
    SourceApi.SourceChanges declareAtLevelFour(SourceApi.DeclareSources request, boolean dryRun) {
        Map<String, DeclaredSink> sinks = term.ledger().sinks();
        Declarations live = live();
        var wanted = new Declarations(request.sources(), request.sinks().orElse(live.sinks()));
        List<DeclarationEdit> edits = live.editsTo(wanted);
        boolean needsAMigration = term.tooNew(Declarations.NONE).isEmpty()
                || Feature.newerThan(5, edits).isPresent();
        if (!edits.isEmpty() && needsAMigration) {
            throw new SqlException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "sources and sinks are changed only by a migration; apply shunt.toml with the command line of this cluster's release");
        }
        boolean changesSinks = !dryRun && !wanted.sinks().equals(live.sinks());
        if (changesSinks) {
            requireFit(live.sinks(), wanted.sinks());
        }
        var _ = term.sources().declare(new SourceApi.DeclareSources(wanted.sources(), dryRun || edits.isEmpty()));
        if (changesSinks) {
            record(sinks, DeclaredSink.edited(sinks, edits));
        }
        return new SourceApi.SourceChanges(
                edits.stream().map(DeclarationEdit::sentence).toList());
    }

    private void requireFit(Map<String, SinkSpec> live, Map<String, SinkSpec> wanted) {
        Journal journal = term.state().journal();
        var nothing = new Plan(List.of(), journal.live().dataflow(), journal.live(), 0, Map.of());
        new SinkEffects(live, journal.live(), nothing).check(wanted);
        for (RunningMigration running : journal.running()) {
            SinkEffects.of(running, wanted, journal.live()).obstacle().ifPresent(why -> {
                throw new SqlException(
                        SqlState.NOT_IN_PREREQUISITE_STATE,
                        "migration %d has not ended: the %s"
                                .formatted(running.migration().id(), why));
            });
        }
    }

    private Declarations live() {
        return new DeclarationPlanning(term).live();
    }

    private void record(Map<String, DeclaredSink> before, Map<String, DeclaredSink> after) {
        if (!term.loop()
                .submit(() -> term.append(new Step.ChangeSinks(before, after)))
                .join()
                .applied()) {
            throw new SqlException(SqlState.CLUSTER_UNAVAILABLE, "the sinks or the coordinator have just changed");
        }
    }
}
