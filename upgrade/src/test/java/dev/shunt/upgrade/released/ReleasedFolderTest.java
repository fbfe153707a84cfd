package dev.shunt.upgrade.released;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.shunt.codec.Codec;
import dev.shunt.testing.ReleaseFixture;
import dev.shunt.testing.TableChecksum;
import dev.shunt.upgrade.released.ReleasedHistory.Ended;
import dev.shunt.upgrade.released.ReleasedState.SourcePosition;
import dev.shunt.upgrade.released.UnfinishedMigration.Edit;
import dev.shunt.value.ValueText;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Reads what the released builds stored, and compares it with what PostgreSQL and those builds said of it. */
class ReleasedFolderTest {
    private static final Pattern LEFT_OUT = Pattern.compile(" WHERE id <> (\\d+)");

    @TempDir
    Path temporary;

    @ParameterizedTest
    @EnumSource(
            names = {"OF_165E749", "OF_B213AC10", "OF_F18330BA", "OF_2A98FE00"},
            mode = EnumSource.Mode.EXCLUDE)
    void everyTableHasItsRowsAndNoFileChanges(ReleaseFixture fixture) throws IOException {
        var folders = UnpackedFixture.of(fixture, temporary);
        Map<Path, String> before = folders.listing();
        ReleasedState state = folders.state();
        Map<String, TableChecksum> expected = fixture.expected().tables();

        assertThat(state.tail().files()).isNotEmpty();
        assertThat(state.live().tables().stream().map(ReleasedTable::name).filter(name -> !name.equals("shunt.ticks")))
                .containsExactlyInAnyOrderElementsOf(expected.keySet());
        for (int node = 0; node < ReleaseFixture.NODES; node++) {
            for (ReleasedTable table : state.live().tables()) {
                if (expected.containsKey(table.name())) {
                    String query = expected.get(table.name()).query();
                    assertThat(checksum(query, table, folders.rows(node, state, table)))
                            .isEqualTo(expected.get(table.name()));
                }
            }
        }
        assertThat(folders.listing()).isEqualTo(before);
    }

    private static TableChecksum checksum(String query, ReleasedTable table, List<Object[]> rows) {
        Matcher leftOut = LEFT_OUT.matcher(query);
        String inFlight = leftOut.find() ? leftOut.group(1) : "none";
        long declared = table.columns().stream()
                .filter(column -> !column.name().equals("shunt_row_id"))
                .count();
        return TableChecksum.of(
                query,
                rows.stream()
                        .map(row -> Stream.of(row)
                                .limit(declared)
                                .map(value -> value == null ? null : ValueText.format(value))
                                .toList())
                        .filter(row -> !inFlight.equals(row.getFirst()))
                        .toList());
    }

    @ParameterizedTest
    @EnumSource(
            names = {"OF_165E749", "OF_B213AC10", "OF_F18330BA", "OF_2A98FE00"},
            mode = EnumSource.Mode.EXCLUDE)
    void theLogGivesUsersSourcesAndMigrations(ReleaseFixture fixture) throws IOException {
        var folders = UnpackedFixture.of(fixture, temporary);
        ReleaseFixture.Expected expected = fixture.expected();
        // It is sent from one node to the others.
        ReleasedState state = Codec.decode(Codec.encode(folders.state()), ReleasedState.class);

        assertThat(state.users().accounts().stream()
                        .collect(Collectors.toMap(
                                ReleasedState.Login::name, user -> user.role().toLowerCase(Locale.ROOT))))
                .isEqualTo(expected.users());
        assertThat(state.sources()).hasSameSizeAs(expected.sources());
        for (SourcePosition source : state.sources()) {
            assertThat(new ObjectMapper().readTree(source.text()).get("position"))
                    .isEqualTo(expected.sources().get(source.name()).get("position"));
        }
        assertThat(Stream.concat(
                        state.history().entries().stream()
                                .map(Ended::report)
                                .map(report -> report.id() + " " + report.phase() + " " + report.author()),
                        state.unfinished().stream()
                                .map(each -> each.id() + " " + each.stage() + " "
                                        + each.submission().author())))
                .containsExactlyElementsOf(expected.history()
                        .get("migrations")
                        .valueStream()
                        .map(each -> each.get("id") + " "
                                + each.get("phase").asText().toUpperCase(Locale.ROOT) + " "
                                + each.get("author").asText())
                        .toList());
        assertThat(state.unfinished())
                .hasSize(2)
                .allSatisfy(
                        migration -> assertThat(migration.edits().orElseThrow().definitions())
                                .extracting(Edit::name)
                                .containsExactly("by_region"));
        assertThat(state.unfinished())
                .extracting(migration -> migration.options().hold())
                .containsExactly(true, false);
        assertThat(state.prior().orElseThrow().number()).isLessThan(state.live().number());
        assertThat(state.placement()).hasSize(ReleaseFixture.SHARDS);
        assertThat(state.semantics().map(ReleasedState.PlannedBy::planner))
                .isEqualTo(Optional.of(2L).filter(_ -> fixture == ReleaseFixture.OF_3E0D3305));
        assertThat(folders.folder(1).owner())
                .extracting("node", "shardCount", "founders")
                .containsExactly(1, 4, 3);
    }

    @Test
    void replicasOfAShardHaveOneDigest() throws IOException {
        var folders = UnpackedFixture.of(ReleaseFixture.OF_3E0D3305, temporary);
        ReleasedState state = folders.state();
        List<ReleasedTable> tables = state.live().tables();
        try (ReleasedReplica one = folders.replica(0, 0, state);
                ReleasedReplica same = folders.replica(1, 0, state);
                ReleasedReplica other = folders.replica(0, 1, state)) {
            assertThat(one.digest(tables)).isEqualTo(same.digest(tables)).isNotEqualTo(other.digest(tables));
            assertThat(tables.stream().mapToLong(one::diskBytes).sum()).isBetween(50_000L, 1_000_000L);
        }
        assertThat(folders.folder(0).shards())
                .extracting(ReleasedFolder.ShardCopy::shard)
                .containsExactly(0, 1, 2, 3);
        assertThat(folders.folder(0).shape()).isPresent().isEqualTo(state.shape());
    }

    @Test
    void aClusterIsKnownByItsFoundingOrElseByItsGraph() throws IOException {
        var graphs = new HashSet<Optional<String>>();
        for (var fixture :
                List.of(ReleaseFixture.OF_40F579D, ReleaseFixture.OF_3E0D3305_AT_LEVEL_1, ReleaseFixture.OF_3E0D3305)) {
            var folders = UnpackedFixture.of(fixture, temporary.resolve(fixture.name()));
            Optional<String> graph = folders.state().graphId();
            boolean named = fixture == ReleaseFixture.OF_3E0D3305;
            assertThat(graphs.add(graph)).isTrue();
            assertThat(folders.summaries()).allSatisfy(summary -> {
                assertThat(summary.founding().size() >= 2).isEqualTo(named);
                assertThat(summary.graphId()).isEqualTo(graph.filter(_ -> !named));
                assertThat(summary.log().orElseThrow().damage()).isEmpty();
                assertThat(summary.log().orElseThrow().voters())
                        .isEqualTo(new ReleasedLog.Voters(Set.of(0, 1, 2), Set.of()));
            });
        }
    }
}
