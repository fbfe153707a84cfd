package dev.shunt.pgwire;

import static dev.shunt.pgwire.ServerRig.outcome;
import static dev.shunt.pgwire.ServerRig.rows;
import static dev.shunt.testing.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunt.database.SetAside;
import dev.shunt.memory.MemoryPool;
import dev.shunt.pgwire.message.Frontend;
import dev.shunt.pgwire.message.MessageMemory;
import dev.shunt.security.Role;
import dev.shunt.security.UserChange;
import dev.shunt.security.Users;
import dev.shunt.security.scram.ScramVerifier;
import dev.shunt.security.tls.Credentials;
import dev.shunt.security.tls.CredentialsFolder;
import dev.shunt.value.SqlException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Who gets in, and what a client cannot make the server hold. */
class GuardedServerTest {
    private static final Users WITH_ANA = Users.AT_FIRST.after(new UserChange(
            UserChange.Kind.CREATE, "ana", Optional.of(Role.READ), Optional.of(ScramVerifier.of("pässword"))));
    private static final String AS_ANA = "user=ana&password=p%C3%A4ssword";

    @Test
    void withCredentialsEveryoneNeedsTlsAndAPassword(@TempDir Path folder) throws IOException {
        Credentials credentials = Credentials.read(new CredentialsFolder(folder).issue(List.of("127.0.0.1")));
        try (var rig = new ServerRig(WITH_ANA, Optional.of(credentials), 50)) {
            assertThat(login(rig, AS_ANA, "channelBinding=require")).isEqualTo("ok");
            assertThat(login(rig, AS_ANA, "channelBinding=disable")).isEqualTo("ok");
            assertThat(login(rig, AS_ANA, "sslmode=disable")).isEqualTo("28000");
            assertThat(login(rig, "user=ana", "password=password")).isEqualTo("28P01");
            assertThat(login(rig, "user=nobody", "password=password")).isEqualTo("28P01");
            assertThat(login(rig, "user=shunt", "password=password")).isEqualTo("28P01");
        }
    }

    @Test
    void withoutCredentialsOnlyTheFounderIsTrusted() {
        try (var rig = new ServerRig(WITH_ANA, Optional.empty(), 50)) {
            assertThat(login(rig, "user=shunt")).isEqualTo("ok");
            assertThat(login(rig, AS_ANA)).isEqualTo("ok");
            assertThat(login(rig, "user=ana", "password=password")).isEqualTo("28P01");
            assertThat(login(rig, "user=root")).isEqualTo("28000");
        }
    }

    @Test
    void anAuthorCannotBeClaimed() throws SQLException {
        try (var rig = new ServerRig(WITH_ANA, Optional.empty(), 50);
                Connection ana = rig.connect(AS_ANA)) {
            assertThat(rows(ana, "CALL shunt.status('{\"author\": \"ben\", \"author\": \"cy\"}')"))
                    .isEqualTo("status:{\"author\":\"ana\"}");
        }
    }

    @Test
    void aFlushNamesNoViewThatItsUserMayNotSee() throws SQLException {
        Users users = Users.AT_FIRST.after(new UserChange(
                UserChange.Kind.CREATE, "ben", Optional.of(Role.NONE), Optional.of(ScramVerifier.of("b"))));
        try (var rig = new ServerRig(users, Optional.empty(), 50);
                Connection ben = rig.connect("user=ben&password=b");
                var statement = ben.createStatement()) {
            rig.database()
                    .setAside(new SetAside(
                            List.of(rig.database()
                                    .recentCatalog()
                                    .tables()
                                    .get("item")
                                    .store()
                                    .id()),
                            SetAside.Cause.HEAVY_WRITE,
                            "of a heavy write",
                            0,
                            Optional.empty()));

            statement.execute("FLUSH");

            assertThat((Throwable) statement.getWarnings()).isNull();
        }
    }

    @Test
    void aMisplacedPasswordIsNotRepeatedInTheError() throws SQLException {
        try (var rig = new ServerRig();
                Connection connection = rig.connect()) {
            assertThatThrownBy(() -> rows(connection, "CREATE USER ben PASSWORD hunter2"))
                    .hasMessageContaining("expected PASSWORD")
                    .hasMessageNotContaining("hunter2");
        }
    }

