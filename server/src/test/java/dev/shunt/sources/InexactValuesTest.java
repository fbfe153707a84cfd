package dev.shunt.sources;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.admin.Json;
import dev.shunt.admin.SourceStatus.State;
import dev.shunt.sources.sink.Register;
import dev.shunt.sources.sink.SourceRecord;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A PostgreSQL source whose columns have other types or defaults than its origin's. */
@Tag("long")
class InexactValuesTest {
    private static final String PUBLISH = "CREATE PUBLICATION shunt FOR ALL TABLES;";

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            DATE           | TIMESTAMP     | 2024-01-01          | 2024-01-01 10:00
            TIMESTAMPTZ(3) | TIMESTAMPTZ   | 2024-01-01 10:00    | 2024-01-01 10:00:00.0002
            INT            | TEXT          | 7                   | 007
            NUMERIC        | VARCHAR(9)    | 1.5                 | 1.50
            NUMERIC(9,2)   | NUMERIC       | 1.5                 | 1.501
            REAL           | FLOAT8        | 0.1                 | 0.10000000001
            TIME           | TIMETZ        | 08:00+00            | 10:00+02
            TIME           | TIMESTAMP     |                     | 2024-01-01 10:00
            CHAR(3)        | TEXT          | a                   | 'a '
            NUMERIC        | CHAR(9)       | 1.5                 | 1.50
            UUID           | CHAR(32)      | 7d3a91ce52af4e0b9a6c1f84e2d5ac37     | 7D3A91CE52AF4E0B9A6C1F84E2D5AC37
            UUID           | CHAR(36)      | 7d3a91ce-52af-4e0b-9a6c-1f84e2d5ac37 | 7d3a-91ce-52af-4e0b-9a6c1f84e2d5ac37
            UUID           | BPCHAR        | 7d3a91ce-52af-4e0b-9a6c-1f84e2d5ac37 | 7d3a91ce52af4e0b9a6c1f84e2d5ac37
            VARCHAR(1)     | TEXT          | a                   | 'a '
            """)
    void aKeyThatCouldBecomeAnothersStopsTheSource(String here, String there, String exact, String inexact)
            throws SQLException {
        String table = "CREATE TABLE t (id %s PRIMARY KEY);";
        try (var server = new FollowedServer(table.formatted(here), table.formatted(there) + PUBLISH)) {
            server.follow("t");
            if (exact != null) {
                server.execute("INSERT INTO t VALUES ('" + exact + "')");
            }
            server.execute("INSERT INTO t VALUES ('" + inexact + "')", "DELETE FROM t WHERE id = '" + inexact + "'");
            server.await(State.STOPPED, "may be another row's");
            assertThat(server.rows("t")).hasSize(exact == null ? 0 : 1);
        }
    }

    @Test
    void aKeyOfAnotherTypeIsFollowedIfItLosesNothing() throws SQLException {
        String table = "CREATE TABLE t (a %s, b %s, c %s, d %s, e %s, f %s, g %s, PRIMARY KEY (a, b, c, d, e, f, g));";
        try (var server = new FollowedServer(
                table.formatted("TIMESTAMP", "NUMERIC(9,4)", "INT", "CHAR(4)", "UUID", "TEXT", "DATE"),
                table.formatted("TIMESTAMPTZ", "NUMERIC", "CHAR(4)", "CHAR(4)", "TEXT", "INT", "TIMESTAMPTZ")
                        + PUBLISH)) {
            server.follow("t");
            server.execute("INSERT INTO t VALUES (now(), 1.5, '-7', 'a', gen_random_uuid(), 1, '2024-01-01 00:00+00')");
            server.catchUp();
            assertThat(server.rows("t")).hasSize(1);
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            NUMERIC(9,2)   | NUMERIC(11,4) | 1.2345
            NUMERIC(9,2)[] | NUMERIC[]     | {1.2345}
            DATE           | TIMESTAMP     | 2024-01-02 17:30
            TIME(0)        | TIME(3)       | 17:30:00.123
            VARCHAR(3)     | TEXT          | 'ab    '
            """)
    void wideningAColumnBringsBackWhatItHadRounded(String narrow, String wide, String value) throws SQLException {
        try (var server = new FollowedServer(table(narrow), table(wide) + PUBLISH)) {
            server.follow("t");
            server.execute("INSERT INTO t VALUES (1, '" + value + "')");
            server.catchUp();
            assertThat(server.rows("t")).hasSize(1).isNotEqualTo(server.query("TABLE t"));

            server.database.define(table(wide));
            server.awaitSame("t");
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            NUMERIC(11,4) | 1.2300
            NUMERIC(11,2) | 1.2345
            """)
    void wideningCostsNoCopyIfThatWouldBringNothing(String wide, String value) throws SQLException {
        try (var server = new FollowedServer(table("NUMERIC(9,2)"), table("NUMERIC") + PUBLISH)) {
            server.follow("t");
            server.execute("INSERT INTO t VALUES (1, " + value + ")");
            server.catchUp();

            server.database.define(table(wide));
            server.execute("INSERT INTO t VALUES (2, 2)");
            server.catchUp();
            assertThat(server.status().changes()).isEqualTo(2);
        }
    }

    @Test
    void rowsOfAReleaseThatNotedNoRoundingAreTakenToBeRounded() throws SQLException {
        try (var server = new FollowedServer(table("NUMERIC(9,2)"), table("NUMERIC") + PUBLISH)) {
            server.follow("t");
            server.execute("INSERT INTO t VALUES (1, 1.2345)");
            server.catchUp();
            forgetWhatWasRounded(server);
            server.follow("t");
            server.catchUp();

            server.database.define(table("NUMERIC"));
            server.awaitSame("t");
        }
    }

    @Test
    void aDefaultThatWasDroppedHereGivesWayToAColumnThatTheOriginGains() throws SQLException {
        try (var server =
                new FollowedServer(table("INT DEFAULT 5"), "CREATE TABLE t (id INT PRIMARY KEY);" + PUBLISH)) {
            server.declare(Map.of(), List.of("v"));
            server.await(State.STREAMING, "");
            server.execute("INSERT INTO t VALUES (1)");
            server.catchUp();
            server.database.define(table("INT"));
            server.execute("INSERT INTO t VALUES (2)");
            server.catchUp();

            server.execute("ALTER TABLE t ADD v INT", "INSERT INTO t VALUES (3, 3)");
            server.declare("t");
            server.awaitSame("t");
        }
    }

    @Test
    void alsoIfThatReleaseHasWidenedTheColumn() throws SQLException {
        try (var server = new FollowedServer(table("NUMERIC(9,2)"), table("NUMERIC") + PUBLISH)) {
            server.follow("t");
            server.execute("INSERT INTO t VALUES (1, 1.2345)");
            server.catchUp();
            forgetWhatWasRounded(server);
            server.database.define(table("NUMERIC(11,4)"));
            EarlierRelease.upgrade(server.database);

            server.declare("t");
            server.await(State.STOPPED, "rows from an earlier release differ");
            server.sources.reset("source");
            server.follow("t");
            server.catchUp();

            assertThat(server.rows("t")).containsExactly("1 1.2345");
        }
    }

    private static void forgetWhatWasRounded(FollowedServer server) {
        server.pause();
        new Register(server.database, server.database::sourceOffsets)
                .update(
                        "source",
                        record -> Optional.of(Json.read(
                                Json.write(record.orElseThrow()).replaceAll("inexact_?[cC]olumns", "unknown"),
                                SourceRecord.class)));
    }

    private static String table(String type) {
        return "CREATE TABLE t (id INT PRIMARY KEY, v %s);".formatted(type);
    }
}
