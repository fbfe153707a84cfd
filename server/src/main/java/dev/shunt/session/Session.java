package dev.shunt.session;

import dev.shunt.admin.FileBackup;
import dev.shunt.admin.InspectionApi;
import dev.shunt.admin.Json;
import dev.shunt.admin.Requests;
import dev.shunt.admin.UserApi;
import dev.shunt.algebra.Field;
import dev.shunt.query.operator.MemoryAllowance;
import dev.shunt.security.Login;
import dev.shunt.security.Requester;
import dev.shunt.security.Role;
import dev.shunt.security.UserChange;
import dev.shunt.session.access.Access;
import dev.shunt.session.syntax.Command;
import dev.shunt.session.transaction.Cancellation;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import dev.shunt.value.Type;
import dev.shunt.value.ValueText;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * One connection's state, and the running of its statements. Only {@link #cancel}, {@link #isCancelled}, {@link #login} and {@link #activity} may come from another thread.
 *
 * <p>Statements come in batches. Those outside BEGIN and COMMIT form one transaction, which {@link #endBatch} commits.
 * After any error the caller must call {@link #countDeletions}, and then {@link #fail}.
 */
public final class Session implements AutoCloseable {
    public enum Status {
        IDLE,
        IN_TRANSACTION,
        FAILED
    }

    private static final List<Field> REPLY_FIELDS = textFields(Stream.of("reply"));
    private static final List<Field> PLAN_FIELDS = textFields(Stream.of("QUERY PLAN"));
    private static final List<Field> TABLE_FIELDS = textFields(Stream.of("name", "kind", "columns"));
    private static final List<Field> USER_FIELDS = textFields(Stream.of("name", "role"));
    private static final List<Field> ROLE_FIELDS = textFields(Stream.of("name", "members"));

    private final GuardedDatabase database;
    private final Access access;
    private final UserStatements users;
    private final Client client;
    private final TransactionBlock block;
    private long statementsSinceReady;
    private final SubscribeStatements subscriptions;
    private final DataStatements data;
    private final Settings settings;
    private final Cancellation cancellation;
    private final Connections.Connection connection;

    Session(
            GuardedDatabase database,
            Access access,
            Client client,
            TransactionBlock block,
            SubscribeStatements subscriptions,
            DataStatements data,
            Settings settings,
            Cancellation cancellation,
            Connections.Connection connection) {
        this.connection = connection;
        this.database = database;
        this.access = access;
        this.users = new UserStatements(database, database.login());
        this.client = client;
        this.block = block;
        this.subscriptions = subscriptions;
        this.data = data;
        this.settings = settings;
        this.cancellation = cancellation;
    }

    public Status status() {
        return block.status();
    }

    public Login login() {
        return database.login();
    }

    public Activity activity() {
        return connection.activity();
    }

    /** What {@code pg_backend_pid()} gives. */
    public int processId() {
        return connection.processId();
    }

    /** The client has been told that it may send its next statement. */
    public void ready() {
        statementsSinceReady = 0;
        activity().waiting(status(), settings.applicationName());
    }

    /** What makes this node slow, if anything does. */
    public Optional<String> nodeSlowIn() {
        return database.slowIn();
    }

    public Settings settings() {
        return settings;
    }

    /** Finds the errors that do not depend on rows, and how many parameters there are. */
    public void check(Prepared statement) {
        admit(statement);
        if (statement.command() instanceof Command.Data) {
            data.bindRecent(statement);
        }
    }

    /** Waits until the transaction has that much memory for a write's parameters. */
    public void makeRoomToWrite(Prepared statement, long bytes) {
        admit(statement);
        data.makeRoom(bytes);
    }

    /** Waits until there is that much memory for a write's syntax tree and bound form. */
    public void makeRoomToBind(long bytes) {
        data.makeRoomToBind(bytes);
    }

    /** For a wait before a statement has been read. It must not touch the client's socket. */
    public void awaitInterruptibly(Runnable wait) {
        cancellation.restart(settings.statementTimeout());
        cancellation.interruptibly(() -> {
            wait.run();
            return null;
        });
    }

    /** Whether other writers may be waiting for its transaction to end and free their memory. */
    public boolean isOverdrawn() {
        return data.isOverdrawn();
    }

    /** Throws if an argument is no value of its parameter's type. */
    public void check(Prepared statement, Arguments arguments) {
        admit(statement);
        if (statement.command() instanceof Command.Data) {
            data.checkArguments(statement, arguments);
        }
    }

    /** As the live version infers them, which takes a round trip. */
    public List<Type> parameterTypesOf(Prepared statement) {
        admit(statement);
        if (statement.command() instanceof Command.Data) {
            data.bindCurrent(statement);
        }
        return statement.parameterTypes();
    }

    /** A text of several statements runs none if one of them has a syntax error. */
    public void checkSyntax(Prepared statement) {
        cancellation.restart(settings.statementTimeout());
        // A write may be of any size, so that of a user who may not write is left to be refused.
        boolean mayParse = !statement.isWrite() || access.mayWrite();
        if (statement.command() instanceof Command.Data && mayParse) {
            data.checkSyntax(statement);
        }
    }

    /**
     * Runs {@code closer} when the transaction ends, or is rolled back to a savepoint that it has now. Gives what runs it
     * sooner.
     */
    public Runnable openPortal(Prepared statement, Runnable closer) {
        admit(statement);
        return block.portals().add(closer);
    }

    /** The columns, if the statement gives rows. Running it fails if they have changed since. */
    public Optional<List<Field>> describe(Prepared statement) {
        admit(statement);
        return switch (statement.command()) {
            case Command.Query _, Command.Modify _ -> statement.promise(data.bindRecent(statement));
            case Command.Show show -> Optional.of(fieldsOf(show));
            case Command.Explain _ -> Optional.of(PLAN_FIELDS);
            case Command.Subscribe subscribe -> subscriptions.describe(statement, subscribe);
            case Command.Fetch fetch when !fetch.discards() -> cursors().fieldsOf(fetch.cursor());
            case Command.ShowTables _ -> Optional.of(TABLE_FIELDS);
            case Command.ShowUsers _ -> Optional.of(USER_FIELDS);
            case Command.ShowRoles _ -> Optional.of(ROLE_FIELDS);
            case Command.Administer _ -> Optional.of(REPLY_FIELDS);
            default -> Optional.empty();
        };
    }

    private boolean isAlone() {
        return statementsSinceReady == 1 && block.hasNothingPending();
    }

    public DeclaredCursors cursors() {
        return block.cursors();
    }

    /** A write that is a transaction by itself, as it {@code endsBatch}, is committed here, and retried if need be. */
    public Result execute(Prepared statement, Arguments arguments, boolean endsBatch) {
        admit(statement);
        statementsSinceReady++;
        return switch (statement.command()) {
            case Command.Empty _ -> new Result.Empty();
            case Command.Query _ ->
                isAlone() ? data.queryAlone(statement, arguments, this::isAlone) : data.query(statement, arguments);
            case Command.Modify _ ->
                endsBatch && block.hasNothingPending()
                        ? data.modifyAndCommit(statement, arguments)
                        : data.modify(statement, arguments);
            case Command.Subscribe subscribe ->
                subscriptions.execute(statement, subscribe, arguments.valuesFor(statement.parameterTypes()));
            case Command.CopyFrom copy -> data.copyFrom(copy);
            case Command.CopyTo copy -> data.copyTo(statement, copy.format(), arguments);
            case Command.Explain explain ->
                Result.Rows.of(
                        PLAN_FIELDS,
                        data.explain(statement, arguments, explain.analyze()).stream()
                                .map(line -> new Object[] {line})
                                .iterator(),
                        "EXPLAIN");
            case Command.Declare declare ->
                done(
                        "DECLARE CURSOR",
                        () -> block.cursorsToDeclareIn()
                                .declare(
                                        declare.cursor(),
                                        statement.keptBytes()
                                                + MemoryAllowance.sizeOf(arguments
                                                        .valuesFor(statement.parameterTypes())
                                                        .toArray()),
                                        () -> data.query(statement, arguments)));
            case Command.Fetch fetch -> block.cursors().fetch(fetch);
            case Command.Close(Optional<String> name) ->
                done(
                        name.isEmpty() ? "CLOSE CURSOR ALL" : "CLOSE CURSOR",
                        () -> name.ifPresentOrElse(block.cursors()::close, block.cursors()::closeAll));
            case Command.Savepoint(String name) -> done("SAVEPOINT", () -> block.savepoint(name));
            case Command.Release(String name) -> done("RELEASE", () -> block.release(name));
            case Command.RollbackTo(String name) -> done("ROLLBACK", () -> block.rollBackTo(name));
            case Command.Harmless(String tag) -> new Result.Done(tag);
            case Command.Begin begin -> block.begin(begin.modes());
            case Command.Commit _ -> commit();
            case Command.Rollback _ -> block.rollback();
            case Command.Assign assign -> done(assign.tag(), () -> block.assign(assign.assignments(), assign.local()));
            case Command.ResetAll _ -> done("RESET", settings::resetAll);
            case Command.DiscardAll _ -> done("DISCARD ALL", this::discardAll);
            case Command.Deallocate(Optional<String> name) ->
                done(name.isEmpty() ? "DEALLOCATE ALL" : "DEALLOCATE", () -> client.deallocate(name));
            case Command.Show show ->
                oneRow(fieldsOf(show), show.columns().stream().map(column -> block.show(column.setting())), show.tag());
            case Command.ShowTables _ -> Result.Rows.of(TABLE_FIELDS, data.listRelations(), "SHOW");
            case Command.Administer call ->
                oneRow(
                        REPLY_FIELDS,
                        Stream.of(administer(call, arguments.valuesFor(statement.parameterTypes()))),
                        "CALL");
            case Command.ChangeUser user -> done(user.tag(), () -> changeUser(user.change()));
            case Command.ShowUsers _ -> Result.Rows.of(USER_FIELDS, users.list(), "SHOW");
            case Command.ShowRoles _ -> Result.Rows.of(ROLE_FIELDS, users.listGroups(), "SHOW");
            case Command.Flush _ -> done("FLUSH", this::flush);
        };
    }

    /** Comes before a portal is used. Throws if the statement may not run now, and starts the time limit afresh. */
    public void resume(Prepared statement, boolean started) {
        admit(statement);
        if (started) {
            var _ = access.confirmedAccount();
        }
    }

    /** Commits what ran outside BEGIN and COMMIT. */
    public void endBatch() {
        countDeletions();
        block.endBatch();
    }

    /**
     * Gives each {@link Result.Written} its tag. That waits for as long as only blind writes follow, so that their DELETEs share a round trip.
     * If it throws, the first statement that lacks its tag has failed, and the client must hear of none after it.
     */
    public void countDeletions() {
        if (hasUncountedDeletions()) {
            cancellation.restart(settings.statementTimeout());
            block.countDeletions();
        }
    }

    public boolean hasUncountedDeletions() {
        return block.hasUncountedDeletions();
    }

    /** The caller does all its work on a message in here. */
    public void supervise(Runnable work) {
        block.commitReported();
        // The last statement's time may have run out while the client was idle.
        cancellation.restart(settings.statementTimeout());
        new Requester(login(), client::hasGone).run(() -> cancellation.supervise(work));
    }

    /** An estimate of the heap that its cursors and savepoints hold. */
    public long keptBytes() {
        return block.keptBytes();
    }

    /** Gives the error as the client is to hear of it. */
    public SqlException fail(SqlException error) {
        return block.fail(access.redact(error));
    }

    public void cancel() {
        cancellation.request();
    }

    /** By a request, or by the time limit. */
    public boolean isCancelled() {
        return cancellation.isCancelled();
    }

    /** A request to cancel holds from one message and statement to the next, until this says that it is out of date. */
    public void forgetCancel() {
        cancellation.forgetRequest();
    }

    @Override
    public void close() {
        connection.close();
        block.abandon();
    }

    private void admit(Prepared statement) {
        if (!statement.isWrite()) {
            countDeletions();
        }
        activity().running(statement.shown());
        block.commitReported();
        block.admit(statement.command());
        access.nextRequest();
        cancellation.restart(settings.statementTimeout());
        boolean writes = statement.isWrite() || statement.command() instanceof Command.CopyFrom;
        if (writes || statement.command() instanceof Command.Data || statement.command() instanceof Command.Fetch) {
            // Rights are checked, and a transaction's snapshot and cursors are read, without asking the database again.
            var _ = cancellation.interruptibly(access::confirmedAccount);
        }
        // The database would refuse the commit, but the client should hear before it has sent all its rows.
        if (writes && !access.mayWrite()) {
            login().require(Role.WRITE, GuardedDatabase.WRITING);
        }
        if (statement.command() instanceof Command.CopyFrom copy && copy.restore()) {
            database.login().require(Role.ADMIN, "a restore");
        }
    }

    /** A request to cancel it comes too late, and is not meant for what follows. */
    private Result commit() {
        Result result = block.commit();
        forgetCancel();
        return result;
    }

    /** Whoever sends {@code INSERT ...; FLUSH} in one string means that write too, so it is committed first. */
    private void flush() {
        endBatch();
        data.flush();
    }

    /** It could not be rolled back. */
    private void changeUser(UserChange change) {
        if (status() != Status.IDLE) {
            throw new SqlException(SqlState.TRANSACTION_ACTIVE, "users cannot be changed inside a transaction block");
        }
        users.change(change);
        block.noteChangeOfUsers();
    }

    private void discardAll() {
        if (status() != Status.IDLE) {
            throw new SqlException(SqlState.TRANSACTION_ACTIVE, "DISCARD ALL cannot run inside a transaction block");
        }
        settings.resetAll();
        client.deallocate(Optional.empty());
    }

    private String administer(Command.Administer call, List<Object> parameters) {
        String request = call.request()
                .or(() -> parameters.stream()
                        .filter(Objects::nonNull)
                        .map(ValueText::format)
                        .findFirst())
                .orElseThrow(() -> new SqlException(SqlState.INVALID_PARAMETER_VALUE, "the request must be JSON text"));
        if (call.command().equals(FileBackup.RESTORE_RUNS.name())) {
            login().requireConfirmed(FileBackup.RESTORE_RUNS.role(), call.command(), Access.FAILOVER_PATIENCE);
            return Json.write(data.restore(Requests.read(request, FileBackup.Restore.class)));
        }

        // The others may be committing a step, whose outcome an interrupt would leave unknown.
        String reply = InspectionApi.NAMES.contains(call.command())
                ? cancellation.interruptibly(() -> database.administer(call.command(), request))
                : database.administer(call.command(), request);
        if (UserApi.CHANGES.contains(call.command())) {
            block.noteChangeOfUsers();
        }
        return reply;
    }

    private static Result done(String tag, Runnable action) {
        action.run();
        return new Result.Done(tag);
    }

    private static Result oneRow(List<Field> fields, Stream<String> values, String tag) {
        return Result.Rows.of(fields, Collections.singleton(values.toArray()).iterator(), tag);
    }

    private static List<Field> fieldsOf(Command.Show show) {
        return textFields(show.columns().stream().map(Command.Shown::label));
    }

    private static List<Field> textFields(Stream<String> names) {
        return names.map(name -> new Field(name, Type.TEXT)).toList();
    }
}
