package dev.shunt.session;

import dev.shunt.algebra.Field;
import dev.shunt.dataflow.Catalog;
import dev.shunt.expression.Typing;
import dev.shunt.memory.HeapSizes;
import dev.shunt.query.KeptPlan;
import dev.shunt.session.access.Access;
import dev.shunt.session.bind.Binder;
import dev.shunt.session.syntax.Command;
import dev.shunt.session.syntax.CommandParser;
import dev.shunt.session.syntax.Lexer;
import dev.shunt.session.syntax.Span;
import dev.shunt.sql.BoundStatement;
import dev.shunt.sql.LocatedException;
import dev.shunt.sql.StatementBinder;
import dev.shunt.system.SystemCatalog;
import dev.shunt.system.SystemQuery;
import dev.shunt.value.ArrayValue;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import dev.shunt.value.Type;
import dev.shunt.value.Zone;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.LongConsumer;

/** One statement, which may be run many times and outlive many versions of the graph. */
public final class Prepared {
    private static final int MOST_SHOWN_CHARACTERS = 1024;

    /** For its syntax tree, its bound form and its plan. */
    private static final long BYTES_PER_TOKEN = 200;

    /** Such a write has no syntax tree. A literal and its comma become two or three objects, and so do a row's brackets. */
    private static final long BYTES_PER_TOKEN_OF_LITERALS = 24;
    /** Its plan is not kept. */
    private static final long BYTES_PER_TOKEN_OF_A_WRITE = 100;

    private static final long BYTES_PER_CHARACTER = 8;
    private static final long BYTES_PER_STATEMENT = 512;

    /** A bound statement, and the values of its parameters as that binding reads them. */
    record Execution(BoundStatement statement, List<Object> parameters) {}

    private final Command command;
    private final long parsedBytes;
    private final LongConsumer reserve;
    private final LongConsumer makeRoom;
    private final Span text;
    private final int tokens;
    /** Present for a query that needs the system tables: what is bound in its place, if it cannot be bound itself. */
    private final Optional<SystemQuery> systemQuery;

    private final KeptPlan plan = new KeptPlan();

    /** The types of the parameters as the client has fixed them, and UNKNOWN where it has not. */
    private List<Type> givenTypes;

    /** The same, completed by the last binding. Another catalog may complete them differently. */
    private List<Type> parameterTypes;

    private Catalog boundAgainst;
    private Typing boundIn;
    private SearchPath boundBy;
    private BoundStatement bound;

    /** What the long constants of a bound query take beyond what its text was charged for. */
    private long constantBytes;

    /** Whether that was before the earlier statements of its text had run, which may set another time zone. */
    private boolean boundAhead;

    /** The columns that the client has been told of, and may rely on from then on. */
    private List<Field> promisedFields;

    private Prepared(
            Command command,
            Span text,
            int tokens,
            List<Type> parameterTypes,
            long parsedBytes,
            LongConsumer reserve,
            LongConsumer makeRoom) {
        this.makeRoom = makeRoom;
        this.reserve = reserve;
        this.parsedBytes = parsedBytes;
        this.text = text;
        this.tokens = tokens;
        this.command = command;
        this.systemQuery = command instanceof Command.Data && !(command instanceof Command.Modify)
                ? SystemQuery.of(sql().text())
                : Optional.empty();
        this.givenTypes = parameterTypes;
        this.parameterTypes = parameterTypes;
    }

    /**
     * The statements in a text, in order; never none. Parameters that are UNKNOWN have their types inferred. Before each is
     * parsed, and whenever a query is bound, {@code reserve} is told how many bytes it needs, and may throw.
     * Whenever a write is bound, {@code makeRoom} is told the most that it needs at once, and may also wait.
     */
    public static List<Prepared> parse(
            String script, List<Type> parameterTypes, LongConsumer reserve, LongConsumer makeRoom) {
        var statements = new ArrayList<Prepared>();
        Span.of(script).forEachStatement((sql, tokens) -> {
            long bytes = BYTES_PER_STATEMENT
                    + (isPlainWrite(sql) ? 0 : BYTES_PER_CHARACTER * sql.length() + BYTES_PER_TOKEN * tokens);
            reserve.accept(bytes);
            statements.add(
                    new Prepared(CommandParser.parse(sql), sql, tokens, parameterTypes, bytes, reserve, makeRoom));
        });
        return statements.isEmpty()
                ? List.of(new Prepared(new Command.Empty(), Span.of(""), 0, parameterTypes, 0, reserve, makeRoom))
                : statements;
    }

