package dev.shunt.session;

import dev.shunt.admin.FileBackup;
import dev.shunt.algebra.Field;
import dev.shunt.algebra.Privilege;
import dev.shunt.algebra.Relation;
import dev.shunt.algebra.TableDefinition;
import dev.shunt.database.CommitPoint;
import dev.shunt.database.Snapshot;
import dev.shunt.database.Standing;
import dev.shunt.database.UnfinishedLoad;
import dev.shunt.dataflow.Catalog;
import dev.shunt.loop.BackOff;
import dev.shunt.query.QueryRunner;
import dev.shunt.query.operator.Cursors;
import dev.shunt.security.Requester;
import dev.shunt.session.Prepared.Execution;
import dev.shunt.session.access.Access;
import dev.shunt.session.copy.CopyFormatter;
import dev.shunt.session.copy.CopyLoader;
import dev.shunt.session.copy.RunLoader;
import dev.shunt.session.syntax.Command;
import dev.shunt.session.syntax.CopyFormat;
import dev.shunt.session.transaction.RedefinedException;
import dev.shunt.session.transaction.RowQueues;
import dev.shunt.session.transaction.Transaction;
import dev.shunt.session.write.Affected;
import dev.shunt.session.write.BlindWrites;
import dev.shunt.session.write.KeyedWrites;
import dev.shunt.session.write.ReadingWrites;
import dev.shunt.sql.BoundStatement;
import dev.shunt.system.SessionState;
import dev.shunt.system.SystemSnapshot;
import dev.shunt.value.LongValues;
import dev.shunt.value.RowCursor;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import dev.shunt.value.StoredValues;
import dev.shunt.value.ValueText;
import dev.shunt.value.Zone;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Runs the statements that read or write rows, each bound against the catalog that its rows belong to. */
final class DataStatements {
    private static final int MAX_ATTEMPTS = 8;
    private static final Duration FLUSH_POLL = Duration.ofMillis(100);
    private static final BackOff RETRIES = BackOff.from(Duration.ofMillis(10));

    private static final int LARGE_STATEMENT_CHARACTERS = 256 << 10;

    private static final long MOST_BYTES_BESIDE_A_MESSAGE = 3 << 20;

    private final GuardedDatabase database;
    private final Access access;
    private final RowQueues rowQueues;
    private final QueryRunner runner;
    private final Transaction transaction;
    private final Settings settings;
    private final Client client;
    private final SessionState session;

    DataStatements(
            GuardedDatabase database,
            Access access,
            RowQueues rowQueues,
            QueryRunner runner,
            Transaction transaction,
            Settings settings,
            Client client,
            SessionState session) {
        this.session = session;
        this.database = database;
        this.access = access;
        this.rowQueues = rowQueues;
        this.runner = runner;
        this.transaction = transaction;
        this.settings = settings;
        this.client = client;
    }

    BoundStatement bindRecent(Prepared statement) {
        return statement.bind(
                catalogFor(statement, catalog -> statement.bind(catalog, settings, access)), settings, access);
    }

    /** A client may encode values by the types of the parameters from now on, so those must not come from a version that has gone. */
    void bindCurrent(Prepared statement) {
        var _ = statement.bind(transaction.currentCatalog(), settings, access);
    }

    void checkArguments(Prepared statement, Arguments arguments) {
        List<Object> values = List.of();
        try {
            values = arguments.valuesFor(statement.parameterTypes());
        } catch (SqlException _) {
            // They may fit a newer version than the one that it was last bound against.
            var _ = catalogFor(statement, arguments);
        }
        if (statement.isWrite()) {
            // An array of short elements takes twenty times what its text was charged.
            transaction.makeRoomToBind(LongValues.bytesIn(values.toArray()));
        }
    }

