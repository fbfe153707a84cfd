package dev.shunt.sources.compare;

import dev.shunt.admin.SourceSpec;
import dev.shunt.admin.SourceStatus.State;
import dev.shunt.algebra.TableDefinition;
import dev.shunt.sources.sink.ColumnMatcher;
import dev.shunt.sources.sink.Halt;
import dev.shunt.sources.sink.TableRows;
import dev.shunt.sources.sink.Target;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/** Finds some of a source's tables at its connector's origin, and halts the source if they cannot be followed or differ. */
public final class OriginTables {
    static final String IS_BEHIND =
            "its origin lacks transactions that the connector has sent, so see that it is the server which that reads";

    /**
     * @param topicOf gives the topic of {@code SCHEMA.TABLE}
     * @param remedy for changes that have been lost
     */
    public record Connector(SourceSpec.Login login, UnaryOperator<String> topicOf, BytesAs bytes, String remedy) {}

    /**
     * @param doubt why it may be wrong, if there is a reason
     * @param stop makes the halt for a message
     */
    public record Table(TableRows rows, String topic, Optional<String> doubt, Need need, Function<String, Halt> stop) {}

    /** What a doubt needs in order to be settled. */
    public enum Need {
        NOTHING,
        /** Those of all rows, so that a table with too many rejected ones stops the source. */
        VALUES
    }

    private final Connector connector;
    private final SourceSpec.Login login;
    private final List<Table> tables;
    private final Map<String, Place> places;

    public OriginTables(Connector connector, List<Table> tables) {
        this(connector, tables, new HashMap<>());
    }

    /** @param places by topic, how far a round has got. It goes on from those, and keeps them up to date */
    public OriginTables(Connector connector, List<Table> tables, Map<String, Place> places) {
        this.places = places;
        this.connector = connector;
        this.tables = tables;
        login = connector.login;
    }

    /** Why any source with this login would stop. Empty also if the server is out of reach. */
    public static Optional<String> refusalOf(SourceSpec.Login login) {
        return refusalBy(login, server -> {
            server.requirePrivileges();
            return server.lossySetting();
        });
    }

    /** The same, for one that follows this topic into this table. */
    public static Optional<String> refusalOf(
            Connector connector, String topic, TableDefinition table, ColumnMatcher matcher) {
        return refusalBy(
                connector.login,
                server -> find(connector, topic, table, matcher, server).flatMap(ComparedColumns::refusal));
    }

    /** The same for a table's new key, as Debezium names a row by the origin's primary key. */
    public static Optional<String> refusalOfKey(
            Connector connector, String topic, TableDefinition table, ColumnMatcher matcher) {
        return refusalBy(connector.login, server -> {
            var key = new ArrayList<String>();
            Optional<ComparedColumns> found = find(connector, topic, table, matcher, server);
            if (found.isPresent()) {
                server.query(server.primaryKeyQuery(), found.get().tableThere(), row -> key.add(row[0]));
            }
            boolean isSame = key.size() == table.primaryKey().size()
                    && Collections.disjoint(matcher.find(key).lacking(), table.primaryKey());
            return Optional.of(
                            "the origin of %s has the key (%s), by which Debezium names its rows; change that key first"
                                    .formatted(table.name(), String.join(", ", key)))
                    .filter(_ -> !key.isEmpty() && !isSame);
        });
    }

    private interface Check {
        Optional<String> refusalAt(OriginServer server) throws SQLException;
    }

    private static Optional<String> refusalBy(SourceSpec.Login login, Check check) {
        Halt halt;
        try (OriginServer server = OriginServer.open(login)) {
            return check.refusalAt(server);
        } catch (SQLException e) {
            halt = OriginServer.haltFor(login, e);
        } catch (Halt e) {
            halt = e;
        }
        return Optional.of(halt).filter(why -> why.state() == State.STOPPED).map(Halt::getMessage);
    }

    /** Of the settings and the catalog. It lets a table be absent, as the changes from before it was dropped are still to land. */
    public void check() {
        try (OriginServer server = connect()) {
            server.requirePrivileges();
            requireSettings(server);
            for (Table table : tables) {
                Optional<ComparedColumns> found = find(table, server);
                if (found.isPresent()) {
                    rowsOf(table, found.get(), server).requirePrivilege();
                }
            }
        } catch (SQLException e) {
            throw haltFor(e);
        }
    }

    /**
     * Compares each table on this thread, until it has been found equal.
     *
     * @param isOfThePresent whether the stream must first bring all that the origin has now
     */
    public void prove(Pace pace, boolean isOfThePresent) throws InterruptedException {
        try (OriginServer server = connect()) {
            var waits = new Waits(server, pace);
            if (isOfThePresent) {
                waits.awaitStream();
            }
            for (Table table : tables) {
                while (!compare(table, require(table, waits), waits)) {
                    if (waits.isOriginBehind()) {
                        throw Halt.retrying(IS_BEHIND);
                    }
                    places.clear();
                    pace.awaitMore();
                }
            }
        } catch (SQLException e) {
            throw haltFor(e);
        }
    }

    /** False while the next round of some table would leave out its beginning. */
    boolean areAtTheirBeginnings() {
        return places.isEmpty();
    }

