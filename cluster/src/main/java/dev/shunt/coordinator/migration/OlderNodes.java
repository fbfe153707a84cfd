package dev.shunt.coordinator.migration;

import dev.shunt.admin.DeclarationEdit;
import dev.shunt.algebra.Renaming;
import dev.shunt.algebra.SourceFile;
import dev.shunt.coordinator.term.LeaderTerm;
import dev.shunt.expression.UsedFunctions;
import dev.shunt.ledger.Step;
import dev.shunt.planner.GraphVersion;
import dev.shunt.sql.GraphReader;
import dev.shunt.sql.parse.RenamingComments;
import dev.shunt.topology.Format;
import java.util.List;
import java.util.Optional;

/**
 * What the older nodes of an upgrade would misread in a change, though its records have no part that is too new for them. Safe from any
 * thread.
 */
record OlderNodes(LeaderTerm term) {
    /** Below it, a voter of 0.5 drops the source offsets of a swap that edits no declaration, and its ledger then differs. */
    private static final int LEVEL_OF_OFFSETS_WITHOUT_EDITS = 6;

    private static final int LEVEL_WITHOUT_PROSE = 6;

    static final String CANNOT_TELL_A_SOURCE =
            "this change of a source's table needs feature level %d. Start all nodes with the new release, and end any hold with shunt upgrade --finish"
                    .formatted(LEVEL_OF_OFFSETS_WITHOUT_EDITS);

    /** Why the change must wait for the end of the upgrade, if it must. */
    Optional<String> objectionTo(PlannedChange planned, GraphVersion live) {
        if (term.shape().featureLevel() >= Format.featureLevel()) {
            return Optional.empty();
        }
        GraphVersion next = planned.plan().next();
        if (dropOffsetsWithout(planned.declarations()) && term.sources().mustBeToldOf(live.catalog(), next.catalog())) {
            return Optional.of("Nothing was changed, as %s.".formatted(CANNOT_TELL_A_SOURCE));
        }
        return planned.edits().isEmpty()
                ? Optional.empty()
                : objectionToText(live.sources(), next.sources()).or(() -> objectionToProse(live, next));
    }

    /** The last guard, as a source may have been declared since the admission. */
    boolean wouldMisapply(Step.Swap swap, List<DeclarationEdit> edits) {
        return swap.sources().isPresent() && dropOffsetsWithout(edits);
    }

    private boolean dropOffsetsWithout(List<DeclarationEdit> edits) {
        return edits.isEmpty() && term.shape().featureLevel() < LEVEL_OF_OFFSETS_WITHOUT_EDITS;
    }

    /** For 0.6 a comment such as "split from the old system" is a syntax error, which no apply of its own could take out again. */
    private Optional<String> objectionToProse(GraphVersion live, GraphVersion next) {
        if (term.shape().featureLevel() != LEVEL_WITHOUT_PROSE) {
            return Optional.empty();
        }
        List<Renaming> old = RenamingComments.movesIn(live.sources());
        return RenamingComments.movesIn(next.sources()).stream()
                .filter(move -> !old.contains(move) && !live.catalog().tables().containsKey(move.formerName()))
                .findFirst()
                .map(move ->
                        "\"%s\" at %s names no live table, which 0.6 may not read. Nothing was changed. Reword the comment, or first run shunt upgrade --finish."
                                .formatted(move.kind().words(), move.table()));
    }

    /** They read the text again, as for {@code verify}. The reader binds only what differs from the last that it read. */
    private Optional<String> objectionToText(List<SourceFile> live, List<SourceFile> next) {
        var reader = new GraphReader();
        var _ = reader.mistakesIn(live);
        return term.tooNew(UsedFunctions.during(() -> reader.read(next)));
    }
}
