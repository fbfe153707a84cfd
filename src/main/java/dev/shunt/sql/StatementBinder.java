package dev.shunt.sql;

import dev.shunt.algebra.Schema;
import dev.shunt.value.Type;
import java.util.List;

/** Binds one SELECT, INSERT, UPDATE or DELETE. Errors are {@link LocatedException}s. */
public final class StatementBinder {
    private StatementBinder() {}

    /** Parameters that are UNKNOWN, or beyond the end of the list, have their types inferred. */
    public static BoundStatement bind(String sql, Schema schema, List<Type> parameterTypes) {
        throw new UnsupportedOperationException();
    }

    /** Binds a statement that {@linkplain BoundStatement#needsValues needs its values}. */
    public static BoundStatement bind(String sql, Schema schema, List<Type> parameterTypes, List<Object> values) {
        throw new UnsupportedOperationException();
    }
}
