package dev.shunt.planner.layout;

import dev.shunt.planner.form.Rows;
import java.util.Optional;

/**
 * An index that has been laid out, and that other readers of the same rows by the same key may share.
 *
 * @param rows its rows, with every lookup of which it could hold a column
 * @param input the join that feeds it, if one does
 */
record IndexDesign(Rows rows, RowDesign store, Optional<JoinDesign> input) {}
