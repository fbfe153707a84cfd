package dev.shunt.value.vector;

import dev.shunt.value.LongForm;

/** Columns in which sorted rows can be searched for, and from which those can be copied, without an object for each value. */
public interface SortedColumns extends Columns {
    /** Whether a column is known to have only longs of this form, and no NULL. The next two methods need that. */
    boolean hasLongs(int column, LongForm form);

    long getLong(int column, int row);

    /** Among rows in which the column ascends: the first that has this value or more, or else {@code until}. */
    int ceiling(int column, int from, int until, long value);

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
