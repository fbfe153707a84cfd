/**
 * The normal form: what rows and columns are, by their lineage, with no word on names or on how they are stored.
 *
 * <p>{@link dev.shunt.planner.form.Rows} are a filtered product of {@link dev.shunt.planner.form.Atom}s and list no
 * columns. A column is a {@link dev.shunt.planner.form.Term} over them. So adding or changing a column changes the
 * {@link dev.shunt.planner.form.Identity} of neither the rows nor any other column. Equal identities mean equal
 * contents; the converse holds only as far as the rewrites go, and where it fails the cost is work, never an answer.
 */
package dev.shunt.planner.form;
