package dev.shunt.value.vector;

import dev.shunt.value.LongForm;

/** Columns in which sorted rows can be searched for, and from which those can be copied, without an object for each value. */
public interface SortedColumns extends Columns {
    /** Whether a column is known to have only longs of this form, and no NULL. */
    boolean hasLongs(int column, LongForm form);

    /** The rows from one up to another, in the high and the low half. */
    static long rows(int from, int until) {
        return (long) from << Integer.SIZE | until;
    }

    /** Compares a value with one of a vector, in {@link KeyOrder}. */
    int compare(int column, int row, Vector other, int otherRow);

    /** Adds the values of {@code rows[from]} up to {@code rows[until]}. Null stands for all rows in their order. */
    void copy(int column, int[] rows, int from, int until, VectorBuilder into);

    /** The same for each of some columns, into that column's builder. */
    default void copy(int[] columns, int[] rows, int from, int until, VectorBuilder[] into) {
        for (int index = 0; index < columns.length; index++) {
            copy(columns[index], rows, from, until, into[index]);
        }
    }
}
