package dev.shunt.pgwire;

import dev.shunt.algebra.Field;
import dev.shunt.pgwire.format.Formats;
import dev.shunt.pgwire.format.WireType;
import dev.shunt.pgwire.message.Backend;
import dev.shunt.pgwire.message.FrontendMessage;
import dev.shunt.security.Role;
import dev.shunt.session.Arguments;
import dev.shunt.session.Prepared;
import dev.shunt.session.Result;
import dev.shunt.session.Session;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Parse, Bind, Describe, Execute and Close. */
final class ExtendedProtocol {
    private static final int MAX_PORTALS = 100;

    /** The worst is an array of small elements. */
    private static final long HEAP_PER_BOUND_BYTE = 16;

    /** The message, and its texts. The parts of a large array are counted as they are read. */
    private static final long HEAP_PER_WRITTEN_BYTE = 3;

    /** A graph is one text: the message, the text, and the files in it. A restore cannot send it in parts. */
    private static final long HEAP_PER_BYTE_OF_A_GRAPH = 4;

    private final Session session;
    private final Backend backend;
    private final Replies replies;
    private final Map<String, Portal> portals = new HashMap<>();
    private final PreparedStatements statements;
    private final StatementMemory memory;

    ExtendedProtocol(
            Session session, PreparedStatements statements, StatementMemory memory, Backend backend, Replies replies) {
        this.memory = memory;
        this.statements = statements;
        this.session = session;
        this.backend = backend;
        this.replies = replies;
    }

    void parse(FrontendMessage message) {
        String name = message.readString();
        String sql = message.readString();
        List<WireType> declared = counted(message, () -> WireType.withOid(message.readInt()));
        if (name.isEmpty()) {
            statements.removeIfPresent(name);
        } else {
            // It would outlast the failure of an earlier DELETE, after which the client takes it to have been skipped.
            session.countDeletions();
        }
        List<Prepared> parsed = Prepared.parse(
                sql, declared.stream().map(WireType::type).toList(), memory::reserve, session::makeRoomToBind);
        if (parsed.size() > 1) {
            throw new SqlException(SqlState.SYNTAX_ERROR, "cannot insert multiple commands into a prepared statement");
        }
        Prepared statement = parsed.getFirst();
        session.check(statement);
        statements.add(name, statement, new StatementParameters(session, statement, declared));
        try {
            makeRoomToWrite(statement, 0);
        } catch (SqlException refusal) {
            statements.removeIfPresent(name);
            throw refusal;
        }
        backend.begin('1').end();
    }

    void bind(FrontendMessage message) {
        String name = message.readString();
        PreparedStatements.Entry entry = statements.get(message.readString());
        long parameterBytes = heapPerBoundByte(entry.statement()) * message.length();
        boolean isWrite = entry.statement().isWrite();
        if (isWrite) {
            makeRoomToWrite(entry.statement(), parameterBytes);
        } else {
            memory.reserve(parameterBytes);
        }
        Arguments arguments = entry.parameters().read(message, formats(message));
        Formats resultFormats = formats(message);
        if (name.isEmpty()) {
            closePortal(name);
        } else if (portals.containsKey(name)) {
            throw new SqlException(SqlState.DUPLICATE_PORTAL, "portal \"" + name + "\" already exists");
        } else if (portals.size() >= MAX_PORTALS) {
            throw new SqlException(SqlState.LIMIT_EXCEEDED, "a transaction may keep " + MAX_PORTALS + " portals open");
        }
        session.cursors().requireUnused(name);
        portals.put(
                name,
                Portal.bind(
                        session,
                        name,
                        entry.statement(),
                        arguments,
                        resultFormats,
                        parameterBytes,
                        () -> memory.writes().release(portals.remove(name))));
        if (isWrite && !name.isEmpty()) {
            keepOrClose(
                    portals.get(name),
                    parameterBytes + entry.bytes() + entry.statement().bindingBytes());
        }
        backend.begin('2').end();
    }

    /** The client may fall silent before its Sync, so the transaction covers what no cache had room for. */
    private void makeRoomToWrite(Prepared statement, long parameterBytes) {
        if (statement.isWrite()) {
            session.makeRoomToWrite(statement, parameterBytes + statements.uncachedBytes());
        }
    }

