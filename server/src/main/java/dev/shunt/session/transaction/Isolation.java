package dev.shunt.session.transaction;

import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.util.Locale;

public enum Isolation {
    /** Behaves as READ COMMITTED, as in PostgreSQL. */
    READ_UNCOMMITTED,
    READ_COMMITTED,
    REPEATABLE_READ,
    /** For reading only: a snapshot is a prefix of the one order of commits, but writes would allow write skew. */
    SERIALIZABLE;

    public static Isolation named(String name) {
        for (Isolation level : values()) {
            if (level.sqlName().equalsIgnoreCase(name)) {
                return level;
            }
        }
        throw new SqlException(SqlState.INVALID_PARAMETER_VALUE, "there is no isolation level \"" + name + '"');
    }

    public String sqlName() {
        return name().toLowerCase(Locale.ROOT).replace('_', ' ');
    }
}