    void checkSyntax(Prepared statement) {
        if (statement.isWrite()) {
            makeRoomToBind(statement);
            if (statement.bindAsLiteralWrite(
                    database.recentCatalog(), settings, statement.length() <= LARGE_STATEMENT_CHARACTERS)) {
                return;
            }
        }
        statement.checkSyntax();
    }

    Result.Rows query(Prepared statement, Arguments arguments) {
        return read(
                statement,
                arguments,
                (query, parameters, snapshot) -> statement
                        .systemQuery()
                        .map(system -> system.perform(runner.run(query, parameters, snapshot), session))
                        .orElseGet(() -> runner.run(query, parameters, snapshot, statement.plan())));
    }

    /** For a query that is run again only while it {@code isAlone} in its transaction. One of the system's may act, and never is. */
    Result.Rows queryAlone(Prepared statement, Arguments arguments, BooleanSupplier isAlone) {
        long told = client.timesTold();
        return RetriedRead.of(
                () -> query(statement, arguments),
                () -> isAlone.getAsBoolean() && statement.systemQuery().isEmpty() && client.timesTold() == told);
    }

    /** With {@code analyze} it also runs the query, and says how many rows it gave in what time. */
    List<String> explain(Prepared statement, Arguments arguments, boolean analyze) {
        var lines = new ArrayList<String>();
        var scanned = new AtomicReference<LongSupplier>();
        long start = System.nanoTime();
        try (RowCursor rows = read(statement, arguments, (query, parameters, snapshot) -> {
                    lines.addAll(runner.explain(query, parameters, snapshot));
                    long earlier = snapshot.rowsScanned();
                    scanned.set(() -> snapshot.rowsScanned() - earlier);
                    return analyze ? runner.run(query, parameters, snapshot) : Cursors.values(List.of());
                })
                .rows()) {
            long count = Stream.generate(rows::next).takeWhile(Objects::nonNull).count();
            if (analyze) {
                // It counts rows that a view leaves out, and so tells which keys they have.
                if (access.seesInputs()) {
                    lines.add("Rows scanned: " + scanned.get().getAsLong());
                }
                lines.add("Rows: " + count);
                lines.add(String.format(Locale.ROOT, "Execution Time: %.3f ms", (System.nanoTime() - start) / 1e6));
            }
        }
        return lines;
    }

    private interface QueryStart {
        RowCursor apply(Relation query, List<Object> values, Snapshot snapshot);
    }

    private Result.Rows read(Prepared statement, Arguments arguments, QueryStart start) {
        Snapshot snapshot = readable(transaction.snapshotForQuery(), statement, arguments);
        Snapshot read = snapshot;
        boolean kept = false;
        try {
            Execution execution = statement.bind(snapshot.catalog(), settings, access, arguments);
            if (!(execution.statement() instanceof BoundStatement.Query query)) {
                throw new SqlException(SqlState.FEATURE_NOT_SUPPORTED, "only a SELECT can be used here");
            }
            NewFunctions.refuse(query.rows(), snapshot.catalog(), database.featureLevel());
            Snapshot tables = admit(namesIn(query.rows()), snapshot);
            read = statement.systemQuery().isPresent()
                    ? new SystemSnapshot(
                            tables, database, database.database(), access.viewerOf(snapshot.catalog()), session, runner)
                    : tables;
            RowCursor rows = transaction.keepOpen(start.apply(query.rows(), execution.parameters(), read), read);
            kept = true;
            return new Result.Rows(
                    query.fields(), access.guard(rows, query, snapshot.catalog()), count -> "SELECT " + count);
        } finally {
            if (!kept) {
                read.close();
            }
        }
    }

    Result modify(Prepared statement, Arguments arguments) {
        Affected affected = write(statement, arguments);
        if (affected.fields().isPresent()) {
            // Its rows would have to wait in memory behind the earlier counts.
            transaction.countDeletions();
        }
        return resultOf(statement, affected);
    }

