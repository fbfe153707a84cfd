package dev.shunt.engine.table;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.batch.Sizes;
import dev.shunt.dataflow.RowChange;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.engine.row.Keys;
import dev.shunt.storage.memory.MemoryState;
import dev.shunt.testing.EngineRig;
import dev.shunt.value.KeyCodec;
import dev.shunt.value.vector.Vector;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Holds a table of many blocks against a sorted map. Its key is a text and a number, in the other order than its slots. */
class TableTest {
    private static final Store.Table TABLE = new Store.Table(new StoreId(3), List.of(1, 0), List.of());
    private static final TableSpaces SPACES = TableSpaces.of(TABLE.id());
    private static final int NUMBERS = 4000;

    private final MemoryState state = new MemoryState();
    private final NavigableMap<byte[], byte[]> model = new TreeMap<>(Arrays::compareUnsigned);
    private final Random random = new Random();

    TableTest() {
        SPACES.all().forEach(state::create);
    }

    @ParameterizedTest(name = "seed {0}")
    @ValueSource(ints = {1, 2, 3, 4})
    void readsAndOldRowsAreThoseOfTheModel(int seed) {
        random.setSeed(seed);
        int longestText = seed % 2 == 0 ? 4 : 3000;
        for (int epoch = 0; epoch < 150; epoch++) {
            write(draw(epoch, longestText));
            List<byte[]> keys = Stream.generate(() -> key(text(), random.nextInt(NUMBERS)))
                    .limit(40)
                    .toList();
            assertThat(new TableReader(TABLE, state).getAll(keys))
                    .isDeepEqualTo(keys.stream().map(model::get).toArray(byte[][]::new));
            compare(keys.getFirst(), Keys.EMPTY);
            compare(Keys.leading(keys.get(1), 1), keys.get(2));
            if (epoch % 15 == 0) {
                compare(Keys.EMPTY, Keys.EMPTY);
            }
        }
        assertThat(state.size(SPACES.directory())).isGreaterThan(4);

        write(model.keySet().stream()
                .map(key -> RowChange.delete(TABLE.id(), key))
                .toList());

        assertThat(SPACES.all().stream().mapToInt(state::size).sum())
                .as("only the next block's number")
                .isEqualTo(1);
    }

    @Test
    void aTableThatGrowsAtItsEndHasFullBlocksAndReadsNoneOfThem() {
        for (long first = 0; first < 10 * Vector.MOST_ROWS; first += 256) {
            write(LongStream.range(first, first + 256)
                    .mapToObj(id -> EngineRig.upsert(TABLE, id, "a"))
                    .toList());
        }
        long read = state.usage(SPACES.blocks()).read();

        write(List.of(EngineRig.upsert(TABLE, 0L, "b")));

        assertThat(state.size(SPACES.directory())).isEqualTo(10);
        assertThat(state.usage(SPACES.blocks()).read()).isEqualTo(read);
    }

    @Test
    void newKeysAmongOldOnesSeldomHaveABlockRead() {
        write(LongStream.range(0, NUMBERS)
                .mapToObj(id -> EngineRig.upsert(TABLE, 2 * id, "a"))
                .toList());
        long read = state.usage(SPACES.blocks()).read();

        for (long id = 0; id < NUMBERS; id += 20) {
            write(List.of(EngineRig.upsert(TABLE, 2 * id + 1, "a")));
        }

        assertThat(state.usage(SPACES.blocks()).read() - read).isLessThan(NUMBERS / 20 / 8);
    }

    @Test
    void scatteredUpdatesNeverLeaveMoreThanAnEighthLoose() {
        random.setSeed(1);
        write(LongStream.range(0, NUMBERS)
                .mapToObj(id -> EngineRig.upsert(TABLE, id, "a"))
                .toList());

        for (long epoch = 0; epoch < 100; epoch++) {
            long value = epoch;
            write(random.longs(50, 0, NUMBERS)
                    .mapToObj(id -> EngineRig.upsert(TABLE, id, "a", value))
                    .toList());

            assertThat(state.size(SPACES.pending())).isLessThanOrEqualTo(NUMBERS / 8);
        }
        assertThat(state.usage(SPACES.blocks()).written()).isLessThan(200);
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
        var latest = new TreeMap<byte[], RowChange>(Arrays::compareUnsigned);
        writes.forEach(write -> latest.put(write.key(), write));
        var expected = new ArrayList<String>();
        latest.forEach((key, write) -> {
            byte[] old = write.deletes() ? model.remove(key) : model.put(key, write.row());
            if (!Arrays.equals(old, model.get(key))) {
                expected.add(show(key, old));
            }
        });
        if (writes.size() % 3 == 2) {
            new TableWriter(TABLE, state, Sizes.STANDARD.blockRows()).overwrite(writes);
            return;
        }
        var observed = new ArrayList<String>();
        new TableWriter(TABLE, state, Sizes.STANDARD.blockRows())
                .write(writes, (write, old) -> observed.add(show(write.key(), old)));
        assertThat(observed).isEqualTo(expected);
    }

    private void compare(byte[] prefix, byte[] from) {
        var rows = new ArrayList<String>();
        try (MergedBlocks mergedBlocks = new TableReader(TABLE, state).scan(prefix, from)) {
            for (MergedBlock merged = mergedBlocks.next(); merged != null; merged = mergedBlocks.next()) {
                for (int place = 0; place < merged.size(); place++) {
                    rows.add(show(merged.key(place), merged.row(place)));
                }
            }
        }
        assertThat(rows)
                .isEqualTo(model.tailMap(from).entrySet().stream()
                        .filter(row -> Keys.startsWith(row.getKey(), prefix))
                        .map(row -> show(row.getKey(), row.getValue()))
                        .toList());
    }

    private static String show(byte[] key, byte[] row) {
        return HexFormat.of().formatHex(key) + " " + (row == null ? null : Arrays.hashCode(row));
    }
}
