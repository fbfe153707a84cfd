package dev.shunt.sql.bind;

import dev.shunt.algebra.Relation;
import dev.shunt.sql.decorrelate.Relations;

/** A FROM clause, or a part of one. */
public record FromClause(Relation relation, Namespace names) {
    public static final FromClause NONE = new FromClause(Relations.ONE_EMPTY_ROW, Namespace.EMPTY);

    int width() {
        return Relations.width(relation);
    }
}
