package dev.shunt.estimate;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.dataflow.StoreId;
import dev.shunt.planner.Plan;
import dev.shunt.storage.memory.MemoryState;
import dev.shunt.trace.Run;
import dev.shunt.trace.Space;
import java.util.function.LongFunction;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class SharedPrefixesTest {
    private static final String TABLE = "CREATE TABLE visits (id BIGINT PRIMARY KEY, visitor BIGINT, url TEXT);";
    private static final String SITE =
            "https://app.example.com/workspace/reports/monthly/by-region/export?format=csv&page=";
    private static final int ROWS = 60_000;

    private final EstimateRig rig = new EstimateRig(TABLE);

    @AfterEach
    void close() {
        rig.close();
    }

    @Test
    void textsAreCountedWithoutTheStartThatAllShare() {
        Plan plan = rankUrls(id -> SITE + id);
        double counted = rig.forecast(plan).peakBytes();
        rig.migrate(plan);

        assertThat(counted / savedBytes(plan.transition().stores().getLast().id()))
                .isBetween(0.7, 1.5);
    }

    @Test
    void butInFullIfAFewThatNoSampleShowsLackIt() {
        Plan plan = rankUrls(id -> (id % 1_000 == 999 ? "" : SITE) + id);

        assertThat(rig.forecast(plan).peakBytes()).isGreaterThan((long) ROWS * SITE.length());
    }

    private Plan rankUrls(LongFunction<String> url) {
        rig.load("visits", ROWS, id -> new Object[] {id, id * 31 % 5_003, url.apply(id)});
        var _ = savedBytes(rig.live().dataflow().stores().getFirst().id());
        return rig.plan(
                TABLE + "CREATE VIEW v AS SELECT url, rank() OVER (PARTITION BY visitor ORDER BY id) FROM visits");
    }

    private long savedBytes(StoreId store) {
        long bytes = 0;
        for (var state : rig.engine().states()) {
            var shard = (MemoryState) state;
            shard.checkpoint();
            shard.seal().close();
            bytes += shard.traces(Space.of(store)).values().stream()
                    .flatMap(trace -> trace.runs().stream())
                    .mapToLong(Run::bytes)
                    .sum();
        }
        return bytes;
    }
}
