package dev.shunt.sql.bind;

import dev.shunt.algebra.Relation;
import dev.shunt.sql.decorrelate.Relations;
import java.util.Optional;

/** A FROM clause, or a part of one. */
public record FromClause(Relation relation, Namespace names, Optional<OrderedRows> ordered) {
    public static final FromClause NONE = new FromClause(Relations.ONE_EMPTY_ROW, Namespace.EMPTY);

    public FromClause(Relation relation, Namespace names) {
        this(relation, names, Optional.empty());
    }

    int width() {
        return Relations.width(relation);
    }
}
