package dev.shunt.sql.bind;

import dev.shunt.sql.syntax.SourceError;
import dev.shunt.value.SqlState;

/** A place for an expression, and what may stand there. */
public enum Clause {
    SELECT("the select list", Allows.WINDOWS),
    ORDER_BY("ORDER BY", Allows.WINDOWS),
    HAVING("HAVING", Allows.AGGREGATES),
    WINDOW("a window function", Allows.AGGREGATES),
    WHERE("WHERE", Allows.SUBQUERIES),
    JOIN("JOIN/ON", Allows.SUBQUERIES),
    FROM("a function in FROM", Allows.SUBQUERIES),
    GROUP_BY("GROUP BY", Allows.SUBQUERIES),
    AGGREGATE("an aggregate's arguments", Allows.SUBQUERIES),
    VALUES("VALUES", Allows.SUBQUERIES),
    UPDATE("UPDATE", Allows.SUBQUERIES),
    LIMIT("LIMIT or OFFSET", Allows.SCALARS),
    DEFAULT("DEFAULT", Allows.SCALARS),
    ON_CONFLICT("ON CONFLICT", Allows.SCALARS),
    RETURNING("RETURNING", Allows.SCALARS);

    /** Each includes those before it. */
    private enum Allows {
        SCALARS,
        SUBQUERIES,
        AGGREGATES,
        WINDOWS
    }

    private final String description;
    private final Allows allows;

    Clause(String description, Allows allows) {
        this.description = description;
        this.allows = allows;
    }

    String description() {
        return description;
    }

    void check(Deferred value, int offset) {
        if (value instanceof Deferred.Nested && allows == Allows.SCALARS) {
            throw SourceError.unsupported(offset, "a subquery in " + description);
        }
        if (value instanceof Deferred.Numbered && allows != Allows.WINDOWS && this != GROUP_BY) {
            throw SourceError.unsupported(offset, "a set-returning function in " + description);
        }
        if ((value instanceof Deferred.Aggregate || value instanceof Deferred.MissingKeys)
                && allows.compareTo(Allows.AGGREGATES) < 0) {
            throw new SourceError(
                    offset, SqlState.GROUPING_ERROR, "aggregate functions are not allowed in " + description);
        }
        if (value instanceof Deferred.Windowed && allows != Allows.WINDOWS) {
            throw new SourceError(
                    offset, SqlState.WINDOWING_ERROR, "window functions are not allowed in " + description);
        }
    }
}
