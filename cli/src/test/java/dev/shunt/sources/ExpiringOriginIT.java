package dev.shunt.sources;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.testing.LocalCluster;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** No way leads to a retention on a table that is to equal PostgreSQL's. None of these folders has a shunt.toml. */
class ExpiringOriginIT {
    private static final String PLAIN = "CREATE TABLE orders (id INT PRIMARY KEY, at TIMESTAMPTZ NOT NULL)";
    private static final String KEPT = PLAIN + " WITH (retention = '90 days', retention_column = at)";

    @Test
    void aRetentionIsRefusedUntilTheSourceIsForgotten(@TempDir Path folder) throws Exception {
        try (var upstream = new Upstream();
                var rig = new SourceRig(LocalCluster.start(folder, 1))) {
            upstream.execute(PLAIN + "; INSERT INTO orders VALUES (1, now() - INTERVAL '100 days'), (2, now())");
            rig.cluster.apply(PLAIN);
            String held = Long.toString(
                    rig.cluster.apply(KEPT, "--allow-data-loss", "--hold").id());
            rig.declare(Map.of("shop", upstream.source(Optional.empty(), "orders")));
            rig.awaitRows("SELECT count(*) FROM orders", "2");

            assertThat(rig.cluster.shunt("promote", held).err()).contains("keeps it equal to its origin");
            assertThat(rig.cluster.shunt("cancel", held).exit()).isZero();
            assertThat(refusalOf(KEPT, rig)).contains("orders cannot have a retention", "keeps it equal to its origin");

            rig.declare(Map.of());
            assertThat(refusalOf(KEPT, rig)).contains("orders cannot have a retention", "shunt reset-source shop");
            String renamed = KEPT.replace("orders", "sales /* renamed from orders */");
            assertThat(refusalOf(renamed, rig)).contains("sales cannot have a retention");

            rig.forgetAll();
            rig.cluster.apply(KEPT, "--allow-data-loss");
            rig.awaitRows("SELECT id FROM orders", "2");
        }
    }

    private static String refusalOf(String graph, SourceRig rig) {
        LocalCluster.Result result =
                rig.cluster.shunt("apply", rig.cluster.graph(graph).toString(), "--yes", "--allow-data-loss");
        assertThat(result.exit()).as("%s", result).isEqualTo(3);
        return result.err();
    }
}
