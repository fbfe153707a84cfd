package dev.shunt.ledger;

import dev.shunt.database.SetAside;
import dev.shunt.dataflow.Semantics;
import dev.shunt.planner.Plan;
import dev.shunt.planner.form.Identity;
import dev.shunt.protocol.Publication;
import dev.shunt.value.Lists;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;

/**
 * What {@link Step.AdoptSemantics} says, in a way that the first feature level can bear: each epoch is published with a group of
 * no stores, whose reason is a hash of the coordinator's semantics. Such a group affects no view, in any release.
 *
 * <p>Safety: a coordinator publishes only once it has adopted its semantics, so the note is true of that generation and of the
 * checkpoint that it began with. A coordinator of an earlier release publishes without it, and what it computes outlasts it only
 * in a checkpoint of a later generation.
 */
public final class SemanticsNote {
    /** A note says nothing of plans, so it stays the same when the planner changes. */
    private static final String OWN = reasonFor(Semantics.ofThisProcess().withFirstPlanner());

    /** A second note, which the releases that could cross the keys of a join do not leave. */
    private static final String UNCROSSED = "no crossed joins";

    private SemanticsNote() {}

    /** The groups to publish. In place of a time, the note has the journal's first free number. */
    public static List<SetAside> addedTo(List<SetAside> groups, int firstFreeNumber) {
        return Lists.concatenate(groups, List.of(note(OWN, firstFreeNumber), note(UNCROSSED, firstFreeNumber)));
    }

    private static SetAside note(String reason, int firstFreeNumber) {
        return new SetAside(List.of(), SetAside.Cause.HEAVY_WRITE, reason, firstFreeNumber, Optional.empty());
    }

    /** Whether the coordinator that left the note had set aside whatever has the rows of a crossed join. */
    public static boolean rulesOutCrossedJoins(ClusterState state) {
        return holdsIn(state) && noteIn(state.published(), UNCROSSED).isPresent();
    }

    /** Whether every store in the checkpoint that is not set aside is as this process would have computed it. */
    public static boolean holdsIn(ClusterState state) {
        Publication last = state.published();
        return noteIn(last, OWN).isPresent()
                && state.checkpoint().id().generation() <= last.epoch().generation();
    }

    /** Whether a running migration's stores were there when the note was made. An earlier release may have planned later ones. */
    public static boolean knowsOf(Plan plan, ClusterState state) {
        return noteIn(state.published(), OWN)
                .filter(note -> plan.nextFreeNumber() <= note.sinceMillis())
                .isPresent();
    }

    private static Optional<SetAside> noteIn(Publication publication, String reason) {
        return publication.setAside().stream()
                .filter(group -> group.stores().isEmpty() && group.reason().equals(reason))
                .findAny();
    }

    private static String reasonFor(Semantics semantics) {
        Identity hash = Identity.of(semantics.version() + " " + new TreeMap<>(semantics.zones()));
        return "semantics %016x%016x".formatted(hash.high(), hash.low());
    }
}
