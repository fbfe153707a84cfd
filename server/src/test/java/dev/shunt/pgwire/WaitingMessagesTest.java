package dev.shunt.pgwire;

import static dev.shunt.pgwire.ServerRig.outcome;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.memory.ClientShare;
import dev.shunt.memory.MemoryPool;
import dev.shunt.memory.Quota;
import dev.shunt.security.Users;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class WaitingMessagesTest {
    @Test
    void aTimeoutEndsTheWaitOfAMessageAndItsConnectionGoesOn() throws SQLException {
        String large = "SELECT length('%s')".formatted("x".repeat(300_000));
        Quota share = MemoryPool.OF_PROCESS.quota(ClientShare.LARGE_MESSAGES);
        try (var rig = new ServerRig(_ -> Users.AT_FIRST, Optional.empty(), 50);
                Connection connection = rig.connect("user=shunt")) {
            long all = share.attainableBytes() - share.usedBytes();
            assertThat(share.tryTake(all)).isTrue();
            try {
                assertThat(outcome(connection, "SET statement_timeout = 1000")).isEqualTo("ok");
                assertThat(outcome(connection, large)).isEqualTo("57014");
            } finally {
                share.giveBack(all);
            }
            assertThat(outcome(connection, "RESET statement_timeout")).isEqualTo("ok");
            assertThat(outcome(connection, large)).isEqualTo("ok");
        }
    }
}
