package dev.shunt.algebra;

/** A right join is a left join with its sides exchanged; a cross join is an inner join on TRUE. */
public enum JoinKind {
    INNER,
    LEFT,
    FULL,
    /** The left rows that have a match. */
    SEMI,
    /** The left rows that have none. */
    ANTI;

    public boolean keepsRightColumns() {
        return this != SEMI && this != ANTI;
    }
}
