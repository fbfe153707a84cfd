package dev.shunt.session;

import dev.shunt.algebra.Field;
import dev.shunt.algebra.Privilege;
import dev.shunt.database.CommitPoint;
import dev.shunt.database.Snapshot;
import dev.shunt.session.access.Access;
import dev.shunt.session.copy.CopyFormatter;
import dev.shunt.session.syntax.Command;
import dev.shunt.session.transaction.Cancellation;
import dev.shunt.subscription.Bookmark;
import dev.shunt.subscription.Feeds;
import dev.shunt.subscription.Subscription;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import dev.shunt.value.ValueText;
import dev.shunt.value.Zone;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;

/** Runs one connection's SUBSCRIBE statements. They take no part in its transaction, but end with it. */
record SubscribeStatements(
        GuardedDatabase database,
        Access access,
        Feeds feeds,
        TransactionBlock block,
        Settings settings,
        Client client,
        Cancellation cancellation) {
    Optional<List<Field>> describe(Prepared statement, Command.Subscribe command) {
        return command.copy().isPresent() || command.cursor().isPresent()
                ? Optional.empty()
                : statement.promise(Optional.of(Subscription.fieldsOf(database, viewOf(command))));
    }

    Result execute(Prepared statement, Command.Subscribe command, List<Object> parameters) {
        if (command.cursor().isPresent()) {
            block.cursorsToDeclareIn()
                    .declare(command.cursor().get(), statement.keptBytes(), () -> open(command, parameters));
            return new Result.Done("DECLARE CURSOR");
        }
        Result.Rows rows = open(command, parameters);
        if (command.copy().isPresent()) {
            Zone zone = settings.timeZone();
            return new Result.CopyOut(
                    new CopyFormatter(command.copy().get(), rows.fields(), value -> ValueText.format(value, zone)),
                    rows.rows());
        }
        statement.promise(Optional.of(rows.fields()));
        return rows;
    }

    private Result.Rows open(Command.Subscribe command, List<Object> parameters) {
        if (command.afterParameter() && parameters.isEmpty()) {
            throw new SqlException(SqlState.UNDEFINED_PARAMETER, "there is no parameter $1");
        }
        Optional<String> after = command.afterParameter()
                ? Optional.ofNullable(ValueText.format(parameters.getFirst()))
                : command.after();
        String view = viewOf(command);
        var subscription =
                new Subscription(database, feeds, view, after.map(Bookmark::parse), access::granteesToReadBy);
        block.portals().add(subscription::close);
        var told = new AtomicReference<Optional<String>>(Optional.empty());
        var toldStale = new AtomicReference<Optional<String>>(Optional.empty());
        Runnable requireRight = access.watchWhileIdle(view);
        Runnable beforeWaiting = () -> {
            requireRight.run();
            Optional<String> obstacle = subscription.obstacle();
            if (!told.getAndSet(obstacle).equals(obstacle)) {
                obstacle.ifPresent(why -> client.warn(
                        SqlState.CATCHING_UP,
                        "the changes of \"%s\" are held back".formatted(view)
                                + (access.seesInputs() ? ", as " + why : "")));
            }
            Optional<String> staleness = subscription.staleness();
            if (!toldStale.getAndSet(staleness).equals(staleness)) {
                staleness.ifPresent(why -> client.warn(
                        SqlState.CATCHING_UP, ReadWarnings.stale(view) + (access.seesInputs() ? ": " + why : "")));
            }
            client.flush();
        };
        return new Result.Rows(
                subscription.fields(),
                new StreamedRows(subscription, cancellation, beforeWaiting, access.watch(view)),
                count -> "SELECT " + count);
    }

    private String viewOf(Command.Subscribe command) {
        try (Snapshot now = database.latestSnapshot(CommitPoint.START, false)) {
            return access.resolve(
                    names -> command.view().in(settings.searchPath().over(names)), Privilege.SELECT, now.catalog());
        }
    }
}
