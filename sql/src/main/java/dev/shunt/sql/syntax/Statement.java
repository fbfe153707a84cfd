package dev.shunt.sql.syntax;

import java.util.List;
import java.util.Optional;

/** What a client may send. */
public sealed interface Statement permits Query, Statement.Insert, Statement.Update, Statement.Delete {
    /** Without {@code source}, this is DEFAULT VALUES. */
    record Insert(
            List<Query.CommonTable> with,
            From.Table target,
            List<Name> columns,
            Optional<Query> source,
            Optional<OnConflict> onConflict,
            List<Query.Item> returning)
            implements Statement {}

    record Update(
            List<Query.CommonTable> with,
            From.Table target,
            List<Assignment> assignments,
            List<From> from,
            Optional<Expr> where,
            List<Query.Item> returning)
            implements Statement {}

    record Delete(
            List<Query.CommonTable> with,
            From.Table target,
            List<From> using,
            Optional<Expr> where,
            List<Query.Item> returning)
            implements Statement {}

    /** Without assignments, this is DO NOTHING. */
    record OnConflict(int offset, List<Name> key, List<Assignment> assignments, Optional<Expr> where) {}

    record Assignment(Name column, Expr value) {}
}
