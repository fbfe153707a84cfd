package dev.shunt.value.vector;

import dev.shunt.value.LongForm;

/** Columns in which sorted rows can be searched for, and from which those can be copied, without an object for each value. */
public interface SortedColumns extends Columns {
    /** Whether a column is known to have only longs of this form, and no NULL. The next method needs that. */
    boolean hasLongs(int column, LongForm form);

    /** Among one or more rows in which the column ascends: the {@link #rows} that have a value, or else the place where they would be. */
    long find(int column, int from, int until, long value);

    /** The rows from one up to another, in the high and the low half. */
    static long rows(int from, int until) {
        return (long) from << Integer.SIZE | until;
    }

    /** Compares a value with one of a vector, in {@link KeyOrder}. */
    int compare(int column, int row, Vector other, int otherRow);

    /** Adds the values of {@code rows[from]} up to {@code rows[until]}. Null stands for all rows in their order. */
    void copy(int column, int[] rows, int from, int until, VectorBuilder into);

    /** Adds one row's value of each of some columns to that column's builder. */
    default void copyRow(int row, int[] columns, VectorBuilder[] into) {
        for (int index = 0; index < columns.length; index++) {
            copy(columns[index], null, row, row + 1, into[index]);
        }
    }
}
