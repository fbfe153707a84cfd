package dev.shunt.pgwire;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class IdleTimeoutTest {
    @Test
    void theTimeThatAClientIsIdleDoesNotCountAgainstItsNextStatement() throws Exception {
        byte[] array = ("{" + "1,".repeat(10_000) + "1}").getBytes(UTF_8);
        try (var rig = new ServerRig();
                RawClient client = RawClient.connected(rig.port())) {
            assertThat(client.send('P', "s", "SELECT cardinality($1::int[])", (short) 0)
                            .send('S')
                            .replies())
                    .isEqualTo("1Z:I");
            assertThat(client.send('Q', "SET statement_timeout = 3000; SHOW statement_timeout")
                            .replies())
                    .isEqualTo("CTDCZ:I");
            Thread.sleep(3_300);

            client.send('B', "", "s", (short) 0, (short) 1, array.length, array, (short) 0);
            assertThat(client.send('E', "", 0).send('S').replies()).isEqualTo("2DCZ:I");
        }
    }
}
