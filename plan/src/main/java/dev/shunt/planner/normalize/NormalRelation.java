package dev.shunt.planner.normalize;

import dev.shunt.planner.form.Canonical;
import dev.shunt.planner.form.Rows;
import dev.shunt.planner.form.Term;
import dev.shunt.planner.form.TermLogic;
import java.util.ArrayList;
import java.util.List;

/** A relation in normal form. */
public record NormalRelation(Rows rows, List<Term> columns) {
    NormalRelation where(Term condition) {
        List<Term> added = TermLogic.conjuncts(condition);
        if (added.isEmpty()) {
            return this;
        }
        var conjuncts = new ArrayList<>(rows.conjuncts());
        conjuncts.addAll(added);
        var canonical = new Canonical(rows.instances(), conjuncts);
        return new NormalRelation(canonical.rows(), canonical.restate(columns));
    }

    NormalRelation with(List<Term> others) {
        return new NormalRelation(rows, others);
    }

    /** Without the lookups that no column uses. */
    NormalRelation trimmed() {
        return new NormalRelation(rows.supplying(columns), columns);
    }
}
