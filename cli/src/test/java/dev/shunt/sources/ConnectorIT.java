package dev.shunt.sources;

import dev.shunt.testing.LocalCluster;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a source demands of a real connector of Debezium's. */
class ConnectorIT {
    @TempDir
    private static Path folder;

    private static KafkaBroker broker;
    private static KafkaConnect connect;
    private static SourceRig rig;

    @BeforeAll
    static void start() throws Exception {
        broker = new KafkaBroker(folder.resolve("kafka"));
        connect = new KafkaConnect(broker, folder.resolve("connect"));
        rig = new SourceRig(LocalCluster.start(folder, 1));
    }

    @AfterAll
    static void stop() {
        rig.close();
        connect.close();
        broker.close();
    }

    @Test
    void aSourceGoesOnAfterItsWorkerWasKilled() throws Exception {
        try (var origin = new Upstream()) {
            String table = "CREATE TABLE t (id INT PRIMARY KEY, n INT);";
            origin.execute(table + "INSERT INTO t VALUES (1, 1)");
            rig.cluster.apply(table);
            connect.connect("killed", origin, Map.of());
            connect.awaitStreaming("killed", origin);
            rig.declare(Map.of("source", connect.source("killed", Optional.empty(), "t")));
            rig.awaitSame(origin, "TABLE t ORDER BY 1");
            connect.kill();
            origin.execute("INSERT INTO t VALUES (2, 2)");
            connect.start();
            rig.awaitSame(origin, "TABLE t ORDER BY 1");
            connect.delete("killed");
        }
    }
}
