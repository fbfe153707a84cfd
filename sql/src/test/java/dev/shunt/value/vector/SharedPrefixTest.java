package dev.shunt.value.vector;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SharedPrefixTest {
    /** The texts differ within a character, so a prefix may end there. */
    @Test
    void textsAreReadAndComparedWhole() {
        for (int seed = 0; seed < 600; seed++) {
            var random = new Random(new Random(seed).nextLong());
            String prefix = "p".repeat(seed);
            int distinct = 1 << random.nextInt(9);
            var texts = new String[2 + random.nextInt(100)];
            Arrays.setAll(
                    texts, _ -> random.nextInt(9) == 0 ? null : prefix + (char) (0x3040 + random.nextInt(distinct)));
            Utf8Vector given = inBytes(texts);
            var block = new PackedColumns(PackedColumns.pack(List.of(given), texts.length));
            Vector all = block.select(0, null, texts.length);
            Vector picked = block.select(0, Vectors.ascending(texts.length), texts.length);
            for (int row = 0; row < texts.length; row++) {
                assertThat(new Object[] {all.get(row), picked.get(row), block.get(0, row)})
                        .containsOnly((Object) texts[row]);
                int expected = Integer.signum(KeyOrder.compare(given, row, given, 0));
                assertThat(Integer.signum(block.compare(0, row, given, 0))).isEqualTo(expected);
                assertThat(Integer.signum(block.compare(0, row, given.decode(1), 0)))
                        .isEqualTo(expected);
            }
        }
    }

    @Test
    void isStoredOnce() {
        String[] urls = IntStream.range(0, 100)
                .mapToObj(id -> "https://example.com/orders/by-number/" + id)
                .toArray(String[]::new);
        assertThat(PackedColumns.pack(List.of(inBytes(urls)), urls.length).length)
                .isLessThan(700);
    }

    private static Utf8Vector inBytes(String[] texts) {
        var builder = new Utf8Builder(texts.length);
        assertThat(builder.trySetAll(0, new Vector.Coded(texts, Vectors.ascending(texts.length)), 0, texts.length))
                .isTrue();
        return builder.build();
    }
}
