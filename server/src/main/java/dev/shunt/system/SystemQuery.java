package dev.shunt.system;

import dev.shunt.algebra.Field;
import dev.shunt.query.operator.Cursors;
import dev.shunt.sql.BoundStatement;
import dev.shunt.system.dialect.CatalogDialect;
import dev.shunt.value.RowCursor;
import dev.shunt.value.Type;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A query of the system's tables or functions, with the catalogs' dialect rewritten.
 *
 * @param actions by the column whose values are their arguments. They are done as rows leave the query, and not inside it,
 *     where an expression may be evaluated early, twice or for rows that a filter then drops
 * @param droppedParameters the types of those that the rewriting has taken out of the text, by their index
 */
public record SystemQuery(String sql, Map<Integer, Action> actions, Map<Integer, Type> droppedParameters) {
    /** The functions that do something. Each can only be a whole column of the outermost SELECT. */
    public enum Action {
        /** Its argument is a letter for whether it is local, the name and, unless that is to be reset, "=" and the value. */
        SET_CONFIG,
        PG_CANCEL_BACKEND
    }

    /** Empty if the query names nothing of the system's. */
    public static Optional<SystemQuery> of(String query) {
        return CatalogDialect.rewrite(query)
                .map(rewritten -> new SystemQuery(
                        rewritten.sql(),
                        rewritten.actions().entrySet().stream()
                                .collect(Collectors.toMap(
                                        Map.Entry::getKey,
                                        call -> Action.valueOf(call.getValue().toUpperCase(Locale.ROOT)))),
                        rewritten.droppedParameters()));
    }

    /** The types to bind {@link #sql} with, so that it takes all the parameters of the client's text. */
    public List<Type> parameterTypes(List<Type> declared) {
        var types = new ArrayList<>(declared);
        droppedParameters.forEach((index, type) -> {
            while (types.size() <= index) {
                types.add(Type.UNKNOWN);
            }
            if (types.get(index).equals(Type.UNKNOWN)) {
                types.set(index, type);
            }
        });
        return types;
    }

    public BoundStatement withResultTypes(BoundStatement bound) {
        if (!(bound instanceof BoundStatement.Query query)) {
            return bound;
        }
        var fields = new ArrayList<>(query.fields());
        actions.forEach((column, action) -> fields.set(
                column, new Field(fields.get(column).name(), action == Action.SET_CONFIG ? Type.TEXT : Type.BOOLEAN)));
        return new BoundStatement.Query(query.rows(), List.copyOf(fields), query.parameterTypes(), query.needsValues());
    }

    /** Does the actions of each row as it is pulled, and puts their results in its columns. */
    public RowCursor perform(RowCursor rows, SessionState session) {
        return Cursors.of(() -> perform(rows.next(), session), List.of(rows));
    }

    private Object[] perform(Object[] arguments, SessionState session) {
        if (arguments == null) {
            return null;
        }
        Object[] row = arguments.clone();
        actions.forEach((column, action) -> row[column] = arguments[column] == null
                ? null
                : switch (action) {
                    case SET_CONFIG -> set((String) arguments[column], session);
                    case PG_CANCEL_BACKEND -> session.cancel((Long) arguments[column]);
                });
        return row;
    }

    private static String set(String argument, SessionState session) {
        String[] nameAndValue = argument.substring(1).split("=", 2);
        session.set(nameAndValue[0], Stream.of(nameAndValue).skip(1).findFirst(), argument.startsWith("t"));
        return session.settings().stream()
                .filter(setting -> setting.name().equalsIgnoreCase(nameAndValue[0]))
                .findFirst()
                .orElseThrow()
                .value();
    }
}
