package dev.shunt.operator.table;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.batch.PositionRange;
import dev.shunt.batch.Sizes;
import dev.shunt.dataflow.RowChange;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.expression.Expression;
import dev.shunt.operator.StoreOperator;
import dev.shunt.storage.StateReader;
import dev.shunt.storage.memory.MemoryState;
import dev.shunt.testing.Batches;
import dev.shunt.testing.EngineRig;
import dev.shunt.trace.RunStore;
import dev.shunt.trace.Space;
import dev.shunt.trace.Trace;
import dev.shunt.value.ByteReader;
import dev.shunt.value.KeyCodec;
import dev.shunt.value.RowCodec;
import dev.shunt.value.Type;
import dev.shunt.work.WorkContext;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Holds a table of many blocks against a sorted map. Its key is a text and a number, in the other order than its slots. */
class TableTest {
    private static final int SLOTS = 5;
    private static final Store.Table TABLE = new Store.Table(
            new StoreId(3), List.of(1, 0), Collections.nCopies(SLOTS, new Expression.Constant(null, Type.BIGINT)));
    private static final Space SPACE = Space.of(TABLE.id());
    private static final BitSet ALL_SLOTS = BitSet.valueOf(new long[] {(1 << SLOTS) - 1});
    private static final int NUMBERS = 4000;

    private final MemoryState state = new MemoryState();
    private final NavigableMap<byte[], List<Object>> model = new TreeMap<>(Arrays::compareUnsigned);
    private final Random random = new Random();

    private final TableOperator operator = new TableOperator(TABLE);
    private final WorkContext work = WorkContext.ofNode(Long.MAX_VALUE, Sizes.STANDARD);

    @ParameterizedTest(name = "seed {0}")
    @ValueSource(ints = {1, 2, 3, 4})
    void readsAndOldRowsAreThoseOfTheModel(int seed) {
        random.setSeed(seed);
        int longestText = seed % 2 == 0 ? 4 : 3000;
        for (int epoch = 0; epoch < 150; epoch++) {
            write(draw(epoch, longestText));

            compare(PositionRange.within(key(text(), random.nextInt(NUMBERS))));
            String text = text();
            compare(PositionRange.within(KeyCodec.encode(List.of(text))).from(key(text, random.nextInt(NUMBERS))));
            if (epoch % 15 == 0) {
                compare(PositionRange.ALL);
                state.checkpoint();
            }
        }
    }

    @Test
    void newKeysAmongOldOnesReadNoRow() {
        load();
        long read = work.rowsRead();

        for (long id = 0; id < NUMBERS; id += 20) {
            write(List.of(EngineRig.upsert(TABLE, 2 * id + 1, "a")));
        }

        assertThat(work.rowsRead() - read).as("only the writes themselves").isEqualTo(NUMBERS / 20);
    }

    @Test
    void scatteredUpdatesDoNotPileUp() {
        random.setSeed(1);
        load();

        for (long epoch = 0; epoch < 200; epoch++) {
            long value = epoch;
            write(random.longs(200, 0, NUMBERS)
                    .mapToObj(id -> EngineRig.upsert(TABLE, 2 * id, "a", value))
                    .toList());
            state.checkpoint();
            assertThat(storedRows(state)).isLessThanOrEqualTo(5 * NUMBERS);
        }
    }

    @Test
    void deletedRowsLeaveNothingBehind() {
        load();

        write(model.keySet().stream()
                .map(key -> RowChange.delete(TABLE.id(), key))
                .toList());
        for (int round = 0; round < 3; round++) {
            state.checkpoint();
            state.seal().close();
        }

        assertThat(storedRows(state)).isZero();
    }

    private void load() {
        write(LongStream.range(0, NUMBERS)
                .mapToObj(id -> EngineRig.upsert(TABLE, 2 * id, "a"))
                .toList());
        state.checkpoint();
    }

    /** Scattered writes, or a run of neighbours that may be all deletions. Rows grow wider as columns are added. */
    private List<RowChange> draw(int epoch, int longestText) {
        boolean isRun = random.nextInt(3) == 0;
        int deletesInTen = isRun && random.nextInt(3) == 0 ? 10 : 2;
        String runText = text();
        long next = random.nextInt(NUMBERS);
        var writes = new ArrayList<RowChange>();
        for (int left = random.nextInt(isRun ? 2500 : 100); left >= 0; left--) {
            long number = isRun ? next++ : random.nextInt(NUMBERS);
            String text = isRun ? runText : text();
            Object[] row = {
                number,
                text,
                "x".repeat(random.nextInt(random.nextInt(20) == 0 ? longestText : 2)),
                random.nextInt(9) == 0 ? null : BigDecimal.valueOf(random.nextInt(500), epoch < 100 ? 2 : 3),
                (long) epoch
            };
            writes.add(
                    random.nextInt(10) < deletesInTen
                            ? RowChange.delete(TABLE.id(), key(text, number))
                            : EngineRig.upsert(TABLE, Arrays.copyOf(row, 3 + epoch / 50)));
        }
        return writes;
    }

    private String text() {
        return List.of("", "a", "ab").get(random.nextInt(3));
    }

    private static byte[] key(String text, long number) {
        return KeyCodec.encode(List.of(text, number));
    }

    private void write(List<RowChange> writes) {
        var expected = new HashMap<List<Object>, Long>();
        for (RowChange write : writes) {
            List<Object> old = write.deletes()
                    ? model.remove(write.key())
                    : model.put(
                            write.key(),
                            Arrays.asList(Arrays.copyOf(RowCodec.readRow(new ByteReader(write.row())), SLOTS)));
            count(expected, old, -1);
            count(expected, model.get(write.key()), 1);
        }
        Map<String, Trace> additions = operator.additions(TableWrites.of(writes), work);
        boolean isRead = writes.size() % 3 != 2;
        StoreOperator.Update update = isRead
                ? operator.apply(state.traces(SPACE), additions, ALL_SLOTS, RunStore.HEAP, work)
                : operator.attach(state.traces(SPACE), additions, RunStore.HEAP, work);
        var changes = new HashMap<List<Object>, Long>();
        Batches.rows(update).forEach(change -> count(changes, change.row(), change.weight()));
        assertThat(changes).isEqualTo(isRead ? expected : Map.of());
        state.put(SPACE, update.after());
        state.seal().close();
    }

    private static void count(Map<List<Object>, Long> weights, List<Object> row, long weight) {
        if (row != null) {
            weights.merge(row, weight, (sum, more) -> sum + more == 0 ? null : sum + more);
        }
    }

    private void compare(PositionRange range) {
        assertThat(Batches.rows(operator.rows(state.traces(SPACE)).read(List.of(range), ALL_SLOTS, work)))
                .isEqualTo(model.entrySet().stream()
                        .filter(row -> range.contains(row.getKey()))
                        .map(row -> new Batches.Weighted(row.getValue(), 1))
                        .toList());
    }

    private static long storedRows(StateReader state) {
        return state.traces(Space.of(TABLE.id())).values().stream()
                .mapToLong(Trace::storedRows)
                .sum();
    }
}