    private Affected write(Prepared statement, Arguments arguments) {
        transaction.requireWritable();
        Catalog catalog = catalogFor(statement, arguments);
        Execution execution = bindWrite(statement, arguments, catalog);
        return new BlindWrites(transaction, catalog, execution.parameters())
                .attempt(execution.statement())
                .orElseGet(() -> {
                    transaction.countDeletions();
                    return KeyedWrites.rowsReadBy(execution.statement(), catalog, execution.parameters())
                            .flatMap(rows -> transaction.snapshotOf(rows, false))
                            .map(snapshot -> {
                                try (snapshot) {
                                    return modify(execution, snapshot);
                                }
                            })
                            .orElseGet(() -> readAndModify(statement, arguments));
                });
    }

    /** Empty, with nothing done, unless the statement edits one row and could be sent with the others that do. */
    private Optional<RowQueues.Ended<Affected>> commitWithOthers(Prepared statement, Arguments arguments) {
        transaction.requireWritable();
        if (transaction.holdsSnapshot()) {
            return Optional.empty();
        }
        Catalog catalog = catalogFor(statement, arguments);
        if (!KeyedWrites.editsRows(statement.bind(catalog, settings, access))) {
            return Optional.empty();
        }
        Execution execution = bindWrite(statement, arguments, catalog);
        return KeyedWrites.rowsReadBy(execution.statement(), catalog, execution.parameters())
                .filter(rows -> rows.keys().size() == 1)
                .flatMap(row -> {
                    return rowQueues.commit(row, transaction, snapshot -> {
                        // The commit may be another connection's, which watches only its own client. Asking after the
                        // row's read makes that commit conflict with whatever follows a later hang-up.
                        Requester.current().requireWaiting();
                        Affected affected = modify(execution, snapshot);
                        affected.reserveToSend();
                        return affected;
                    });
                });
    }

    private RowQueues.Ended<Affected> commitAlone(Prepared statement, Arguments arguments, boolean mustRead) {
        Affected affected;
        try {
            affected = mustRead ? readAndModify(statement, arguments) : write(statement, arguments);
        } catch (RedefinedException _) {
            // Finding that out has brought the node's catalog up to date.
            transaction.discard();
            affected = write(statement, arguments);
        }
        affected.reserveToSend();
        return new RowQueues.Ended<>(transaction.commit(), affected);
    }

    private static Result resultOf(Prepared statement, Affected affected) {
        statement.promiseLastBound();
        return affected.fields()
                .<Result>map(fields -> Result.Rows.of(fields, affected.returnedRows(), affected::tag))
                .orElseGet(() -> new Result.Written(affected::tag));
    }

    /** For a statement that is its whole transaction. The client has seen nothing of it, so it can be run again. */
    Result modifyAndCommit(Prepared statement, Arguments arguments) {
        boolean mustRead = false;
        for (int attempt = 1; ; attempt++) {
            Optional<RowQueues.Ended<Affected>> shared =
                    mustRead ? Optional.empty() : commitWithOthers(statement, arguments);
            RowQueues.Ended<Affected> ended =
                    shared.isPresent() ? shared.get() : commitAlone(statement, arguments, mustRead);
            Optional<SqlException> refusal = ended.refusal();
            if (refusal.isEmpty()) {
                Result result = resultOf(statement, ended.result());
                return result instanceof Result.Rows rows ? rows.asCommitted() : result;
            } else if (attempt == MAX_ATTEMPTS) {
                throw refusal.get();
            }
            // Its next count would fare no better. Only a write that reads can go ahead of the other writers.
            mustRead |= transaction.lastLoadMiscounted();
            LockSupport.parkNanos(ThreadLocalRandom.current()
                    .nextLong(RETRIES.afterTries(attempt - 1).toNanos()));
            transaction.rerun(attempt);
        }
    }

