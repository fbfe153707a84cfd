package dev.shunt.rehearsal;

import dev.shunt.algebra.Expiry;
import dev.shunt.algebra.TableDefinition.ColumnDefinition;
import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.RowChange;
import dev.shunt.dataflow.StoreId;
import dev.shunt.rehearsal.TestedValues.StoredColumn;
import dev.shunt.value.Date;
import dev.shunt.value.KeyCodec;
import dev.shunt.value.RowCodec;
import dev.shunt.value.Timestamp;
import dev.shunt.value.Type;
import dev.shunt.value.ZonedTimestamp;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Draws writes to base tables. The same plan always gets the same rows. */
final class RandomRows {
    /** Moved by these, dates stay at the ends of their months. */
    private static final int DAYS_OF_FOUR_YEARS = 1461;

    private final Random random;
    private final ValueMix mix;
    private final int keys;
    private final Map<StoredColumn, TestedValues.Tests> tested;
    private final Map<StoredColumn, ColumnValues> columns = new HashMap<>();
    private final Map<Type, List<Object>> numbered = new HashMap<>();
    private final Map<Type, List<Object>> oddities = new HashMap<>();
    private final Map<StoreId, Set<ByteBuffer>> present = new HashMap<>();
    private final int seed;
    private Optional<Crowd> awaited = Optional.empty();
    /** The keys of a crowd's rows. They stay until their table is emptied, so that its groups keep their sizes. */
    private final Map<StoreId, Set<ByteBuffer>> crowded = new HashMap<>();

    private boolean extreme;
    private long leapCycles;

    /** A table whose key is one column gets about {@code keys} rows. */
    RandomRows(ValueMix mix, int keys, Map<StoredColumn, TestedValues.Tests> tested, int seed) {
        this.random = new Random(mix.name().hashCode() + seed);
        this.mix = mix;
        this.keys = keys;
        this.tested = tested;
        this.seed = seed;
    }

    /** Its dates and timestamps are from this time on, as those of the clock must be, and so meet the clock's. */
    RandomRows from(Optional<Instant> floor) {
        leapCycles = floor.map(time ->
                        Math.ceilDiv(ChronoUnit.DAYS.between(ValueMix.BEFORE_ALL_MOMENTS, time), DAYS_OF_FOUR_YEARS))
                .orElse(0L);
        return this;
    }

    /** Its rows come with the first writes to its table. */
    RandomRows with(Crowd crowd) {
        awaited = Optional.of(crowd);
        return this;
    }

    /** Rows that are likely to meet in joins and pass filters, with the table's columns in their declared order. Nothing is written. */
    List<Object[]> likelyRows(Catalog.Writable table) {
        List<Integer> key = table.definition().primaryKey();
        var rows = new ArrayList<Object[]>();
        for (int number = 0; number < keys; number++) {
            var row = new Object[table.slots().size()];
            for (int position = 0; position < row.length; position++) {
                row[position] = key.equals(List.of(position))
                        ? numbered(table.definition().columns().get(position).type())
                                .get(number)
                        : valuesOf(table, position).drawLikely(random);
            }
            rows.add(row);
        }
        return rows;
    }

    ColumnValues valuesOf(Catalog.Writable table, int position) {
        return valuesOf(
                new StoredColumn(table.store().id(), table.slots().get(position)),
                table.definition().columns().get(position).type());
    }

    /**
     * Replaces all rows of a table. The new ones have the columns of {@code shape}, which may be another version of it. Those that it
     * lacks are drawn.
     */
    List<RowChange> replace(Catalog.Writable table, Catalog.Writable shape, List<Object[]> rows) {
        var changes = new ArrayList<>(deletes(table, 1));
        for (Object[] row : rows) {
            Object[] slots = row(table, random.nextInt(keys));
            for (int position = 0; position < table.slots().size(); position++) {
                int slot = table.slots().get(position);
                int given = shape.slots().indexOf(slot);
                if (given >= 0 && holdsSameValues(table, position, shape, given)) {
                    slots[slot] = row[given];
                }
            }
            changes.add(upsert(table, slots, keysOf(table)));
        }
        return changes;
    }

