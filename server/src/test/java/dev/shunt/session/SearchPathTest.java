package dev.shunt.session;

import static dev.shunt.pgwire.ServerRig.outcome;
import static dev.shunt.pgwire.ServerRig.rows;
import static dev.shunt.testing.Postgres.execute;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.pgwire.ServerRig;
import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;

class SearchPathTest {
    private static final String TABLES = ServerRig.TABLES + """
            CREATE TABLE staging.item (id INT PRIMARY KEY, qty INT);
            CREATE TABLE "Odd, one".item (id INT PRIMARY KEY);
            """;

    private final ServerRig rig = new ServerRig();
    private Connection connection;

    @BeforeEach
    void connect() throws SQLException {
        rig.database().define(TABLES);
        connection = rig.connect("currentSchema=STAGING", "prepareThreshold=1");
        execute(connection, "INSERT INTO public.item (id) VALUES (1), (2)");
    }

    @AfterEach
    void disconnect() throws SQLException {
        connection.close();
        rig.close();
    }

    @Test
    void everyKindOfStatementFindsItsTableByThePath() throws SQLException, IOException {
        execute(connection, """
                INSERT INTO item VALUES (1, 0), (2, 0), (3, 0); DELETE FROM item WHERE id = 1;
                INSERT INTO item VALUES (2, 5) ON CONFLICT (id) DO UPDATE SET qty = item.qty + EXCLUDED.qty;
                UPDATE item SET qty = item.qty + 1; DELETE FROM item WHERE item.id > 2""");
        CopyManager copy = connection.unwrap(PGConnection.class).getCopyAPI();
        copy.copyIn("COPY item FROM STDIN", new StringReader("4\t4\n"));
        copy.copyIn("COPY public.item (id) FROM STDIN", new StringReader("5\n"));
        assertThat(rows(connection, "SELECT item.* FROM item ORDER BY id")).isEqualTo("2,6;4,4");
        for (String[] table : new String[][] {{"item", "24"}, {"staging.item", "24"}, {"public.item", "125"}}) {
            var ids = new StringWriter();
            copy.copyOut("COPY " + table[0] + " (id) TO STDOUT", ids);
            assertThat(ids.toString().lines()).containsExactlyInAnyOrder(table[1].split(""));
        }
        assertThat(rows(connection, "WITH item AS (SELECT 9) TABLE item")).isEqualTo("9");
    }

    @Test
    void publicIsSearchedOnlyIfItIsInThePath() throws SQLException {
        assertThat(outcome(connection, "DELETE FROM pair")).isEqualTo("42P01");
        assertThat(outcome(connection, "INSERT INTO pair VALUES (1, 'a', 'b')")).isEqualTo("42P01");
        assertThat(outcome(connection, "SELECT * FROM pair")).isEqualTo("42P01");
        assertThat(outcome(connection, "SELECT nspname FROM pg_namespace")).isEqualTo("ok");
        execute(connection, "SET search_path = nowhere, staging, public");
        assertThat(outcome(connection, "DELETE FROM pair")).isEqualTo("ok");
        assertThat(rows(connection, "SELECT count(*) FROM item")).isEqualTo("0");
    }

    @Test
    void theCurrentSchemaIsTheFirstThatExists() throws SQLException {
        assertThat(connection.getSchema()).isEqualTo("staging");
        execute(connection, "SET search_path = nowhere, public, staging");
        assertThat(connection.getSchema()).isEqualTo("public");
        execute(connection, "SET search_path = nowhere");
        assertThat(connection.getSchema()).isNull();
    }

    @Test
    void theCatalogsFunctionsFollowThePath() throws SQLException {
        assertThat(rows(connection, "SELECT current_schemas(false)")).isEqualTo("{staging}");
    }

    @Test
    void soDoVisibilityAndTheNamesOfRelations() throws SQLException {
        execute(connection, "SET search_path = nowhere, \"Odd, one\", staging, public, staging");
        assertThat(rows(connection, "SELECT current_schemas(true)"))
                .isEqualTo("{pg_catalog,\"Odd, one\",staging,public}");
        execute(connection, "SET search_path = staging, public");
        String tables =
                " FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE relname IN ('item', 'pair')";
        assertThat(rows(connection, "SELECT nspname, relname" + tables + " AND pg_table_is_visible(c.oid) ORDER BY 2"))
                .isEqualTo("staging,item;public,pair");
        assertThat(rows(connection, "SELECT nspname" + tables + " AND c.oid = 'item'::regclass"))
                .isEqualTo("staging");
        assertThat(rows(connection, "SELECT c.oid::regclass::text" + tables + " AND nspname = 'public' ORDER BY 1"))
                .isEqualTo("pair;public.item");
        assertThat(rows(
                        connection,
                        "SELECT to_regclass('item'), to_regclass('staging.item'), to_regclass('public.item')"))
                .isEqualTo("item,item,public.item");
    }

    @Test
    void aPreparedStatementFollowsThePath() throws SQLException {
        try (PreparedStatement insert = connection.prepareStatement("INSERT INTO item (id) VALUES (7)")) {
            insert.execute();
            execute(connection, "SET search_path = \"Odd, one\", '$user'");
            insert.execute();
        }
        assertThat(rows(connection, "SHOW search_path")).isEqualTo("\"Odd, one\", \"$user\"");
        assertThat(rows(connection, "SELECT id FROM \"Odd, one\".item")).isEqualTo("7");
    }

    @Test
    void aNewTableInPublicHidesALaterOneAtOnceToo() throws SQLException {
        String staged = TABLES + "CREATE TABLE staging.fresh (id INT PRIMARY KEY);";
        rig.database().define(staged);
        execute(connection, "SET search_path = public, staging; INSERT INTO fresh VALUES (1)");
        rig.database().define(staged + "CREATE TABLE fresh (id INT PRIMARY KEY);");
        execute(connection, "DELETE FROM fresh WHERE id = 1");
        assertThat(rows(connection, "SELECT count(*) FROM staging.fresh")).isEqualTo("1");
    }

    @Test
    void aNewTableHidesALaterOneAtOnce() throws SQLException {
        execute(connection, "SET search_path = staging, public");
        rig.database().define(TABLES + "CREATE TABLE staging.every (id INT PRIMARY KEY);");
        execute(connection, "INSERT INTO every (id) VALUES (1)");
        assertThat(rows(connection, "SELECT count(*) FROM public.every")).isEqualTo("0");
    }
}
