package dev.shunt.rehearsal;

import dev.shunt.algebra.TableDefinition.ColumnDefinition;
import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.RowChange;
import dev.shunt.dataflow.StoreId;
import dev.shunt.rehearsal.TestedValues.StoredColumn;
import dev.shunt.value.KeyCodec;
import dev.shunt.value.RowCodec;
import dev.shunt.value.Type;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;

/** Draws writes to base tables. The same plan always gets the same rows. */
final class RandomRows {
    private final Random random;
    private final ValueMix mix;
    private final int keys;
    private final Map<StoredColumn, TestedValues.Tests> tested;
    private final Map<StoredColumn, ColumnValues> columns = new HashMap<>();
    private final Map<Type, List<Object>> numbered = new HashMap<>();
    private final Map<Type, List<Object>> oddities = new HashMap<>();
    private final Map<StoreId, Set<ByteBuffer>> present = new HashMap<>();
    private boolean extreme;

    /** A table whose key is one column gets about {@code keys} rows. */
    RandomRows(ValueMix mix, int keys, Map<StoredColumn, TestedValues.Tests> tested, int seed) {
        this.random = new Random(mix.name().hashCode() + seed);
        this.mix = mix;
        this.keys = keys;
        this.tested = tested;
    }

    /** From now on, doubles and intervals are as large as they can be. False if no table has any. */
    boolean turnToExtremes() {
        extreme = numbered.keySet().stream()
                .anyMatch(type -> ValueMix.greatest(type).isPresent());
        return extreme;
    }

    boolean areExtreme() {
        return extreme;
    }

    /** Writes about this share of the table's keys, whether or not they have a row. */
    List<RowChange> upserts(Catalog.Writable table, double share) {
        var changes = new ArrayList<RowChange>();
        for (int number = 0; number < keys; number++) {
            if (number != ColumnValues.COMMON - 1 && random.nextDouble() < share) {
                Object[] slots = row(table, number);
                byte[] key = KeyCodec.encode(table.store().keyColumns().stream()
                        .map(slot -> slots[slot])
                        .toArray());
                keysOf(table).add(ByteBuffer.wrap(key));
                changes.add(new RowChange(table.store().id(), key, RowCodec.encode(slots)));
            }
        }
        return changes;
    }

    /** Deletes about this share of the table's rows, but fewer of the first, or little would get through a chain of joins. */
    List<RowChange> deletes(Catalog.Writable table, double share) {
        List<ByteBuffer> all = List.copyOf(keysOf(table));
        List<ByteBuffer> doomed = IntStream.range(0, all.size())
                .filter(index -> random.nextDouble() < (index < ColumnValues.COMMON ? share * share : share))
                .mapToObj(all::get)
                .toList();
        doomed.forEach(keysOf(table)::remove);
        return doomed.stream()
                .map(key -> RowChange.delete(table.store().id(), key.array()))
                .toList();
    }

    private Set<ByteBuffer> keysOf(Catalog.Writable table) {
        return present.computeIfAbsent(table.store().id(), _ -> new LinkedHashSet<>());
    }

    private Object[] row(Catalog.Writable table, int number) {
        List<Integer> key = table.definition().primaryKey();
        var slots = new Object[table.store().missingValues().size()];
        for (int position = 0; position < table.slots().size(); position++) {
            ColumnDefinition column = table.definition().columns().get(position);
            var slot = new StoredColumn(table.store().id(), table.slots().get(position));
            ColumnValues values = valuesOf(slot, column.type());
            boolean isNumbered = key.equals(List.of(position))
                    && (number < ColumnValues.COMMON || !values.isTested() || number % 4 != 0);
            slots[slot.position()] = isNumbered
                    ? numbered(column.type()).get(number)
                    : values.draw(random, !column.notNull() && !key.contains(position));
            if (extreme) {
                ValueMix.greatest(column.type()).ifPresent(value -> slots[slot.position()] = value);
            }
        }
        return slots;
    }

    private ColumnValues valuesOf(StoredColumn slot, Type type) {
        return columns.computeIfAbsent(
                slot,
                _ -> new ColumnValues(
                        type,
                        numbered(type),
                        oddities.computeIfAbsent(type, mix::oddities),
                        tested.getOrDefault(slot, new TestedValues.Tests()),
                        mix));
    }

    private List<Object> numbered(Type type) {
        return numbered.computeIfAbsent(
                type,
                _ -> IntStream.range(0, Math.max(keys, ColumnValues.COMMON))
                        .mapToObj(number -> ValueMix.numbered(number, type))
                        .toList());
    }
}
