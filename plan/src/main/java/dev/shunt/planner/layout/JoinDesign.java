package dev.shunt.planner.layout;

import dev.shunt.planner.form.Rows;
import dev.shunt.planner.form.Term;
import java.util.List;
import java.util.Optional;

/**
 * A join that has been laid out, and that other readers of the same rows may share.
 *
 * @param indexes for each side, its index, unless it is read as it is stored
 */
record JoinDesign(Rows rows, Split split, List<Optional<IndexDesign>> indexes, List<Tap> taps) {
    /** Taps for the part of these rows that passes more conditions, and may have fewer lookups. */
    List<Tap> tapsFor(Rows narrower) {
        List<Term> filter = narrower.conditionsBeyond(rows);
        return taps.stream().map(tap -> tap.where(filter)).toList();
    }
}