    /** These wait for their transaction's memory instead, so that ingest is not refused. A reader's are refused before they are parsed. */
    private static boolean isPlainWrite(Span sql) {
        var lexer = new Lexer(sql);
        return lexer.at("insert") || lexer.at("update") || lexer.at("delete");
    }

    /** Whether it writes rows, which only a user who is trusted with that can prepare. */
    public boolean isWrite() {
        return command instanceof Command.Modify;
    }

    /** Whether it calls a procedure, whose one parameter is a text. */
    public boolean isProcedure() {
        return command instanceof Command.Administer;
    }

    /** An estimate of what a connection holds by keeping it. */
    public long keptBytes() {
        if (isWrite()) {
            return parsedBytes + HeapSizes.ofText(text.script());
        }
        int columns =
                bound instanceof BoundStatement.Query query ? query.fields().size() : 0;
        return parsedBytes + (long) Character.BYTES * length() + constantBytes + BYTES_PER_TOKEN * columns;
    }

    /** What a write holds beyond that, until {@link #forgetBinding}. */
    public long bindingBytes() {
        return bound == null ? 0 : new StatementSize(bound).bytes();
    }

    /** What it will take to bind, at the least. */
    long bytesToBind() {
        return Math.max(BYTES_PER_CHARACTER * text.length(), BYTES_PER_TOKEN_OF_LITERALS * tokens);
    }

    /** The same for its whole text, if the other statements are like it. */
    long bytesToBindItsText() {
        return bytesToBind() * length() / text.length();
    }

    /** Between two runs of a write. The next binds it again. */
    public void forgetBinding() {
        bound = null;
        boundAgainst = null;
    }