    /** A portal keeps its statement alive, also once that has been closed. */
    private void keepOrClose(Portal write, long bytes) {
        try {
            memory.writes().keep(write, bytes);
        } catch (SqlException refusal) {
            write.close();
            throw refusal;
        }
    }

    void describe(FrontendMessage message) {
        if (namesPortal(message)) {
            String name = message.readString();
            if (isDeclared(name)) {
                describeRows(session.cursors().fieldsOf(name), Formats.TEXT);
            } else {
                describeRows(portal(name).describe(), portal(name).formats());
            }
            return;
        }
        PreparedStatements.Entry entry = statements.get(message.readString());
        List<WireType> types = entry.parameters().describe();
        Optional<List<Field>> fields = session.describe(entry.statement());
        backend.begin('t').int16(types.size());
        types.forEach(type -> backend.int32(type.oid()));
        backend.end();
        describeRows(fields, Formats.TEXT);
    }

    void execute(FrontendMessage message, boolean endsBatch) {
        String name = message.readString();
        int rowLimit = message.readInt();
        if (!(isDeclared(name) ? executeCursor(name, rowLimit) : portal(name).execute(rowLimit, endsBatch, replies))) {
            backend.begin('s').end();
        }
    }

    /** As {@link Portal#execute}. It is admitted as a FETCH would be. */
    private boolean executeCursor(String name, int rowLimit) {
        session.resume(
                Prepared.parse(
                                "FETCH \"" + name.replace("\"", "\"\"") + '"',
                                List.of(),
                                memory::reserve,
                                session::makeRoomToBind)
                        .getFirst(),
                true);
        Result.Rows rows = session.cursors().rowsOf(name);
        long limit = rowLimit > 0 ? rowLimit : Long.MAX_VALUE;
        long count = session.cursors()
                .move(
                        name,
                        () -> replies.dataRows(
                                rows, Formats.TEXT, session.settings().timeZone(), limit));
        if (count < limit) {
            replies.completion(rows.tag().apply(count)).run();
        }
        return count < limit;
    }

    private boolean isDeclared(String name) {
        return !portals.containsKey(name) && session.cursors().fieldsOf(name).isPresent();
    }

    void close(FrontendMessage message) {
        session.countDeletions();
        if (namesPortal(message)) {
            closePortal(message.readString());
        } else {
            statements.removeIfPresent(message.readString());
        }
        backend.begin('3').end();
    }

    /** A simple query takes the place of the unnamed statement and portal. */
    void closeUnnamed() {
        statements.removeIfPresent("");
        closePortal("");
    }

    long keptBytes() {
        long bytes = statements.keptBytes();
        for (Portal portal : portals.values()) {
            bytes += portal.keptBytes();
        }
        return bytes;
    }

    private long heapPerBoundByte(Prepared statement) {
        if (statement.isWrite()) {
            return HEAP_PER_WRITTEN_BYTE;
        }
        boolean mayMigrate = statement.isProcedure()
                && session.login()
                        .role()
                        .filter(role -> role.includes(Role.MIGRATE))
                        .isPresent();
        return mayMigrate ? HEAP_PER_BYTE_OF_A_GRAPH : HEAP_PER_BOUND_BYTE;
    }

    private void describeRows(Optional<List<Field>> fields, Formats formats) {
        fields.ifPresentOrElse(
                columns -> replies.rowDescription(columns, formats),
                () -> backend.begin('n').end());
    }

    private Portal portal(String name) {
        Portal portal = portals.get(name);
        if (portal == null) {
            throw new SqlException(SqlState.UNDEFINED_PORTAL, "portal \"" + name + "\" does not exist");
        }
        return portal;
    }

    private void closePortal(String name) {
        if (isDeclared(name)) {
            session.cursors().close(name);
        } else {
            Optional.ofNullable(portals.get(name)).ifPresent(Portal::close);
        }
    }

    private static boolean namesPortal(FrontendMessage message) {
        char kind = message.readLetter();
        if (kind != 'P' && kind != 'S') {
            throw new SqlException(SqlState.PROTOCOL_VIOLATION, "expected a statement or a portal to be named");
        }
        return kind == 'P';
    }

    private static Formats formats(FrontendMessage message) {
        return new Formats(counted(message, () -> message.readCount() != 0));
    }

    private static <T> List<T> counted(FrontendMessage message, Supplier<T> item) {
        return Stream.generate(item).limit(message.readCount()).toList();
    }
}
