package dev.shunt.session;

import dev.shunt.algebra.Field;
import dev.shunt.dataflow.Catalog;
import dev.shunt.session.bind.Binder;
import dev.shunt.session.syntax.Command;
import dev.shunt.session.syntax.CommandParser;
import dev.shunt.session.syntax.Span;
import dev.shunt.sql.BoundStatement;
import dev.shunt.sql.LocatedException;
import dev.shunt.system.SystemCatalog;
import dev.shunt.system.SystemQuery;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import dev.shunt.value.Type;
import dev.shunt.value.Zone;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;

/** One statement, which may be run many times and outlive many versions of the graph. */
public final class Prepared {
    private static final int MOST_SHOWN_CHARACTERS = 1024;

    private final Command command;
    private final Span text;
    /** Present for a query that needs the system tables: what is bound in its place. */
    private final Optional<SystemQuery> systemQuery;

    private List<Type> parameterTypes;
    private Catalog boundAgainst;
    private Zone boundIn;
    private BoundStatement bound;

    /** The columns that the client has been told of, and may rely on from then on. */
    private List<Field> promisedFields;

    private Prepared(Command command, Span text, List<Type> parameterTypes) {
        this.text = text;
        this.command = command;
        this.systemQuery = command instanceof Command.Data && !(command instanceof Command.Modify)
                ? SystemQuery.of(sql().text())
                : Optional.empty();
        this.parameterTypes = parameterTypes;
    }

    /** The statements in a text, in order; never none. Parameters that are UNKNOWN have their types inferred. */
    public static List<Prepared> parse(String script, List<Type> parameterTypes) {
        List<Span> statements = Span.of(script).statements();
        if (statements.isEmpty()) {
            return List.of(new Prepared(new Command.Empty(), Span.of(""), parameterTypes));
        }
        return statements.stream()
                .map(sql -> new Prepared(CommandParser.parse(sql), sql, parameterTypes))
                .toList();
    }

    /** Complete once the session has {@linkplain Session#check checked} the statement. */
    public List<Type> parameterTypes() {
        return command instanceof Command.Administer call && call.request().isEmpty()
                ? List.of(Type.TEXT)
                : parameterTypes;
    }

    /** Whether it can be started without any effect, which is the sure way to learn its columns. */
    public boolean isQuery() {
        return command instanceof Command.Query;
    }

    /** How many characters of text it keeps in memory. */
    public int length() {
        return text.script().length();
    }

    /** For others to see, so without what may be a password. */
    String shown() {
        return switch (command) {
            case Command.ChangeUser change -> change.tag();
            case Command.Administer call -> "CALL shunt." + call.command();
            case Command _ ->
                text.script().substring(text.start(), text.start() + Math.min(text.length(), MOST_SHOWN_CHARACTERS));
        };
    }

    Command command() {
        return command;
    }

    BoundStatement bind(Catalog catalog, Zone zone) {
        if (!catalog.equals(boundAgainst) || !zone.equals(boundIn)) {
            bound = bindBy((sql, schema) -> Binder.bind(sql, schema, zone, parameterTypes), catalog);
            parameterTypes = bound.parameterTypes();
            boundAgainst = catalog;
            boundIn = zone;
        }
        return bound;
    }

    /** Binds it for running with these values. */
    BoundStatement bind(Catalog catalog, Zone zone, List<Object> values) {
        BoundStatement general = bind(catalog, zone);
        if (values.size() < parameterTypes.size()) {
            throw new SqlException(SqlState.UNDEFINED_PARAMETER, "there is no parameter $" + parameterTypes.size());
        }
        promise(general);
        return general.needsValues()
                ? bindBy((sql, schema) -> Binder.bindValues(sql, schema, zone, parameterTypes, values), catalog)
                : general;
    }

    /** The statement's columns, if it gives rows. They must be the same each time that they are asked for. */
    Optional<List<Field>> promise(BoundStatement statement) {
        Optional<List<Field>> fields = switch (statement) {
            case BoundStatement.Query query -> Optional.of(query.fields());
            case BoundStatement.Insert insert -> insert.returning().map(BoundStatement.Returning::fields);
            case BoundStatement.Update update -> update.returning().map(BoundStatement.Returning::fields);
            case BoundStatement.Delete delete -> delete.returning().map(BoundStatement.Returning::fields);
        };
        if (promisedFields != null && !fields.equals(Optional.of(promisedFields))) {
            throw new ResultChangedException();
        }
        promisedFields = fields.orElse(null);
        return fields;
    }

    Span sql() {
        return ((Command.Data) command).sql();
    }

    Optional<SystemQuery> systemQuery() {
        return systemQuery;
    }

    private BoundStatement bindBy(BiFunction<Span, Catalog, BoundStatement> binder, Catalog catalog) {
        Catalog names = systemQuery.isPresent() ? SystemCatalog.beside(catalog) : catalog;
        if (systemQuery
                .filter(rewritten -> !rewritten.sql().equals(sql().text()))
                .isEmpty()) {
            return binder.apply(sql(), names);
        }
        try {
            return systemQuery
                    .get()
                    .withResultTypes(binder.apply(Span.of(systemQuery.get().sql()), names));
        } catch (LocatedException error) {
            // Its place is in a text that the client has never seen.
            throw new SqlException(error.state(), error.getMessage());
        }
    }
}
