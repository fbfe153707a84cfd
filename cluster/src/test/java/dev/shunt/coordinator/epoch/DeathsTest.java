package dev.shunt.coordinator.epoch;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.dataflow.StoreId;
import dev.shunt.engine.guard.Trail;
import dev.shunt.topology.NodeId;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class DeathsTest {
    private static final List<StoreId> STORE = List.of(new StoreId(4));

    private final Deaths deaths = new Deaths();

    /** Setting it aside again would take away the point at which its views answer. */
    @Test
    void aStoreIsBlamedAgainOnlyForDeathsAfterItsLastBlame() {
        assertThat(culprits(0, 100, 10, 20)).isEqualTo(STORE);

        assertThat(culprits(1, 101, 10, 20)).isEmpty();
        assertThat(culprits(1, 200, 10, 20, 110, 120)).isEqualTo(STORE);
    }

    private List<StoreId> culprits(int node, long nowMillis, long... diedAtMillis) {
        List<Trail.Death> reported = LongStream.of(diedAtMillis)
                .mapToObj(at -> new Trail.Death(at, STORE, List.of()))
                .toList();
        return deaths.culprits(Map.of(new NodeId(node), reported), nowMillis, stores -> stores, _ -> true, _ -> false);
    }
}
