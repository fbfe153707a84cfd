package dev.shunt.workload;

import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.RowChange;
import dev.shunt.testing.EngineRig;
import dev.shunt.value.ValueText;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** A workload's rows and traffic as the engine takes them, with the mix and skew of {@link Traffic}. */
public final class DrawnWrites {
    private static final double SKEW_TOWARD_NEW_KEYS = 0.9;

    private final SplittableRandom random = new SplittableRandom(1);
    private final WeightedChoice<Supplier<RowChange>> kinds = new WeightedChoice<>();
    private final List<Table> tables = new ArrayList<>();

    public DrawnWrites(Workload workload, Catalog catalog) {
        for (TableData data : workload.tables()) {
            var table = new Table(data, catalog.tables().get(data.name()));
            tables.add(table);
            kinds.add(() -> table.row(++table.lastKey, 0), data.trafficWeight("insert"));
            kinds.add(() -> table.row(table.recentKey(), random.nextLong()), data.trafficWeight("update"));
            kinds.add(() -> EngineRig.delete(table.writable.store(), table.recentKey()), data.trafficWeight("delete"));
        }
    }

    public Stream<RowChange> firstRows() {
        return tables.stream()
                .flatMap(table -> LongStream.rangeClosed(1, table.data.rows()).mapToObj(key -> table.row(key, 0)));
    }

    public List<RowChange> traffic(int changes) {
        return Stream.generate(() -> kinds.at(random.nextDouble()).get())
                .limit(changes)
                .toList();
    }

    private final class Table {
        private final TableData data;
        private final Catalog.Writable writable;
        private long lastKey;

        Table(TableData data, Catalog.Writable writable) {
            this.data = data;
            this.writable = writable;
            this.lastKey = data.rows();
        }

        long recentKey() {
            return lastKey - new PowerLaw(lastKey, SKEW_TOWARD_NEW_KEYS).at(random.nextDouble());
        }

        RowChange row(long key, long version) {
            var values = new ArrayList<Object>(List.of(key));
            data.draw(key, version, new StringBuilder(), (_, text) -> {
                var column = writable.definition().columns().get(values.size());
                values.add(text == null ? null : ValueText.parse(text, column.type()));
                return "";
            });
            return EngineRig.upsert(writable, values.toArray());
        }
    }
}
