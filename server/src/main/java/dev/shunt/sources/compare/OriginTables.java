package dev.shunt.sources.compare;

import dev.shunt.admin.SourceSpec;
import dev.shunt.admin.SourceStatus.State;
import dev.shunt.sources.sink.Halt;
import dev.shunt.sources.sink.TableRows;
import java.sql.SQLException;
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
     * @param sendsBase64 for bytes
     * @param remedy for changes that have been lost
     */
    public record Connector(
            SourceSpec.Login login, UnaryOperator<String> topicOf, boolean sendsBase64, String remedy) {}

    /**
     * @param doubt why it may be wrong, if there is a reason
     * @param stop makes the halt for a message
     */
    public record Table(TableRows rows, String topic, Optional<String> doubt, Need need, Function<String, Halt> stop) {}

    /** What must be comparable, or else the source stops. */
    public enum Need {
        NOTHING,
        NULLS,
        VALUES
    }

    private final Connector connector;
    private final SourceSpec.Login login;
    private final List<Table> tables;
    private final Map<String, List<String>> places;

    public OriginTables(Connector connector, List<Table> tables) {
        this(connector, tables, new HashMap<>());
    }

    /** @param places by topic, the origin's key up to which a round has got. It goes on from those, and keeps them up to date */
    public OriginTables(Connector connector, List<Table> tables, Map<String, List<String>> places) {
        this.places = places;
        this.connector = connector;
        this.tables = tables;
        login = connector.login;
    }

    /** Why any source with this login would stop. Empty also if the server is out of reach. */
    public static Optional<String> refusalOf(SourceSpec.Login login) {
        Halt halt;
        try (OriginServer server = OriginServer.open(login)) {
            server.requirePrivileges();
            return server.lossySetting();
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
                Optional<OriginRows> found = find(table, server);
                if (found.isPresent()) {
                    found.get().requirePrivilege();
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
        Optional<OriginRows> found = find(table, waits.server());
        if (found.filter(rows -> rows.lackingColumns().isEmpty()).isEmpty()) {
            // The stream may tell better what has become of it.
            waits.awaitStream();
            found = find(table, waits.server());
        }
        found.filter(rows ->
                        table.need == Need.NOTHING && !rows.lackingColumns().isEmpty())
                .ifPresent(rows -> {
                    throw Halt.stopped(
                            ("%1$s shows no column %2$s of %3$s to %4$s; grant that user SELECT on it, or if it was renamed,"
                                            + " declare columns.%3$s.%2$s = [\"NAME\", \"%2$s\"]")
                                    .formatted(
                                            login.url(),
                                            rows.lackingColumns().getFirst(),
                                            table.rows.target().name(),
                                            login.user()));
                });
        return found.orElseThrow(() -> Halt.stopped(
                "%s shows no table %s to %s; unless it was dropped or renamed, grant that user SELECT on it"
                        .formatted(login.url(), nameIn(connector, table.topic), login.user())));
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
            there.describeUncompared()
                    .filter(_ -> table.need == Need.VALUES || !there.isComparable())
                    .ifPresent(blind -> {
                        throw table.stop.apply(
                                "%s, and the types of %s keep that from being compared with the origin; %s"
                                        .formatted(table.doubt.orElseThrow(), blind, connector.remedy));
                    });
        }
        if (!there.isComparable()) {
            return true;
        }
        try {
            Verdict verdict = here.target().hasRowId()
                    ? new KeylessRound(here, there, waits).run()
                    : new Round(here, there, waits)
                            .run(
                                    places.getOrDefault(table.topic, List.of()),
                                    key -> places.compute(table.topic, (_, _) -> key.isEmpty() ? null : key));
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

    private Optional<OriginRows> find(Table table, OriginServer server) throws SQLException {
        return Optional.of(columnsOf(connector, table.topic, server))
                .filter(columns -> !columns.isEmpty())
                .map(columns -> new OriginRows(server, table.rows.target(), columns, connector.sendsBase64));
    }

    private static String nameIn(Connector connector, String topic) {
        return topic.substring(connector.topicOf.apply("").length());
    }
}