    List<Table> all() {
        return tables;
    }

    OriginServer connect() throws SQLException {
        return OriginServer.open(login);
    }

    OriginRows require(Table table, Waits waits) throws SQLException, InterruptedException {
        Optional<ComparedColumns> found = find(table, waits.server());
        if (found.filter(columns ->
                        columns.match().lacking().isEmpty() && columns.refusal().isEmpty())
                .isEmpty()) {
            // The stream may tell better what has become of it.
            waits.awaitStream();
            found = find(table, waits.server());
        }
        ComparedColumns columns = found.orElseThrow(() -> Halt.stopped(
                "%s shows no table %s to %s; unless it was dropped or renamed, grant that user SELECT on it"
                        .formatted(login.url(), nameIn(connector, table.topic), login.user())));
        // MySQL also hides those that the user may not read.
        List<String> lacking = table.rows.target().namesAt(columns.match().lacking());
        if (table.need == Need.NOTHING && !lacking.isEmpty()) {
            throw Halt.stopped(
                    ("%1$s shows no column %2$s of %3$s to %4$s; grant that user SELECT on it, or if it was renamed,"
                                    + " declare columns.%3$s.%2$s = [\"NAME\", \"%2$s\"]")
                            .formatted(
                                    login.url(),
                                    lacking.getFirst(),
                                    table.rows.target().name(),
                                    login.user()));
        }
        return rowsOf(table, columns, waits.server());
    }

    private static OriginRows rowsOf(Table table, ComparedColumns columns, OriginServer server) {
        columns.refusal().ifPresent(why -> {
            throw Halt.stopped(why);
        });
        return new OriginRows(server, table.rows.target(), columns);
    }

    /** It halts the source at a difference. False if it could not tell this time. */
    boolean compare(Table table, OriginRows there, Waits waits) throws SQLException, InterruptedException {
        TableRows here = table.rows;
        if (table.need != Need.NOTHING) {
            there.requireAllColumns();
            if (here.stale().isFull(here.target().id())) {
                throw table.stop.apply(
                        "%s, and too many rows of %s were rejected to compare it with the origin; mend their cause, %s"
                                .formatted(
                                        table.doubt.orElseThrow(), here.target().name(), connector.remedy));
            }
        }
        try {
            Verdict verdict = here.target().hasRowId()
                    ? new KeylessRound(here, there, waits).run()
                    : new Round(here, there, waits)
                            .run(
                                    places.getOrDefault(table.topic, Place.BEGINNING),
                                    place -> places.compute(
                                            table.topic, (_, _) -> place.equals(Place.BEGINNING) ? null : place));
            if (verdict instanceof Verdict.Different) {
                // What mends this row may spoil one that the round has passed.
                places.remove(table.topic);
            }
            return switch (verdict) {
                case Verdict.Equal _ -> true;
                case Verdict.OriginBehind _ -> false;
                case Verdict.Different(String how) ->
                    throw table.stop.apply("%s; %s; %s"
                            .formatted(
                                    how,
                                    table.doubt.orElse("see that the connector reads " + login.url()),
                                    connector.remedy));
            };
        } catch (SQLException e) {
            if (OriginServer.isOfConcurrentDdl(e)) {
                return false;
            }
            throw e;
        }
    }

    void requireSettings(OriginServer server) {
        try {
            Optional<String> lossy = server.lossySetting();
            if (lossy.isPresent()) {
                throw Halt.untilReset(
                        tables.stream().map(Table::topic).toList(), lossy.get() + ", " + connector.remedy);
            }
        } catch (SQLException e) {
            throw haltFor(e);
        }
    }

    Halt haltFor(SQLException trouble) {
        return OriginServer.haltFor(login, trouble);
    }

    /** Empty if the server shows no table with this topic. */
    static List<OriginServer.Column> columnsOf(Connector connector, String topic, OriginServer server)
            throws SQLException {
        List<OriginServer.Column> columns = server.columnsOfTablesLike(nameIn(connector, topic)).stream()
                .filter(column -> connector
                        .topicOf
                        .apply(column.schema() + "." + column.table())
                        .equals(topic))
                .toList();
        if (columns.stream()
                        .map(column -> List.of(column.schema(), column.table()))
                        .distinct()
                        .count()
                > 1) {
            throw Halt.stopped(
                    "several tables of %s have the topic %s; rename one".formatted(connector.login.url(), topic));
        }
        return columns;
    }

    private Optional<ComparedColumns> find(Table table, OriginServer server) throws SQLException {
        Target target = table.rows.target();
        return find(connector, table.topic, target.definition(), target.matcher(), server);
    }

    static Optional<ComparedColumns> find(
            Connector connector, String topic, TableDefinition table, ColumnMatcher matcher, OriginServer server)
            throws SQLException {
        return Optional.of(columnsOf(connector, topic, server))
                .filter(columns -> !columns.isEmpty())
                .map(columns -> new ComparedColumns(server, connector.bytes, table, matcher, columns));
    }

    private static String nameIn(Connector connector, String topic) {
        return topic.substring(connector.topicOf.apply("").length());
    }
}
