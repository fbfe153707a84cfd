package dev.shunt.planner.normalize;

import dev.shunt.planner.form.Term;
import dev.shunt.value.Lists;
import java.util.Collections;
import java.util.List;

/**
 * A relation within a view, with what it has not yet had to evaluate. PostgreSQL merges subqueries into the query
 * around them, so a column fails only for the rows that reach its use, and a conjunct is guarded by those written
 * elsewhere.
 *
 * @param carried the rows, with the columns and then the conjuncts that can fail, which are not yet applied
 * @param risky for each column, whether this view's part of it can fail
 */
record Draft(NormalRelation carried, List<Boolean> risky) {
    static Draft safe(NormalRelation block) {
        return new Draft(block, Collections.nCopies(block.columns().size(), false));
    }

    static Draft of(NormalRelation block, List<Boolean> risky, List<Term> pending) {
        return new Draft(block.with(Lists.concatenate(block.columns(), pending)), risky);
    }

    NormalRelation block() {
        return carried.with(columns());
    }

    List<Term> columns() {
        return carried.columns().subList(0, risky.size());
    }

    List<Term> pending() {
        return carried.columns().subList(risky.size(), carried.columns().size());
    }
}
