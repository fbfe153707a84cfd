package dev.shunt.coordinator.traffic;

import dev.shunt.coordinator.epoch.SemanticsKeeper;
import dev.shunt.coordinator.term.LeaderTerm;
import dev.shunt.database.SetAside;
import dev.shunt.dataflow.Catalog;
import dev.shunt.ledger.RunningMigration;
import dev.shunt.planner.DoubtfulView;
import dev.shunt.planner.GraphVersion;
import dev.shunt.protocol.Publication;
import java.util.ArrayList;
import java.util.List;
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
                        SetAside.withholding(doubtfulAt(publication), PLANNED_OTHERWISE, sinceMillis),
                        SetAside.withholding(firstTick.awaitedBy(publication), NO_TICKS, sinceMillis))
                .filter(group -> !group.withheld().isEmpty())
                .toList();
    }

    private List<String> doubtfulAt(Publication publication) {
        var names = new ArrayList<String>();
        for (DoubtfulView view : semantics.doubtful()) {
            GraphVersion version = layouts.graph(publication.version());
            if (view.isIn(version)) {
                names.add(view.name());
            }
            if (!publication.held().isEmpty() && view.isIn(heldVersionOf(view, publication, version))) {
                names.add(Catalog.held(view.name()));
            }
        }
        return names;
    }

    private GraphVersion heldVersionOf(DoubtfulView view, Publication publication, GraphVersion otherwise) {
        return publication.held().stream()
                .flatMap(id -> term.state().journal().running(id).stream())
                .map(RunningMigration::migration)
                .filter(hold -> hold.footprint().changed().contains(view.name()))
                .map(hold -> hold.plan().next())
                .findFirst()
                .orElse(otherwise);
    }
}
