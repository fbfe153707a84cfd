package dev.shunt.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunt.pgwire.ServerRig;
import dev.shunt.testing.Postgres;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The fake's large load ends only when a statement waits for it, which is how these tests see who has waited. */
final class WritesAfterGivenUpLoadTest {
    private static final String UPSERT = "INSERT INTO item VALUES (1, 1) ON CONFLICT DO NOTHING";

    private final ServerRig rig = new ServerRig();
    private final Connection connection = rig.connect();

    WritesAfterGivenUpLoadTest() throws SQLException {
        rig.database().define("""
                CREATE TABLE item (id INT PRIMARY KEY, price INT);
                CREATE TABLE other (id INT PRIMARY KEY, price INT)
                """);
        Postgres.execute(connection, "FLUSH");
        Postgres.execute(connection, "INSERT INTO item VALUES (1, 1)");
        Postgres.execute(connection, "INSERT INTO other VALUES (1, 1)");
        rig.database().beginLargeLoadWithTwins("item");
    }

    @AfterEach
    void stop() throws SQLException {
        connection.close();
        rig.close();
    }

    static Stream<String> writesThatReadTheLoad() {
        return Stream.of(
                UPSERT,
                "INSERT INTO item VALUES (1, 1) ON CONFLICT (id) DO UPDATE SET price = 1 WHERE item.price <> 1",
                "INSERT INTO item SELECT * FROM other ON CONFLICT DO NOTHING",
                "INSERT INTO item SELECT 1, 1 WHERE NOT EXISTS (SELECT 1 FROM item WHERE id = 1)",
                "INSERT INTO other SELECT * FROM item_view",
                "UPDATE item SET price = 1 WHERE price <> 1",
                "UPDATE other SET price = item.price FROM item WHERE item.id = other.id",
                "UPDATE other SET price = (SELECT max(price) FROM item_view)",
                "DELETE FROM item WHERE price <> 1",
                "DELETE FROM other WHERE id NOT IN (SELECT id FROM item)");
    }

    @ParameterizedTest
    @MethodSource("writesThatReadTheLoad")
    void aWriteThatReadsWhatItAffectsWaits(String write) throws SQLException {
        rig.database().giveUpLoads();
        Postgres.execute(connection, write);
        assertThat(rig.database().hasLargeLoad()).isFalse();
    }

    @ParameterizedTest
    @MethodSource("writesThatReadTheLoad")
    void noneWaitsWhileItsClientDoes(String write) throws SQLException {
        Postgres.execute(connection, write);
        assertThat(rig.database().hasLargeLoad()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT * FROM item",
                "INSERT INTO item VALUES (1, 2)",
                "INSERT INTO item SELECT * FROM other",
                "UPDATE other SET price = 2 WHERE price = 1"
            })
    void queriesAndOtherWritesGoOn(String statement) throws SQLException {
        rig.database().giveUpLoads();
        Postgres.execute(connection, statement);
        assertThat(rig.database().hasLargeLoad()).isTrue();
    }

    @Test
    void aPreparedWriteWaitsAtTheStartOfARepeatableRead() throws SQLException {
        rig.database().giveUpLoads();
        Postgres.execute(connection, "BEGIN ISOLATION LEVEL REPEATABLE READ");
        try (PreparedStatement upsert =
                connection.prepareStatement("INSERT INTO item VALUES (?, 1) ON CONFLICT DO NOTHING")) {
            upsert.setInt(1, 1);
            upsert.execute();
        }
        assertThat(rig.database().hasLargeLoad()).isFalse();
    }

    @Test
    void aRepeatableReadThatHasSeenThePointWithinItIsRefused() throws SQLException {
        rig.database().giveUpLoads();
        Postgres.execute(connection, "BEGIN ISOLATION LEVEL REPEATABLE READ");
        Postgres.execute(connection, "SELECT * FROM item");
        assertThatThrownBy(() -> Postgres.execute(connection, UPSERT)).hasFieldOrPropertyWithValue("SQLState", "40001");
    }
}
