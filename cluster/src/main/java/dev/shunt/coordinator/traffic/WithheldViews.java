package dev.shunt.coordinator.traffic;

import dev.shunt.coordinator.epoch.SemanticsKeeper;
import dev.shunt.coordinator.term.LeaderTerm;
import dev.shunt.database.SetAside;
import dev.shunt.dataflow.Catalog;
import dev.shunt.ledger.RunningMigration;
import dev.shunt.planner.GraphVersion;
import dev.shunt.protocol.Publication;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Names the views that must not be read though no store of theirs is set aside. They are not in the ledger, which an earlier
 * release must be able to follow. Each coordinator finds them before it serves, and tells every read.
 */
public final class WithheldViews {
    private static final String PLANNED_OTHERWISE = "another release has planned it, and may have done so wrongly";
    private static final String NO_TICKS =
            "it is the first to use the time, which does not move for it until it is live or"
                    + " shunt upgrade --finish has been run";

    private final LeaderTerm term;
    private final SemanticsKeeper semantics;
    private final Layouts layouts;
    private final FirstTick firstTick;
    private final long sinceMillis;

    public WithheldViews(LeaderTerm term, SemanticsKeeper semantics, Layouts layouts, FirstTick firstTick) {
        this.term = term;
        this.semantics = semantics;
        this.layouts = layouts;
        this.firstTick = firstTick;
        sinceMillis = term.loop().wallMillis();
    }

    /** For the names of that epoch's version, and of those that it holds. */
    public List<SetAside> at(Publication publication) {
        return Stream.of(
                        doubtfulAt(publication),
                        SetAside.withholding(
                                firstTick.awaitedBy(publication), SetAside.Cause.HEAVY_WRITE, NO_TICKS, sinceMillis))
                .filter(group -> !group.withheld().isEmpty())
                .toList();
    }

    private SetAside doubtfulAt(Publication publication) {
        var names = new TreeSet<String>();
        if (!semantics.doubtful().isEmpty()) {
            // Behind a long load, the last whole epoch can be many versions old.
            layouts.graphIfKept(publication.version())
                    .ifPresentOrElse(
                            version -> names.addAll(doubtfulIn(version)),
                            () -> semantics.doubtful().forEach(view -> names.add(view.name())));
            heldDoubtful(publication, names).forEach(view -> names.add(Catalog.held(view)));
        }
        Optional<String> refusal = semantics.refusedReplacement();
        return SetAside.withholding(
                List.copyOf(names),
                refusal.isPresent() ? SetAside.Cause.TOO_LARGE : SetAside.Cause.HEAVY_WRITE,
                PLANNED_OTHERWISE
                        + refusal.map(why -> ", and its replacement was refused: " + why)
                                .orElse(""),
                sinceMillis);
    }

    /** Each name is as the hold has it that changes it, or else as it is live. */
    private Set<String> heldDoubtful(Publication publication, Set<String> live) {
        var names = new HashSet<String>(publication.held().isEmpty() ? Set.of() : live);
        publication.held().stream()
                .flatMap(id -> term.state().journal().running(id).stream())
                .map(RunningMigration::migration)
                .forEach(hold -> {
                    names.removeAll(hold.footprint().changed());
                    doubtfulIn(hold.plan().next()).stream()
                            .filter(hold.footprint().changed()::contains)
                            .forEach(names::add);
                });
        return names;
    }

    private List<String> doubtfulIn(GraphVersion version) {
        return semantics.doubtful().stream()
                .flatMap(view -> view.withheldIn(version).stream())
                .toList();
    }
}
