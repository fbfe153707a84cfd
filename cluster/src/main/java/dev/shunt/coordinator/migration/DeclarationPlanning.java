package dev.shunt.coordinator.migration;

import dev.shunt.admin.DeclarationEdit;
import dev.shunt.admin.Declarations;
import dev.shunt.admin.MigrationApi.PlanRequest;
import dev.shunt.admin.SinkSpec;
import dev.shunt.admin.SourceApi;
import dev.shunt.coordinator.term.LeaderTerm;
import dev.shunt.ledger.Journal;
import dev.shunt.ledger.RunningMigration;
import dev.shunt.ledger.SinkFit;
import dev.shunt.planner.GraphVersion;
import dev.shunt.planner.Plan;
import dev.shunt.planner.Refusal;
import dev.shunt.value.SqlException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** Makes a request's edits of sources and sinks a part of its plan. Safe from any thread. */
public record DeclarationPlanning(LeaderTerm term) {
    public Declarations live() {
        return new Declarations(term.sources().declared(), sinksLeftAloneBy(List.of()));
    }

    /**
     * @throws dev.shunt.value.SqlException if the declarations are not valid in the planned version
     * @throws Refusal if they do not go together with another migration, or the plan would stop a sink
     */
    PlannedChange addTo(PlannedChange bare, Journal journal, PlanRequest request) {
        Declarations live = live();
        List<DeclarationEdit> edits = request.declarationEdits().isEmpty()
                ? List.of()
                : stillDue(request.declarationEdits(), live.fingerprints(), journal);
        if (request.options().hold() && !edits.isEmpty()) {
            throw new Refusal("Changes to sources and sinks cannot be held. Nothing was changed."
                    + " Hold this with them as they are live, and apply the new shunt.toml once it is promoted.");
        }
        Declarations after = live.with(edits);
        requireValidSources(live, after);
        term.sources()
                .obstacleToExpiry(
                        after.sources(),
                        journal.live().catalog(),
                        bare.plan().next().catalog())
                .ifPresent(why -> {
                    throw new Refusal("Nothing was changed: %s.".formatted(why));
                });
        new SinkEffects(live.sinks(), journal.live(), bare.plan()).check(after.sinks());
        PlannedChange planned =
                edits.isEmpty() ? bare : bare.declaring(edits, planFor(bare, journal, request), journal.live());
        SinkFit.conflict(planned.plan(), planned.claim(), edits, journal.running())
                .ifPresent(why -> {
                    throw new Refusal(why);
                });
        return planned;
    }

    /**
     * Why a migration that is ready must not swap, in words that complete "as ...". Since it was planned, another change or a restore may have brought
     * sources, rows may have expired, or a sink may have been declared at feature level 4.
     */
    Optional<String> obstacleTo(RunningMigration ready, Journal journal) {
        if (ready.isUndoing()) {
            return Optional.empty();
        }
        try {
            if (!ready.declarationEdits().isEmpty()) {
                requireValidSources(live(), live().with(ready.declarationEdits()));
            }
        } catch (SqlException invalid) {
            return Optional.of(invalid.getMessage());
        }
        return SinkEffects.of(ready, sinksLeftAloneBy(ready.declarationEdits()), journal.live())
                .obstacle()
                .map(why -> "the " + why)
                .or(() -> term.sources()
                        .obstacleToExpiry(
                                live().with(ready.declarationEdits()).sources(),
                                journal.live().catalog(),
                                ready.rebase().tablesOver(journal.live().catalog())))
                .or(() -> SourceCopies.obstacleToSwapping(
                        ready.migration(), journal.live().catalog(), term.sources()));
    }

    Map<String, SinkSpec> sinksLeftAloneBy(List<DeclarationEdit> edits) {
        var sinks = new TreeMap<String, SinkSpec>();
        term.ledger().sinks().forEach((name, sink) -> sinks.put(name, sink.spec()));
        edits.stream()
                .filter(edit -> edit.kind() == DeclarationEdit.Kind.SINK)
                .forEach(edit -> sinks.remove(edit.name()));
        return sinks;
    }

    private void requireValidSources(Declarations live, Declarations after) {
        if (!after.sources().equals(live.sources())) {
            var _ = term.sources().declare(new SourceApi.DeclareSources(after.sources(), true));
        }
    }

    /** Declarations alone make a version with the same definitions. They do not wait for views that are set aside. */
    private static Plan planFor(PlannedChange bare, Journal journal, PlanRequest request) {
        boolean asksForMore = !bare.edits().isEmpty()
                || request.options().fullRefresh()
                || request.options().rebuilt().isPresent();
        if (asksForMore && !bare.plan().tables().isEmpty()) {
            return bare.plan();
        }
        GraphVersion kept = journal.live().released();
        var next = new GraphVersion(
                kept.number() + 1, kept.sources(), kept.catalog(), kept.dataflow(), kept.labels(), kept.views(), 0);
        return new Plan(List.of(), journal.live().dataflow(), next, journal.firstFreeNumber(), Map.of());
    }

    /** Leaves out those that are live already. */
    private List<DeclarationEdit> stillDue(List<DeclarationEdit> edits, Map<String, String> live, Journal journal) {
        term.tooNew(edits).ifPresent(why -> {
            throw new Refusal(term.tooNew(Declarations.NONE).isPresent() ? SourceApi.UPGRADE_FIRST : why);
        });
        List<DeclarationEdit> due = edits.stream()
                .filter(edit -> !edit.fingerprint().equals(Optional.ofNullable(live.get(edit.label()))))
                .toList();
        for (DeclarationEdit edit : due) {
            if (!edit.replaces().equals(Optional.ofNullable(live.get(edit.label())))) {
                throw new Refusal("Since this was planned, %s was changed%s.\nNothing was changed. Plan again."
                        .formatted(
                                edit.label(),
                                DeclarationMerge.lastToEdit(edit.label(), journal)
                                        .map(report -> " in " + DeclarationMerge.inWords(report))
                                        .orElse("")));
            }
        }
        return due;
    }
}
