package dev.shunt.pgwire;

import static dev.shunt.testing.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Clients that hang up, or stop reading, with requests under way. The numbers are of queries that wait behind those. */
class GoneClientsTest {
    private static final String OTHERS = " FROM pg_stat_activity WHERE pid <> pg_backend_pid()";
    private static final String ENDLESS =
            " FROM generate_series(1, 100000) a, generate_series(1, 10000) b, generate_series(1, 10000) c";

    private final CompletableFuture<Void> committing = new CompletableFuture<>();
    private final CompletableFuture<Void> woken = new CompletableFuture<>();

    @ParameterizedTest
    @ValueSource(ints = {0, 40})
    void aWriteIsNotBegunOnceItsClientHasGone(int behind) throws Exception {
        try (var rig = new ServerRig();
                Connection admin = rig.connect()) {
            pausedInACommit(rig, behind).close();
            // What the node has seen of a client holds for a moment.
            Thread.sleep(450);
            woken.complete(null);

            awaitOthers(admin, "");
            assertThat(rig.database().commits()).isZero();
        }
    }

    @Test
    void aClientThatWaitsBehindALongPipelineIsServed() throws Exception {
        try (var rig = new ServerRig();
                RawClient client = pausedInACommit(rig, 40)) {
            woken.complete(null);

            assertThat(client.replies()).matches("S*CZ:I");
            assertThat(client.replies()).matches("S*TDCZ:I");
        }
    }

    @Test
    void aQueryStopsThoughALongPipelineHidesTheHangUp() throws Exception {
        try (var rig = new ServerRig();
                Connection admin = rig.connect()) {
            try (RawClient client = RawClient.connected(rig.port())) {
                sendBehind(client.send('Q', "SELECT sum(a + b + c)" + ENDLESS), 40);
                awaitOthers(admin, "active");
            }
            awaitOthers(admin, "");
        }
    }

    @Test
    void aCancelEndsAQueryWhoseClientDoesNotRead() throws Exception {
        try (var rig = new ServerRig();
                Connection admin = rig.connect();
                RawClient client = RawClient.connected(rig.port())) {
            // No socket has room for this row, so once it begins to come its write is blocked.
            client.send('Q', "SELECT repeat('x', 12000000)").awaitReply();
            assertThat(ServerRig.rows(admin, "SELECT pg_cancel_backend(pid)" + OTHERS))
                    .isNotEmpty();

            awaitOthers(admin, "");
        }
    }

    private RawClient pausedInACommit(ServerRig rig, int behind) throws Exception {
        rig.database().beforeCommit(() -> {
            committing.complete(null);
            woken.join();
        });
        RawClient client = RawClient.connected(rig.port());
        sendBehind(client.send('Q', "INSERT INTO item (id) VALUES (1)"), behind);
        committing.join();
        return client;
    }

    private static void sendBehind(RawClient client, int queries) throws Exception {
        for (int i = 0; i < queries; i++) {
            client.send('Q', "SELECT 1" + " ".repeat(1_000));
        }
    }

    private static void awaitOthers(Connection admin, String states) {
        eventually(() -> assertThat(ServerRig.outcome(() -> assertThat(ServerRig.rows(admin, "SELECT state" + OTHERS))
                        .isEqualTo(states)))
                .isEqualTo("ok"));
    }
}
