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
 */
public record NormalView(ViewDefinition definition, NormalRelation block, List<Hazard> hazards, List<String> inputs) {
    /** The view fails while {@code failure}, a text as from FAILURE_OF, is not NULL for one of {@code rows}. */
    public record Hazard(Rows rows, Term failure) {
        /** That of the check which watches it. */
        public Identity checkId() {
            return Identity.of("check").and(rows.id()).and(failure.id());
        }
    }

    public String name() {
        return definition.name();
    }
}
