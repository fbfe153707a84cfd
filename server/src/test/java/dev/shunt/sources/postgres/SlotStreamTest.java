package dev.shunt.sources.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.sql.SQLException;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;
import org.postgresql.replication.PGReplicationStream;

class SlotStreamTest {
    @Test
    void aPlaceThatWritersWaitForIsSentAtOnceAndOnlyOnce() throws SQLException {
        Thread reader = Thread.currentThread();
        var calls = new ArrayList<String>();
        var driver = (PGReplicationStream) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {PGReplicationStream.class}, (_, method, _) -> {
                    if (Thread.currentThread().equals(reader)) {
                        calls.add(method.getName());
                    }
                    return null;
                });
        try (var stream = new SlotStream(driver)) {
            stream.confirmAtOnce(7);
            assertThat(calls).containsExactly("setFlushedLSN", "setAppliedLSN", "forceUpdateStatus");

            stream.confirmAtOnce(7);
            assertThat(calls).containsOnlyOnce("forceUpdateStatus");
        }
    }
}