    Result copyFrom(Command.CopyFrom copy) {
        transaction.requireWritable();
        // The data cannot be asked for twice, so a stale catalog would cost more than the round trip does.
        Catalog catalog = transaction.currentCatalog();
        String table =
                access.resolve(names -> copy.table().in(settings.searchPath().over(names)), Privilege.INSERT, catalog);
        var loader = new CopyLoader(copy, table, catalog, settings.timeZone());
        transaction.relyOn(access.use(Privilege.INSERT, table, catalog));
        // It replaces the rows whose keys it gives.
        if (!catalog.table(table).orElseThrow().hasRowId()
                || copy.columns().stream().anyMatch(TableDefinition::isRowId)) {
            transaction.relyOn(access.use(Privilege.UPDATE, table, catalog));
        }

        if (copy.binary()) {
            return new Result.Done("COPY " + loader.load(client.requestBinaryRows(loader.columnTypes()), transaction));
        }
        try {
            return new Result.Done("COPY " + loader.load(client.requestCopyData(loader.columnCount()), transaction));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    Result copyTo(Prepared statement, CopyFormat format, Arguments arguments) {
        Result.Rows result = query(statement, arguments);
        Zone zone = settings.timeZone();
        var formatter = new CopyFormatter(
                format,
                result.fields(),
                transaction.readsBackup()
                        ? value -> StoredValues.format(value, zone)
                        : value -> ValueText.format(value, zone));
        return new Result.CopyOut(formatter, result.rows());
    }

    /** Waits for a while for views that a heavy write has set aside, and warns of all that still lack writes or rows. */
    void flush() {
        long deadline = System.nanoTime() + Sessions.FLUSH_PATIENCE.toNanos();
        while (!transaction.flush(snapshot -> endsFlush(snapshot, System.nanoTime() - deadline >= 0))) {
            LockSupport.parkNanos(FLUSH_POLL.toNanos());
        }
    }

    private boolean endsFlush(Snapshot snapshot, boolean isOverdue) {
        List<String> behind = visible(ReadWarnings.catchingUp(snapshot), snapshot);
        if (!behind.isEmpty()) {
            if (!isOverdue) {
                return false;
            }
            client.warn(SqlState.CATCHING_UP, "these views are still catching up: " + String.join(", ", behind));
        }
        List<String> others = visible(ReadWarnings.rebuildingOrUncopied(snapshot), snapshot);
        if (!others.isEmpty()) {
            client.warn(
                    SqlState.CATCHING_UP,
                    "FLUSH does not wait for what is being rebuilt or copied: " + String.join(", ", others));
        }
        return true;
    }

    private List<String> visible(List<String> names, Snapshot snapshot) {
        return names.stream()
                .filter(access.viewerOf(snapshot.catalog())::hasAnyPrivilegeOn)
                .toList();
    }

    /** Each table and view, as its name, its kind and its columns. */
    Iterator<Object[]> listRelations() {
        Catalog catalog = transaction.currentCatalog();
        return new TreeMap<>(access.viewerOf(catalog).partOf(catalog).relations())
                .entrySet().stream()
                        .filter(relation -> relation.getValue().index().isEmpty())
                        .map(relation -> new Object[] {
                            relation.getKey(),
                            catalog.tables().containsKey(relation.getKey()) ? "table" : "view",
                            relation.getValue().fields().stream()
                                    .map(Field::name)
                                    .filter(column -> !TableDefinition.isRowId(column))
                                    .collect(Collectors.joining(", "))
                        })
                        .iterator();
    }

    /** What it writes stays, so it waits for a while until all that it reads is whole and current, or fails. */
    private Affected readAndModify(Prepared statement, Arguments arguments) {
        long deadline = System.nanoTime() + Sessions.FLUSH_PATIENCE.toNanos();
        while (true) {
            try (Snapshot snapshot = readable(transaction.snapshotForWrite(), statement, arguments)) {
                Execution execution = bindWrite(statement, arguments, snapshot.catalog());
                Optional<Standing.Objection> objection =
                        Standing.objectionTo(othersReadBy(execution.statement()), snapshot);
                if (objection.isEmpty()) {
                    return modify(execution, snapshot);
                } else if (objection.get().mayPass() && transaction.holdsSnapshot()) {
                    throw refusal(SqlState.SERIALIZATION_FAILURE, objection.get(), "Run the transaction again");
                } else if (!objection.get().mayPass() || System.nanoTime() - deadline >= 0) {
                    throw refusal(
                            SqlState.NOT_IN_PREREQUISITE_STATE,
                            objection.get(),
                            "See shunt status, and run it again once they are");
                }
            }
            LockSupport.parkNanos(FLUSH_POLL.toNanos());
        }
    }

    private SqlException refusal(SqlState state, Standing.Objection objection, String remedy) {
        return new SqlException(
                state,
                "cannot write from rows that are not whole and current%s. %s"
                        .formatted(access.seesInputs() ? ": " + objection.why() : "", remedy));
    }

    /** Without its own table. A source's can be written only so that the rows which keep it from being copied can be deleted. */
    private static List<String> othersReadBy(BoundStatement write) {
        String own = switch (write) {
            case BoundStatement.Insert insert -> insert.table().name();
            case BoundStatement.Update update -> update.table().name();
            case BoundStatement.Delete delete -> delete.table().name();
            case BoundStatement.Query _ -> throw new IllegalArgumentException("A query writes nothing");
        };
        return namesReadBy(write).filter(name -> !name.equals(own)).distinct().toList();
    }

    private Execution bindWrite(Prepared statement, Arguments arguments, Catalog catalog) {
        Execution execution = statement.bind(catalog, settings, access, arguments);
        access.rightsUsedBy(execution.statement(), catalog).forEach(transaction::relyOn);
        return execution;
    }

    private Affected modify(Execution execution, Snapshot snapshot) {
        BoundStatement bound = execution.statement();
        NewFunctions.refuse(bound.rows(), snapshot.catalog(), database.featureLevel());
        return new ReadingWrites(transaction, runner, admit(namesReadBy(bound), snapshot), execution.parameters())
                .run(bound);
    }

    private Catalog catalogFor(Prepared statement, Arguments arguments) {
        return catalogFor(
                statement,
                catalog -> statement.read(catalog, settings, access, arguments).statement());
    }

    /** The recent catalog if the statement fits it. If not, it may only be that a migration has just finished. */
    private Catalog catalogFor(Prepared statement, Function<Catalog, BoundStatement> binder) {
        makeRoomToBind(statement);
        Catalog recent = transaction.recentCatalog();
        BoundStatement bound;
        try {
            bound = binder.apply(recent);
        } catch (SqlException e) {
            Catalog current = transaction.currentCatalog();
            if (current.equals(recent)) {
                throw e;
            }
            return current;
        }
        // The commit would not notice that a table has been made which hides the one that was written.
        return namesWrittenOrRead(bound).anyMatch(settings.searchPath()::canShadow)
                ? transaction.currentCatalog()
                : recent;
    }

    void makeRoom(long bytes) {
        transaction.makeRoom(bytes);
    }

    boolean isOverdrawn() {
        return transaction.isOverdrawn();
    }

    /** Ordinary writes find room beside their message, and so do not wait behind bulk loads. */
    void makeRoomToBind(long bytes) {
        if (bytes > MOST_BYTES_BESIDE_A_MESSAGE || !client.tryBorrow(bytes)) {
            transaction.makeRoomToBind(bytes);
        }
    }

    /** The statements of a short text are all bound ahead. */
    private void makeRoomToBind(Prepared statement) {
        if (statement.isWrite() || statement.sql().length() > LARGE_STATEMENT_CHARACTERS) {
            makeRoomToBind(
                    statement.length() <= LARGE_STATEMENT_CHARACTERS
                            ? statement.bytesToBindItsText()
                            : statement.bytesToBind());
        }
    }

    private static Stream<String> namesWrittenOrRead(BoundStatement statement) {
        return statement instanceof BoundStatement.Insert insert
                ? Stream.concat(Stream.of(insert.table().name()), namesIn(insert.rows()))
                : namesReadBy(statement);
    }

    /** Gives a snapshot from which the statement can read all that it names, and closes this one unless it is that. */
    private Snapshot readable(Snapshot latest, Prepared statement, Arguments arguments) {
        Optional<UnfinishedLoad> load = latest.unfinishedLoad();
        if (load.isEmpty()) {
            return latest;
        }
        BoundStatement bound;
        try {
            bound = statement
                    .bind(latest.catalog(), settings, access, arguments)
                    .statement();
        } catch (RuntimeException e) {
            latest.close();
            throw e;
        }
        List<String> names = namesReadBy(bound).distinct().toList();
        boolean writes = !(bound instanceof BoundStatement.Query);
        if (writes && names.stream().anyMatch(load.get().affected()::contains) && !isAwaited(load.get(), latest)) {
            // The load's client may have sent this statement after it. A row that the statement reads and leaves
            // alone meets none of the load's locks, so the load would end up on top.
            CommitPoint point = latest.point();
            latest.close();
            return transaction.snapshotAfterLoad(point);
        }
        return new ReadsDuringLoad(transaction, client).choose(latest, load.get(), names, writes);
    }

    /** Closes the snapshot if it throws. */
    private boolean isAwaited(UnfinishedLoad load, Snapshot latest) {
        try {
            return transaction.isLoadAwaited(load.from());
        } catch (RuntimeException e) {
            latest.close();
            throw e;
        }
    }

    /** Warns of the views that are not as the client would expect, and gives the snapshot that the statement is to read. */
    private Snapshot admit(Stream<String> read, Snapshot snapshot) {
        List<String> names = read.distinct()
                .filter(snapshot.catalog().relations()::containsKey)
                .toList();
        ReadWarnings.give(names, snapshot, client, access.seesInputs());
        if (transaction.hasWrites()) {
            names.stream()
                    .filter(name -> !snapshot.catalog().tables().containsKey(name))
                    .forEach(view -> client.warn(
                            SqlState.WARNING,
                            "view \"" + view + "\" does not reflect this transaction's uncommitted writes"));
        }
        return transaction.withOwnWrites(snapshot, names);
    }

    private static Stream<String> namesReadBy(BoundStatement statement) {
        return switch (statement) {
            case BoundStatement.Query query -> namesIn(query.rows());
            case BoundStatement.Insert insert ->
                insert.onConflict() instanceof BoundStatement.OnConflict.Overwrite
                        ? namesIn(insert.rows())
                        : Stream.concat(
                                namesIn(insert.rows()), Stream.of(insert.table().name()));
            case BoundStatement.Update update -> namesIn(update.rows());
            case BoundStatement.Delete delete -> namesIn(delete.rows());
        };
    }

    private static Stream<String> namesIn(Relation relation) {
        return switch (relation) {
            case Relation.Scan scan -> Stream.of(scan.name());
            case Relation.Values _ -> Stream.empty();
            case Relation.Filter filter -> namesIn(filter.input());
            case Relation.Project project -> namesIn(project.input());
            case Relation.Aggregate aggregate -> namesIn(aggregate.input());
            case Relation.Rank rank -> namesIn(rank.input());
            case Relation.Window window -> namesIn(window.input());
            case Relation.Expand expand -> namesIn(expand.input());
            case Relation.Sort sort -> namesIn(sort.input());
            case Relation.Join join -> Stream.concat(namesIn(join.left()), namesIn(join.right()));
            case Relation.SetOperation set -> Stream.concat(namesIn(set.left()), namesIn(set.right()));
        };
    }

    FileBackup.Restored restore(FileBackup.Restore request) {
        return RunLoader.load(request, transaction);
    }
}