    /** Complete once the session has {@linkplain Session#check checked} the statement. */
    public List<Type> parameterTypes() {
        if (command instanceof Command.Subscribe subscribe && subscribe.afterParameter()) {
            return List.of(Type.TEXT);
        }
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

    KeptPlan plan() {
        return plan;
    }

    Command command() {
        return command;
    }

    /** Throws if it is a syntax error both as it is written and in the catalogs' dialect. */
    void checkSyntax() {
        makeRoomToParse();
        Optional<LocatedException> error = StatementBinder.syntaxError(sql().text());
        if (error.isPresent()
                && systemQuery
                        .map(query -> StatementBinder.syntaxError(query.sql()).isPresent())
                        .orElse(true)) {
            throw sql().relocate(error.get());
        }
    }

    /** The binding may be an earlier one. The authorization never is, and no bound statement leaves this class without it. */
    BoundStatement bind(Catalog catalog, Settings settings, Access access) {
        return access.discreetly(catalog, names -> access.authorize(bind(names, settings), names));
    }

    private BoundStatement bind(Catalog catalog, Settings settings) {
        SearchPath path = settings.searchPath();
        Typing typing = typingIn(settings.timeZone(), path);
        if (!catalog.equals(boundAgainst) || !typing.equals(boundIn) || !path.equals(boundBy)) {
            boundAgainst = null;
            keep(
                    bindBy(
                            (sql, schema, types) ->
                                    Binder.bind(sql, path.over(schema), typing, types, this::makeRoomToParse),
                            givenTypes,
                            catalog),
                    catalog,
                    typing,
                    path);
        }
        boundAhead = false;
        return bound;
    }

    /**
     * Whether it is one of the writes that ingest consists of, and so has no syntax error.
     *
     * @param keeps whether there is room to keep the result until the statement's turn, which then need not bind it again
     */
    boolean bindAsLiteralWrite(Catalog catalog, Settings settings, boolean keeps) {
        var typing = new Typing(settings.timeZone());
        SearchPath path = settings.searchPath();
        Optional<BoundStatement> write = Binder.bindLiteralWrite(sql(), path.over(catalog), typing);
        if (keeps && write.isPresent() && write.get().parameterTypes().isEmpty()) {
            keep(write.get(), catalog, typing, path);
            boundAhead = true;
        }
        return write.isPresent();
    }

    private void makeRoomToParse() {
        makeRoomFor(tokens);
    }

    private void makeRoomFor(long tokenCount) {
        if (isWrite()) {
            makeRoom.accept(BYTES_PER_TOKEN_OF_A_WRITE * tokenCount);
        }
    }

    private void keep(BoundStatement statement, Catalog catalog, Typing typing, SearchPath path) {
        if (isWrite()) {
            makeRoom.accept(new StatementSize(statement).longConstantBytes());
        } else {
            constantBytes =
                    Math.max(0, new StatementSize(statement).longConstantBytes() - BYTES_PER_CHARACTER * text.length());
            reserve.accept(constantBytes);
        }
        bound = statement;
        parameterTypes = statement.parameterTypes();
        boundAgainst = catalog;
        boundIn = typing;
        boundBy = path;
    }

    /** As in PostgreSQL, literals keep their first reading until the search path changes. A COPY is read afresh each time. */
    private Typing typingIn(Zone zone, SearchPath path) {
        boolean keepsLiterals = !boundAhead && path.equals(boundBy) && !(command instanceof Command.CopyTo);
        return new Typing(zone, keepsLiterals ? boundIn.literalZone() : zone);
    }

    /** Binds it, and reads the arguments as that binding needs them. It promises nothing, so another catalog can be tried next. */
    Execution read(Catalog catalog, Settings settings, Access access, Arguments arguments) {
        give(arguments.types());
        BoundStatement general = bind(catalog, settings, access);
        if (arguments.types().size() < parameterTypes.size()) {
            throw new SqlException(SqlState.UNDEFINED_PARAMETER, "there is no parameter $" + parameterTypes.size());
        }
        return new Execution(general, arguments.valuesFor(parameterTypes));
    }

    /** The binding stands if each type is either as it was given before, or is what was inferred anyway. */
    private void give(List<Type> types) {
        for (int i = 0; i < types.size(); i++) {
            Type before = i < givenTypes.size() ? givenTypes.get(i) : Type.UNKNOWN;
            if (!types.get(i).equals(before) && !types.get(i).equals(parameterTypes.get(i))) {
                boundAgainst = null;
            }
        }
        givenTypes = types;
    }

    /** Binds it for running with these arguments. */
    Execution bind(Catalog catalog, Settings settings, Access access, Arguments arguments) {
        Execution general = read(catalog, settings, access, arguments);
        // A write may be bound again, against a newer version, before the client hears of its columns.
        if (!isWrite() || promisedFields != null) {
            promise(general.statement);
        }
        if (!general.statement.needsValues()) {
            return general;
        }
        // The binder turns = ANY($1) into a list, as if each element and its comma had been written.
        makeRoomFor(tokens
                + 2
                        * general.parameters.stream()
                                .mapToLong(value -> value instanceof ArrayValue array ? array.size() : 0)
                                .sum());
        BoundStatement withValues = bindBy(
                (sql, schema, types) ->
                        Binder.bindValues(sql, boundBy.over(schema), boundIn, types, general.parameters),
                parameterTypes,
                boundAgainst);
        return new Execution(access.authorize(withValues, catalog), general.parameters);
    }

    /** The statement's columns, if it gives rows. They must be the same each time that they are asked for. */
    Optional<List<Field>> promise(BoundStatement statement) {
        Optional<List<Field>> fields = switch (statement) {
            case BoundStatement.Query query -> Optional.of(query.fields());
            case BoundStatement.Insert insert -> insert.returning().map(BoundStatement.Returning::fields);
            case BoundStatement.Update update -> update.returning().map(BoundStatement.Returning::fields);
            case BoundStatement.Delete delete -> delete.returning().map(BoundStatement.Returning::fields);
        };
        return promise(fields);
    }

    Optional<List<Field>> promise(Optional<List<Field>> fields) {
        if (promisedFields != null && !fields.equals(Optional.of(promisedFields))) {
            throw new ResultChangedException();
        }
        promisedFields = fields.orElse(null);
        return fields;
    }

    /** The client is about to get the result of a write, as it was last bound. */
    void promiseLastBound() {
        promise(bound);
    }

    Span sql() {
        return ((Command.Data) command).sql();
    }

    Optional<SystemQuery> systemQuery() {
        return systemQuery;
    }

    private interface TextBinder {
        BoundStatement apply(Span sql, Catalog schema, List<Type> parameterTypes);
    }

    private BoundStatement bindBy(TextBinder binder, List<Type> types, Catalog catalog) {
        if (systemQuery.isEmpty()) {
            return binder.apply(sql(), catalog, types);
        }
        Catalog names = SystemCatalog.beside(catalog);
        try {
            // The catalogs' dialect only gives a meaning to what has none as it is written.
            return binder.apply(sql(), names, types);
        } catch (LocatedException error) {
            if (systemQuery.get().sql().equals(sql().text())) {
                throw error;
            }
        }
        try {
            SystemQuery query = systemQuery.get();
            return query.withResultTypes(binder.apply(Span.of(query.sql()), names, query.parameterTypes(types)));
        } catch (LocatedException error) {
            // Its place is in a text that the client has never seen.
            throw new SqlException(error.state(), error.getMessage());
        }
    }
}