    @Test
    void aSilentTransactionIsEndedAndItsPointReleased() throws IOException {
        try (var rig = new ServerRig();
                var idle = impatient(rig);
                var inTransaction = impatient(rig);
                var inBatch = impatient(rig);
                var inCopy = impatient(rig)) {
            inTransaction
                    .send('Q', "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT * FROM item")
                    .replies();
            inBatch.prepare("", "INSERT INTO item (id) VALUES (1)").send('H');
            inCopy.send('Q', "COPY item FROM STDIN");

            assertThat(inTransaction.replies()).isEqualTo("E(25P03)");
            assertThat(inBatch.replies()).isEqualTo("12E(25P03)");
            assertThat(inCopy.replies()).isEqualTo("GE(25P03)");
            eventually(() -> assertThat(rig.database().openSnapshots()).isZero());
            assertThat(idle.send('Q', "SELECT 1").replies()).isEqualTo("TDCZ:I");
        }
    }

    @Test
    void strangersWhoSayNothingDoNotKeepOthersOut() throws IOException {
        try (var rig = new ServerRig(Users.AT_FIRST, Optional.empty(), 1);
                var first = new RawClient(rig.port());
                var _ = new RawClient(rig.port())) {
            assertThat(login(rig, "sslmode=disable")).isEqualTo("ok");
            assertThat(first.replies()).isEmpty();
        }
    }

    @Test
    void preparedStatementsAreLimitedInTheirTotalLength() throws IOException {
        String large = "SELECT 1 --" + "x".repeat(9 << 20);
        try (var rig = new ServerRig();
                var client = RawClient.connected(rig.port())) {
            assertThat(client.send('P', "a", large, (short) 0).send('S').replies())
                    .isEqualTo("1Z:I");
            assertThat(client.send('P', "b", large, (short) 0).send('S').replies())
                    .isEqualTo("E(54000)Z:I");
            assertThat(client.send('C', 'S', "a")
                            .send('P', "b", large, (short) 0)
                            .send('S')
                            .replies())
                    .isEqualTo("31Z:I");
        }
    }

    @Test
    void aStatementMayBeLargeButMayNotSwell() throws SQLException {
        String manyKeys = "1" + ",1".repeat(250_000);
        String doubling = "(SELECT id + id AS id FROM ".repeat(20) + "item" + ") t".repeat(20);
        try (var rig = new ServerRig();
                Connection connection = rig.connect()) {
            assertThat(outcome(connection, "SELECT id FROM item WHERE qty IN (" + manyKeys + ")"))
                    .isEqualTo("ok");
            assertThat(outcome(connection, "SELECT id FROM " + doubling)).isEqualTo("54000");
            assertThat(rows(connection, "SELECT 'ab-12' ~ '^([a-z(]{1,64}-){1,20}[0-9]{2,}$'"))
                    .isEqualTo("t");
            assertThat(outcome(connection, "SELECT 'a' ~ '(a{200}[)]){200}'")).isEqualTo("2201B");
        }
    }

    @Test
    void largeMessagesShareTheirRoomAndSmallOnesNeedNone() {
        var memory = new MessageMemory(new MemoryPool(48 << 20), Duration.ZERO);
        Frontend first = sending(1 << 20, memory);
        first.read();
        assertThatThrownBy(sending(1 << 20, memory).read()::readString)
                .isInstanceOf(SqlException.class)
                .hasMessageContaining("no room");
        assertThat(sending(100, memory).read().length()).isEqualTo(100);
        first.release();
        assertThat(sending(1 << 20, memory).read().length()).isEqualTo(1 << 20);
    }

    private static Frontend sending(int bytes, MessageMemory memory) {
        ByteBuffer message = ByteBuffer.allocate(5 + bytes).put((byte) 'Q').putInt(4 + bytes);
        var socket = new Socket() {
            @Override
            public InputStream getInputStream() {
                return new ByteArrayInputStream(message.array());
            }
        };
        try {
            return new Frontend(socket, memory);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static RawClient impatient(ServerRig rig) throws IOException {
        RawClient client = RawClient.connected(rig.port());
        client.send('Q', "SET idle_in_transaction_session_timeout = '1s'").replies();
        return client;
    }

    private static String login(ServerRig rig, String... options) {
        return outcome(() -> rig.connect(options).close());
    }
}
