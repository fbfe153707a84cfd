package dev.shunt.coordinator.migration;

import dev.shunt.admin.MigrationApi.PlanRequest;
import dev.shunt.algebra.SourceFile;
import dev.shunt.change.Edits;
import dev.shunt.change.PlanOptions;
import dev.shunt.ledger.Journal;
import dev.shunt.merge.AccessGains;
import dev.shunt.merge.Authorship;
import dev.shunt.merge.MassDrop;
import dev.shunt.merge.Merge;
import dev.shunt.planner.GraphVersion;
import dev.shunt.planner.Plan;
import dev.shunt.planner.Reversal;
import dev.shunt.sql.text.DefinitionEdit;
import dev.shunt.sql.text.GraphText;
import dev.shunt.value.SqlException;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Merges a request with the live graph, and plans it. Safe from any thread. */
final class RequestPlanner {
    interface Planning {
        Plan plan(Journal journal, List<SourceFile> sources, PlanOptions options);
    }

    private final Planning planner;

    /** The last files that were sent are usually the next to be live, or are sent again after their plan was shown. */
    private volatile GraphText lastFolder = new GraphText(List.of());

    RequestPlanner(Planning planner) {
        this.planner = planner;
    }

    /**
     * @throws SqlException if the request's definitions are not valid
     * @throws dev.shunt.planner.Refusal if they are, and still must not be applied
     */
    PlannedChange plan(Journal journal, PlanRequest request, long nowMillis) {
        GraphVersion live = journal.live();
        requireRoomToParse(request, live);
        GraphText liveText = lastFolder.replacedBy(live.sources());
        GraphText folder =
                (lastFolder.files().equals(request.sources()) ? lastFolder : liveText).replacedBy(request.sources());
        lastFolder = request.sources().isEmpty() ? liveText : folder;
        Edits requested = request.edits().orElseGet(() -> Edits.untracked(liveText.editsTo(folder)));
        var merge = new Merge(
                liveText,
                Optional.of(folder).filter(_ -> !request.sources().isEmpty()),
                requested,
                new Authorship(journal.wentLive(), nowMillis));
        List<DefinitionEdit> running = journal.running().stream()
                .flatMap(other -> other.migration().edits().stream())
                .toList();
        PlanningAllowance.OF_THIS_PROCESS.requireRoomToKeep(live, merge.edits(), running);
        Plan plan = PlanningAllowance.OF_THIS_PROCESS.plan(live, merge.edits(), () -> plan(journal, merge, request));
        if (!request.allowMassDrop()) {
            MassDrop.check(live, plan.next());
        }
        if (request.sources().isEmpty() && !requested.overwrite()) {
            new AccessGains(live.catalog(), plan.next().catalog()).requireNoneGivenBack();
        }
        List<DefinitionEdit> edits = plan.tables().isEmpty() ? List.of() : reversible(merge.edits(), live, plan.next());
        if (!edits.isEmpty() && !request.overwrite().orElse(false)) {
            request.author().ifPresent(merge::requireNoneUndoneBut);
        }
        return new PlannedChange(
                plan,
                PlannedChange.claimOf(plan, live, edits, List.of()),
                requested,
                edits,
                edits.isEmpty() ? List.of() : merge.undone(),
                merge.kept(),
                List.of(),
                false,
                List.of());
    }

    private static void requireRoomToParse(PlanRequest request, GraphVersion live) {
        List<DefinitionEdit> edits = request.edits().map(Edits::definitions).orElse(List.of());
        Stream.of(
                        request.sources().stream().map(SourceFile::text),
                        edits.stream().flatMap(edit -> edit.sqlBefore().stream()),
                        edits.stream().flatMap(edit -> edit.sqlAfter().stream()))
                .forEach(texts -> PlanningAllowance.OF_THIS_PROCESS.requireRoomToParse(texts, live));
    }

    private Plan plan(Journal journal, Merge merge, PlanRequest request) {
        while (true) {
            try {
                return planner.plan(journal, merge.sources(), request.options());
            } catch (SqlException invalid) {
                if (request.options().rebuilt().isPresent()) {
                    throw invalid;
                }
                merge.resolve(invalid);
            }
        }
    }

    /** With "renamed from" comments in the tables' earlier text, so that applying that text undoes a rename. */
    private static List<DefinitionEdit> reversible(List<DefinitionEdit> edits, GraphVersion live, GraphVersion next) {
        if (live.catalog().tables().equals(next.catalog().tables())) {
            return edits;
        }
        var earlier = new GraphText(Reversal.sources(next, live));
        return edits.stream()
                .map(edit -> new DefinitionEdit(edit.name(), earlier.get(edit.name()), edit.after()))
                .toList();
    }

    void prepareFor(GraphVersion live) {
        lastFolder = lastFolder.replacedBy(live.sources());
    }
}
