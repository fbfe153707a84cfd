package dev.shunt.sources;

import static dev.shunt.testing.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunt.admin.Backup;
import dev.shunt.admin.Json;
import dev.shunt.admin.SourceApi.CheckSources;
import dev.shunt.admin.SourceApi.DeclareSources;
import dev.shunt.admin.SourceSpec;
import dev.shunt.admin.SourceStatus;
import dev.shunt.database.SourceOffset;
import dev.shunt.database.Write;
import dev.shunt.dataflow.Dataflow;
import dev.shunt.session.FakeDatabase;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A source of Debezium's that neither names its connector nor follows only its topics. */
class UndeclaredConnectorTest {
    private static final String SPEC = """
            {"tables": {"t": "shop.public.t"}, "kafka": {"brokers": "", "format": "debezium", "filtered": true}}""";
    private static final String STORED = """
            {"revision": 0, "spec": %s, "position": "{\\"tables\\":{}}", "changes": 7}""".formatted(SPEC);

    private final FakeDatabase database = new FakeDatabase("CREATE TABLE t (id INT PRIMARY KEY);");
    private final Sources sources = new Sources(database, database::sourceOffsets, database::recentCatalog, List::of);
    private final Map<String, SourceSpec> declared = Map.of("old", Json.read(SPEC, SourceSpec.class));

    @AfterEach
    void stop() {
        sources.stop();
    }

    @Test
    void aNewOneIsRefused() {
        assertThatThrownBy(() -> sources.declare(new DeclareSources(declared, true)))
                .hasMessageContaining("source old: its kafka table must name its connector");
    }

    @Test
    void aStoredOneIsKeptAndHoldsUpNoOtherEdit() {
        database.commit(new Write(List.of(), List.of(), List.of(), Optional.of(new SourceOffset("old", 1, STORED))));
        awaitStopped();
        assertThat(sources.check(new CheckSources(Optional.of(declared), List.of()))
                        .changes())
                .isEmpty();
        assertThat(database.sourceOffsets()).extracting(SourceOffset::text).containsExactly(STORED);
    }

    @Test
    void soIsARestoredOne() {
        sources.restore(new Backup.RestoreSources(Map.of("old", STORED), Map.of(), new Backup.Slots(Map.of())));
        awaitStopped();
    }

    @Test
    void itsStateIsNotShownForALaterSourceOfItsName() {
        database.commit(new Write(List.of(), List.of(), List.of(), Optional.of(new SourceOffset("old", 1, STORED))));
        awaitStopped();
        sources.declare(new DeclareSources(Map.of(), false));
        sources.reset("old");
        sources.declare(new DeclareSources(
                Map.of("old", Json.read(SPEC.replace("debezium", "json"), SourceSpec.class)), false));
        assertThat(sources.status(database.recentCatalog(), Dataflow.EMPTY, Duration.ZERO))
                .noneMatch(status -> status.detail().contains("follows = "));
    }

    private void awaitStopped() {
        eventually(() -> assertThat(sources.status(database.recentCatalog(), Dataflow.EMPTY, Duration.ZERO))
                .singleElement()
                .matches(status -> status.state() == SourceStatus.State.STOPPED
                        && status.detail().contains("follows = \"topic\"")
                        && status.changes() == 7));
    }
}
