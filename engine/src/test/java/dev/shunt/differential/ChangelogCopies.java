package dev.shunt.differential;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.algebra.ClockTables;
import dev.shunt.algebra.Field;
import dev.shunt.database.ChangePosition;
import dev.shunt.dataflow.Store;
import dev.shunt.engine.changelog.ChangelogScan;
import dev.shunt.engine.changelog.MergedChanges;
import dev.shunt.engine.changelog.ShardChangelog;
import dev.shunt.engine.changelog.Stamp;
import dev.shunt.planner.GraphVersion;
import dev.shunt.storage.CheckpointId;
import dev.shunt.testing.EngineRig;
import dev.shunt.topology.ShardId;
import dev.shunt.value.ValueText;
import dev.shunt.work.WorkContext;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A copy of each view, kept from its changelog alone. */
final class ChangelogCopies {
    private record Copy(List<Field> fields, Map<List<String>, Long> rows) {}

    private final EngineRig rig;
    private final Map<String, Copy> copies = new HashMap<>();
    private long point;

    ChangelogCopies(EngineRig rig) {
        this.rig = rig;
    }

    /** Stamps the outputs, and compares each copy with its view. Only one whose columns have changed is made from a snapshot. */
    void check(GraphVersion live, String moment) {
        var position = new ChangePosition(live.number(), ++point);
        List<Store.Output> outputs = live.dataflow().outputs();
        assertThat(outputs)
                .extracting(Store.Output::view)
                .containsAll(live.views().keySet().stream()
                        .filter(view ->
                                !ClockTables.has(view) && !live.catalog().isIndex(view))
                        .toList());
        rig.stamp(new Stamp(
                position,
                CheckpointId.ORIGIN,
                0,
                outputs.stream().map(Store::id).toList()));
        copies.keySet().retainAll(live.views().keySet());
        for (Store.Output output : outputs) {
            boolean resumes = copies.containsKey(output.view())
                    && copies.get(output.view()).fields.equals(output.fields());
            Copy copy = resumes ? copies.get(output.view()) : new Copy(output.fields(), new HashMap<>());
            copies.put(output.view(), copy);
            try (MergedChanges changes = read(output, Optional.of(position).filter(_ -> resumes))) {
                Stream.generate(changes::nextDelta)
                        .takeWhile(Objects::nonNull)
                        .forEach(change -> copy.rows.merge(textOf(change.row()), change.weight(), Long::sum));
            }
            copy.rows.values().removeIf(weight -> weight == 0);
            assertThat(copy.rows)
                    .as("the copy of %s %s", output.view(), moment)
                    .isEqualTo(live.catalog().relations().get(output.view()).flows().stream()
                            .flatMap(flow -> rig.read(flow).stream())
                            .collect(Collectors.groupingBy(ChangelogCopies::textOf, Collectors.counting())));
        }
    }

    private MergedChanges read(Store.Output output, Optional<ChangePosition> first) {
        return new MergedChanges(IntStream.range(0, rig.states().size())
                .mapToObj(shard -> new ChangelogScan(
                        new ShardChangelog(rig.states().get(shard), output),
                        new ShardId(shard),
                        first,
                        WorkContext.ofQuery(_ -> {})))
                .toList());
    }

    private static List<String> textOf(Object[] row) {
        return Stream.of(row).map(ValueText::format).toList();
    }
}
