package dev.shunt.planner.normalize;

import dev.shunt.algebra.ViewDefinition;
import dev.shunt.planner.form.Identity;
import dev.shunt.planner.form.Rows;
import dev.shunt.planner.form.Term;
import java.util.List;

/**
 * A view in normal form.
 *
 * @param hazards what its own SQL evaluates that can fail
 * @param inputs the tables and views that it names
 * @param textId and the other two identities are compared several times in each plan, for every view
 */
public record NormalView(
        ViewDefinition definition,
        NormalRelation block,
        List<Hazard> hazards,
        List<String> inputs,
        Identity textId,
        Identity rowsId,
        Identity columnsId) {
    NormalView(ViewDefinition definition, NormalRelation block, List<Hazard> hazards, List<String> inputs) {
        this(
                definition,
                block,
                hazards,
                inputs,
                textIdOf(definition),
                IdleRankings.beneath(block.rows()).id(),
                Identity.of("columns").andInOrder(block.columns()));
    }

    public static Identity textIdOf(ViewDefinition view) {
        return Identity.of(view.sql());
    }

    /** The view fails while {@code failure}, a text as from FAILURE_OF, is not NULL for one of {@code rows}. */
    public record Hazard(Rows rows, Term failure) {
        public boolean isCarried() {
            return CarriedErrors.isIn(failure);
        }

        /** That of the check which watches it. */
        public Identity checkId() {
            return Identity.of("check").and(rows.id()).and(failure.id());
        }
    }

    public String name() {
        return definition.name();
    }
}
