package dev.shunt.security;

import static dev.shunt.testing.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.shunt.node.NodeFolder;
import dev.shunt.testing.LocalCluster.Result;
import dev.shunt.testing.SecuredCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("long")
class DrainedCertificateIT {
    @Test
    void theCertificateOfANodeThatWasDrainedWhileDeadPassesForNoOther(@TempDir Path folder) throws IOException {
        try (var cluster = new SecuredCluster(folder, 4)) {
            cluster.found();
            eventually(() -> assertThatCode(() -> assertThat(new NodeFolder(folder.resolve("node-0"))
                                    .shape()
                                    .orElseThrow()
                                    .places())
                            .allMatch(place -> place.certificate().isPresent()))
                    .doesNotThrowAnyException());
            cluster.kill(3);
            eventually(() -> {
                Result drained = cluster.run(
                        cluster.environment(cluster.password()),
                        SecuredCluster.LAUNCHER,
                        "drain",
                        "3",
                        "--url",
                        cluster.url("shunt"));
                assertThat(drained.exit()).as(drained.err()).isZero();
            });

            cluster.start(3);
            eventually(() -> assertThat(cluster.log(3)).content().contains("has been drained, and stops"));

            cluster.kill(2);
            for (String file : List.of("node.crt", "node.key")) {
                Files.copy(
                        folder.resolve("credentials/node3").resolve(file),
                        folder.resolve("credentials/node2").resolve(file),
                        StandardCopyOption.REPLACE_EXISTING);
            }
            cluster.start(2);
            eventually(() -> assertThat(cluster.log(2)).content().contains("the caller's certificate was revoked"));
            eventually(() -> assertThat(cluster.log(0)).content().contains("its certificate was revoked"));
            cluster.awaitServing(0);
        }
    }
}
