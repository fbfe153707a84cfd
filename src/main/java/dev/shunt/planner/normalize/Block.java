package dev.shunt.planner.normalize;

import dev.shunt.planner.form.Canonical;
import dev.shunt.planner.form.Logic;
import dev.shunt.planner.form.Rows;
import dev.shunt.planner.form.Term;
import java.util.ArrayList;
import java.util.List;

/** A relation in normal form. */
public record Block(Rows rows, List<Term> columns) {
    Block where(Term condition) {
        List<Term> added = Logic.conjuncts(condition);
        if (added.isEmpty()) {
            return this;
        }
        var conjuncts = new ArrayList<>(rows.conjuncts());
        conjuncts.addAll(added);
        var canonical = new Canonical(rows.instances(), conjuncts);
        return new Block(canonical.rows(), canonical.restate(columns));
    }

    Block with(List<Term> others) {
        return new Block(rows, others);
    }

    /** Without the lookups that no column uses. */
    Block trimmed() {
        return new Block(rows.supplying(columns), columns);
    }
}