    private static boolean holdsSameValues(Catalog.Writable one, int position, Catalog.Writable other, int given) {
        ColumnDefinition column = one.definition().columns().get(position);
        ColumnDefinition otherColumn = other.definition().columns().get(given);
        return column.type().equals(otherColumn.type()) && column.notNull() == otherColumn.notNull();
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
                changes.add(upsert(table, row(table, number), keysOf(table)));
            }
        }
        awaited.filter(crowd -> crowd.table().equals(table.store().id())).ifPresent(crowd -> {
            awaited = Optional.empty();
            changes.addAll(upserts(table, crowd));
        });
        return changes;
    }

    /** Each group also gets some usual rows, which an edit may tell apart, and which come and go. */
    private List<RowChange> upserts(Catalog.Writable table, Crowd crowd) {
        var changes = new ArrayList<RowChange>();
        Set<ByteBuffer> staying = crowded.computeIfAbsent(table.store().id(), _ -> new LinkedHashSet<>());
        for (int group = 0; group < crowd.sizes().size(); group++) {
            int size = crowd.sizes().get(group);
            for (int member = 0; member < size + keys; member++) {
                boolean isUsual = member >= size;
                Object[] slots = member(table, crowd, seed + group, keys + changes.size(), isUsual);
                changes.add(upsert(table, slots, isUsual ? keysOf(table) : staying));
            }
        }
        return changes;
    }

    /** What is neither grouped, joined nor filtered by differs from row to row, for a count of distinct values. So does some part of the key. */
    private Object[] member(Catalog.Writable table, Crowd crowd, int turn, int number, boolean isUsual) {
        IntFunction<StoredColumn> slotAt =
                position -> new StoredColumn(table.store().id(), table.slots().get(position));
        List<Integer> key = table.definition().primaryKey();
        int counting = key.reversed().stream()
                .filter(position -> !crowd.alike().contains(slotAt.apply(position)))
                .findFirst()
                .orElse(key.getLast());
        var slots = new Object[table.store().missingValues().size()];
        for (int position = 0; position < table.slots().size(); position++) {
            ColumnDefinition column = table.definition().columns().get(position);
            StoredColumn slot = slotAt.apply(position);
            ColumnValues values = valuesOf(slot, column.type());
            boolean isAlike = crowd.alike().contains(slot);
            if (position == counting || !(isAlike || isUsual || values.isFiltered())) {
                slots[slot.position()] = ValueMix.serial(number, column.type());
            } else if (isUsual && !isAlike) {
                slots[slot.position()] = values.draw(random, !column.notNull() && !key.contains(position));
            } else {
                slots[slot.position()] = values.best(turn);
            }
        }
        return slots;
    }

    private static RowChange upsert(Catalog.Writable table, Object[] slots, Set<ByteBuffer> written) {
        byte[] key = KeyCodec.encode(
                table.store().keyColumns().stream().map(slot -> slots[slot]).toArray());
        written.add(ByteBuffer.wrap(key));
        return new RowChange(table.store().id(), key, RowCodec.encode(slots));
    }

    /** Deletes about this share of the table's rows, but fewer of the first, or little would get through a chain of joins. */
    List<RowChange> deletes(Catalog.Writable table, double share) {
        if (share == 1 && crowded.containsKey(table.store().id())) {
            keysOf(table).addAll(crowded.remove(table.store().id()));
        }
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
                        .mapToObj(number -> moved(ValueMix.numbered(number, type), type))
                        .toList());
    }

    private Object moved(Object value, Type type) {
        return value instanceof Date || value instanceof Timestamp || value instanceof ZonedTimestamp
                ? Expiry.valueAt(
                        Expiry.positionOf(value) + TimeUnit.DAYS.toMicros(leapCycles * DAYS_OF_FOUR_YEARS), type)
                : value;
    }
}
