package dev.shunt.rehearsal;

import dev.shunt.algebra.Relation;
import dev.shunt.database.ShardWork;
import dev.shunt.database.Snapshot;
import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.Flow;
import dev.shunt.dataflow.RowChange;
import dev.shunt.dataflow.StoreId;
import dev.shunt.expression.Expression;
import dev.shunt.rehearsal.TestedValues.StoredColumn;
import dev.shunt.value.KeyCodec;
import dev.shunt.value.LongValues;
import dev.shunt.value.RowCodec;
import dev.shunt.value.RowCursor;
import dev.shunt.value.Type;
import it.unimi.dsi.fastutil.HashCommon;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * A sample of the base tables: the rows at both ends of each table's key, which are often its oldest and its newest. So its cost does not
 * grow with the data.
 *
 * <p>Samples of two large tables do not meet in their join, and only a scan could find the rows that refer to a key. So a joined value whose
 * partner is not in the sample is folded onto one that is. Equal values stay equal, and all other columns are as they were.
 */
final class RealRows {
    /** Of one table, so that a {@link PlainEvaluation} can hold them. */
    private static final long MOST_LONG_BYTES = 512 << 10;

    /** From one end of a table, all of whose rows may be long. */
    private static final long MOST_BYTES_READ = 16 << 20;

    /** So that a small table of codes keeps all its rows in use. */
    private static final int FEWEST_PARTNERS = 50;

    private record Sample(Catalog.Writable table, List<Object[]> slots) {}

    private final Map<StoreId, Sample> samples = new LinkedHashMap<>();

    /** Of the {@code wanted} stores only the snapshot's tables count, and each gives about so many rows. */
    RealRows(Snapshot snapshot, Set<StoreId> wanted, int rows) {
        new TreeMap<>(snapshot.catalog().tables()).forEach((name, table) -> {
            if (wanted.contains(table.store().id())) {
                samples.put(table.store().id(), read(snapshot, name, rows));
            }
        });
    }

    /**
     * As writes to empty tables.
     *
     * @param crowding only one in so many partners is folded onto, which makes their groups as many times larger
     */
    List<RowChange> folded(JoinedColumns joins, int crowding) {
        var changes = new ArrayList<RowChange>();
        samples.forEach((id, sample) -> {
            List<Object[]> rows = sample.slots.stream().map(Object[]::clone).toList();
            for (int slot : sample.table.slots()) {
                targetOf(new StoredColumn(id, slot), joins)
                        .ifPresent(target -> fold(rows, slot, someValuesOf(target, crowding)));
            }
            byKey(sample.table, rows)
                    .forEach((key, slots) -> changes.add(new RowChange(id, key.array(), RowCodec.encode(slots))));
        });
        return changes;
    }

    private static Sample read(Snapshot snapshot, String name, int rows) {
        Catalog.Writable table = snapshot.catalog().tables().get(name);
        Flow flow = snapshot.catalog().relations().get(name).flows().getFirst();
        int ofAShard = Math.ceilDiv(rows / 2, snapshot.shardCount());
        var all = new Relation.Scan(
                name, flow.columns().stream().map(Expression::type).toList());
        var first = new Relation.Sort(all, List.of(), 0, OptionalLong.of(ofAShard));
        var found = new ArrayList<Object[]>();
        for (ShardWork.Order end : List.of(ShardWork.Order.DESCENDING, ShardWork.Order.ASCENDING)) {
            try (RowCursor cursor = snapshot.scan(flow, List.of(), new ShardWork(first, end, 0))
                    .orElseGet(() -> snapshot.scan(flow, List.of()))) {
                someOf(cursor, ofAShard * snapshot.shardCount()).forEach(row -> found.add(slotsOf(row, table)));
            }
        }
        return new Sample(table, List.copyOf(byKey(table, found).values()));
    }

    /** Of the first so many rows, those whose long values there is room for. */
    private static List<Object[]> someOf(RowCursor cursor, int most) {
        var kept = new ArrayList<Object[]>();
        long keptBytes = 0;
        long readBytes = 0;
        for (int read = 0; read < most && readBytes < MOST_BYTES_READ; read++) {
            Object[] row = cursor.next();
            if (row == null) {
                break;
            }
            long bytes = LongValues.bytesIn(row);
            readBytes += bytes;
            if (2 * (keptBytes + bytes) <= MOST_LONG_BYTES) {
                keptBytes += bytes;
                kept.add(row);
            }
        }
        return kept;
    }

    private static Object[] slotsOf(Object[] row, Catalog.Writable table) {
        var slots = new Object[table.store().missingValues().size()];
        for (int position = 0; position < row.length; position++) {
            slots[table.slots().get(position)] = row[position];
        }
        return slots;
    }

    private static Map<ByteBuffer, Object[]> byKey(Catalog.Writable table, List<Object[]> rows) {
        var byKey = new LinkedHashMap<ByteBuffer, Object[]>();
        for (Object[] slots : rows) {
            Object[] key =
                    table.store().keyColumns().stream().map(slot -> slots[slot]).toArray();
            byKey.putIfAbsent(ByteBuffer.wrap(KeyCodec.encode(key)), slots);
        }
        return byKey;
    }

    /** Of the slot and its partners, a table's whole key keeps its values, or else the first does. The others are folded onto it. */
    private Optional<StoredColumn> targetOf(StoredColumn slot, JoinedColumns joins) {
        return Stream.concat(
                        Stream.of(slot), joins.partnersOf(slot).stream().filter(partner -> fitsInto(partner, slot)))
                .min(Comparator.comparing((StoredColumn each) -> !isWholeKey(each))
                        .thenComparingInt(each -> each.store().number())
                        .thenComparingInt(StoredColumn::position))
                .filter(target -> !target.equals(slot) && !isWholeKey(slot));
    }

    private boolean isWholeKey(StoredColumn slot) {
        return samples.get(slot.store()).table.store().keyColumns().equals(List.of(slot.position()));
    }

    /** A plan may rely on all that a column's type promises. */
    private boolean fitsInto(StoredColumn given, StoredColumn slot) {
        Type wanted = typeOf(slot).orElseThrow();
        return typeOf(given)
                .filter(type -> type.equals(wanted) || (type.kind().integral() && wanted.equals(Type.BIGINT)))
                .isPresent();
    }

    /** Empty for a slot that the live tables lack. */
    private Optional<Type> typeOf(StoredColumn slot) {
        return Optional.ofNullable(samples.get(slot.store()))
                .map(Sample::table)
                .filter(table -> table.slots().contains(slot.position()))
                .map(table -> table.definition()
                        .columns()
                        .get(table.slots().indexOf(slot.position()))
                        .type());
    }

    private List<Object> someValuesOf(StoredColumn slot, int oneIn) {
        List<Object> values = samples.get(slot.store()).slots.stream()
                .map(slots -> slots[slot.position()])
                .filter(Objects::nonNull)
                .distinct()
                .toList();
        return values.subList(0, Math.min(values.size(), Math.max(FEWEST_PARTNERS, values.size() / oneIn)));
    }

    private static void fold(List<Object[]> rows, int slot, List<Object> partners) {
        var present = new HashSet<>(partners);
        for (Object[] slots : rows) {
            if (slots[slot] != null && !partners.isEmpty() && !present.contains(slots[slot])) {
                int hash = HashCommon.mix(Arrays.hashCode(KeyCodec.encode(new Object[] {slots[slot]})));
                slots[slot] = partners.get(Math.floorMod(hash, partners.size()));
            }
        }
    }
}
