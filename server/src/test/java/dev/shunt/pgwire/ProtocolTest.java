package dev.shunt.pgwire;

import static dev.shunt.pgwire.ServerRig.rows;
import static dev.shunt.testing.Eventually.eventually;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.testing.Postgres;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ProtocolTest {
    private final ServerRig rig = new ServerRig();
    private RawClient client;

    @BeforeEach
    void connect() throws IOException {
        client = RawClient.connected(rig.port());
    }

    @AfterEach
    void disconnect() throws IOException {
        client.close();
        rig.close();
    }

    @Test
    void aPortalIsSuspendedAtItsLimitAndEndsWithItsTransaction() throws IOException {
        client.send('Q', "BEGIN; INSERT INTO item (id) VALUES (1), (2), (3)").replies();
        assertThat(client.prepare("p", "SELECT id FROM item")
                        .send('D', 'P', "p")
                        .send('E', "p", 2)
                        .send('S')
                        .replies())
                .isEqualTo("12TDDsZ:T");
        assertThat(client.send('E', "p", 2).send('E', "p", 2).send('S').replies())
                .isEqualTo("DCCZ:T");
        client.send('Q', "COMMIT").replies();
        assertThat(client.send('E', "p", 0).send('S').replies()).isEqualTo("E(34000)Z:I");
    }

    @Test
    void anErrorUndoesItsBatchAndSkipsTheRest() throws IOException {
        client.prepare("", "INSERT INTO item (id) VALUES (1)").send('E', "", 0);
        client.prepare("", "SELECT * FROM nothing").send('E', "", 0);
        client.prepare("", "INSERT INTO item (id) VALUES (2)").send('E', "", 0).send('S');
        client.send('Q', "SELECT id FROM item");
        assertThat(client.replies()).isEqualTo("12CE(42P01)Z:I");
        assertThat(client.replies()).isEqualTo("TCZ:I");
    }

    @Test
    void successIsNotReportedBeforeTheCommit() throws IOException {
        rig.database().beforeCommit(() -> {
            throw new SqlException(SqlState.SERIALIZATION_FAILURE, "no majority");
        });
        assertThat(client.send('Q', "DELETE FROM item WHERE id = 1; DELETE FROM item WHERE id = 2")
                        .replies())
                .isEqualTo("CE(40001)Z:I");
        assertThat(client.send('Q', "BEGIN; DELETE FROM item WHERE id = 1; COMMIT")
                        .replies())
                .isEqualTo("CCE(40001)Z:I");
        assertThat(client.prepare("", "DELETE FROM item WHERE id = 1")
                        .send('E', "", 0)
                        .send('S')
                        .replies())
                .isEqualTo("12E(40001)Z:I");
    }

    @Test
    void aFailedTransactionRunsNothingThatWasBoundBefore() throws IOException {
        client.send('Q', "BEGIN").replies();
        client.prepare("p", "INSERT INTO item (id) VALUES (1)").send('S').replies();
        assertThat(client.send('Q', "SELECT 1 / 0").replies()).endsWith("E(22012)Z:E");
        assertThat(client.send('E', "p", 0).send('S').replies()).endsWith(")Z:E");
    }

    @Test
    void aQueryOfAnEmptyCatalogTakesAParameterThatWasNotDeclared() throws IOException {
        assertThat(client.send('P', "", "SELECT extversion FROM pg_extension WHERE extname = $1", (short) 0)
                        .send('B', "", "", (short) 0, (short) 1, 1, 'x', (short) 0)
                        .send('E', "", 0)
                        .send('S')
                        .replies())
                .isEqualTo("12CZ:I");
    }

    @Test
    void namedStatementsLastUntilTheyAreDeallocated() throws IOException {
        assertThat(client.send('P', "s", "SELECT name FROM item WHERE id = $1", (short) 0)
                        .send('D', 'S', "s")
                        .send('S')
                        .replies())
                .isEqualTo("1tTZ:I");
        assertThat(client.send('P', "s", "", (short) 0).send('S').replies()).isEqualTo("E(42P05)Z:I");
        assertThat(client.send('B', "", "s", (short) 0, (short) 0, (short) 0)
                        .send('S')
                        .replies())
                .isEqualTo("E(08P01)Z:I");
        assertThat(client.send('Q', "DEALLOCATE s; DEALLOCATE s").replies()).isEqualTo("CE(26000)Z:I");
    }

    @Test
    void emptyStatementsAndChangedSettingsAreReported() throws IOException {
        assertThat(client.send('Q', " ; -- nothing").replies()).isEqualTo("IZ:I");
        assertThat(client.send('Q', "SET application_name = 'x'").replies()).isEqualTo("CSZ:I");
    }

    @Test
    void copyWorksInTheExtendedProtocol() throws IOException {
        client.prepare("", "COPY item (id) FROM STDIN").send('E', "", 0).send('S');
        assertThat(client.send('d', "1\n".getBytes(UTF_8)).send('c').send('S').replies())
                .isEqualTo("12GCZ:I");
        assertThat(client.send('Q', "SELECT id FROM item").replies()).isEqualTo("TDCZ:I");
    }

    @Test
    void malformedMessagesAreErrors() throws IOException {
        assertThat(client.send('Q', 'x').replies()).isEqualTo("E(08P01)Z:I");
        assertThat(client.send('Q', new byte[] {(byte) 0xff, 0}).replies()).isEqualTo("E(22021)Z:I");
        assertThat(client.send('Q', "SELECT " + "(".repeat(100_000) + "1" + ")".repeat(100_000))
                        .replies())
                .matches("E\\(54...\\)Z:I");
        assertThat(client.send('?').replies()).isEqualTo("E(08P01)");
    }

    @Test
    void anOversizedMessageEndsTheConnectionBeforeItIsRead() throws IOException {
        client.output()
                .write(ByteBuffer.allocate(5).put((byte) 'Q').putInt(1 << 30).array());
        assertThat(client.replies()).isEqualTo("E(08P01)");
    }

    @Test
    void aNewerMinorVersionIsNegotiatedDown() throws IOException {
        try (var newer = new RawClient(rig.port())) {
            assertThat(newer.greet((3 << 16) + 2, "user", "shunt", "").replies())
                    .matches("vRS+KZ:I");
        }
    }

    @Test
    void aClientThatDoesNotReadHoldsBackTheScan() throws IOException, SQLException {
        try (Connection other = rig.connect()) {
            String values =
                    IntStream.range(0, 1000).mapToObj(id -> "(" + id + ")").collect(Collectors.joining(","));
            Postgres.execute(other, "INSERT INTO item (id) VALUES " + values);
            assertThat(rows(other, "SELECT count(*) FROM item")).isEqualTo("1000");
        }
        long before = rig.database().rowsScanned();
        client.send('Q', "SELECT id, '" + "x".repeat(1 << 20) + "' FROM item");
        eventually(() -> assertThat(rig.database().rowsScanned()).isGreaterThan(before));
        client.close();
        eventually(() -> assertThat(rig.database().openSnapshots()).isZero());
        assertThat(rig.database().rowsScanned() - before).isLessThan(500);
    }
}
