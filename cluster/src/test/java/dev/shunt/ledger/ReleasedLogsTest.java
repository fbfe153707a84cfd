package dev.shunt.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.testing.ReleasedBuild;
import dev.shunt.value.Since;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** This build makes the same of a released coordinator's log as that release does. {@code MixedVotersTest} has the other direction. */
class ReleasedLogsTest {
    @ParameterizedTest
    @EnumSource
    void everyKindOfStepLeadsToTheReleasesLedger(ReleasedBuild release) throws IOException {
        var kinds = new HashSet<Class<?>>();
        try (Stream<Path> logs = Files.list(release.logs())) {
            for (Path log : logs.sorted().toList()) {
                kinds.addAll(replay(log, new ReleasedLedger(release)));
            }
        }

        assertThat(kinds)
                .containsAll(Stream.of(Step.class.getPermittedSubclasses())
                        .filter(kind -> !kind.isAnnotationPresent(Since.class)
                                || kind.getAnnotation(Since.class).value() <= release.featureLevel())
                        .toList());
    }

    private static Set<Class<?>> replay(Path log, ReleasedLedger ledger) throws IOException {
        var kinds = new HashSet<Class<?>>();
        try (InputStream file = new GZIPInputStream(Files.newInputStream(log))) {
            for (var rest = ByteBuffer.wrap(file.readAllBytes()); rest.hasRemaining(); ) {
                long term = rest.getLong();
                var entry = new byte[rest.getInt()];
                rest.get(entry);
                kinds.add(ledger.apply(term, entry).getClass());
            }
        }
        return kinds;
    }
}
