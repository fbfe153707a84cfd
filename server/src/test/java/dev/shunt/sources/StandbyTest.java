package dev.shunt.sources;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.admin.SourceApi;
import dev.shunt.admin.SourceSpec;
import dev.shunt.session.FakeDatabase;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class StandbyTest {
    @Test
    void aNodeThatDoesNotCoordinateHasRunKafkasClientBeforeItMust() throws IOException {
        var database = new FakeDatabase("CREATE TABLE t (id INT PRIMARY KEY)");
        var sources = new Sources(database, database::sourceOffsets, database::recentCatalog, List::of);
        Thread standby = sources.standBy();
        try (var broker = new ServerSocket(0, 1, InetAddress.getByName("127.0.0.1"))) {
            var kafka = new SourceSpec.Kafka(
                    "127.0.0.1:" + broker.getLocalPort(),
                    SourceSpec.Format.JSON,
                    Optional.empty(),
                    Optional.empty(),
                    Optional.empty());
            sources.declare(new SourceApi.DeclareSources(
                    Map.of(
                            "feed",
                            new SourceSpec(Map.of("t", "t"), Optional.empty(), Optional.empty(), Optional.of(kafka))),
                    false));
            long version = database.sourceOffsets().getFirst().version();

            broker.setSoTimeout(60_000);
            try (Socket client = broker.accept()) {
                var request = new DataInputStream(client.getInputStream());
                assertThat(new String(request.readNBytes(request.readInt()), ISO_8859_1))
                        .contains("shunt-feed");
            }
            assertThat(database.sourceOffsets().getFirst().version()).isEqualTo(version);
        } finally {
            standby.interrupt();
        }
    }
}
