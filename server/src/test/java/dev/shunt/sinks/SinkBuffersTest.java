package dev.shunt.sinks;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.memory.NodeShare;
import java.util.Properties;
import org.junit.jupiter.api.Test;

class SinkBuffersTest {
    @Test
    void theProducersOfManySinksFitTheirShare() {
        for (int sinks = 1; sinks <= 100; sinks++) {
            long each = (Integer)
                    SinkBuffers.amongSinks(sinks).sizing(new Properties()).get("buffer.memory");
            assertThat(sinks * each).isLessThanOrEqualTo(NodeShare.SINKS.limitBytes());
        }
    }

    @Test
    void theLargestRecordThatTheOperatorAllowsStillFits() {
        var given = new Properties();
        given.setProperty("max.request.size", "3000000 ");

        assertThat(new SinkBuffers(1 << 20).sizing(given)).containsEntry("buffer.memory", 3_000_000);
    }
}
