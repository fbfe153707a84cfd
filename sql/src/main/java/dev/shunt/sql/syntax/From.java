package dev.shunt.sql.syntax;

import dev.shunt.algebra.Schema;
import java.util.List;
import java.util.Optional;

/** One item of a FROM clause. */
public sealed interface From {
    /** A {@code qualified} name cannot mean a WITH query. Any schema but "public" is part of the name, before a dot. */
    record Table(Name name, Name lastPart, boolean qualified, Optional<Alias> alias) implements From {
        /** With the name that the search path gives it. */
        public Table in(Schema schema) {
            return qualified
                    ? this
                    : new Table(new Name(name.offset(), schema.resolve(name.text())), lastPart, true, alias);
        }
    }

    /** A function, which sees the items to its left. {@code numbered} is WITH ORDINALITY. {@code types} are those of the alias's columns, if it gives any. */
    record Invoked(Expr.Invocation call, boolean numbered, Optional<Alias> alias, List<TypeName> types)
            implements From {}

    record Derived(Query query, boolean lateral, Alias alias) implements From {}

    record Join(int offset, Side preserved, From left, From right, Match match) implements From {}

    record AliasedJoin(From join, Alias alias) implements From {}

    record Alias(Name name, List<Name> columns) {}

    /** The side whose rows a join keeps even without a match. */
    enum Side {
        NEITHER,
        LEFT,
        RIGHT,
        BOTH
    }

    sealed interface Match {}

    record On(Expr condition) implements Match {}

    /** A cross join uses no columns. */
    record Using(List<Name> columns) implements Match {}

    record Natural() implements Match {}
}
