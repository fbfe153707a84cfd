package dev.shunt.value;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class PackedTest {
    private static final int ROWS = 100;

    static List<Named<Datum>> longValues() {
        String track = IntStream.range(0, 5_000)
                .mapToObj("{\"t\": %d.50, \"at\": [[], {}, null, true], \"é\": \"\\n\"}"::formatted)
                .collect(Collectors.joining(",", "[", "]"));
        return List.of(
                Named.of("a JSONB", JsonText.parse(track)),
                Named.of("an array", ArrayValue.of(LongStream.range(0, 50_000).boxed())),
                Named.of("an array of JSONB", ArrayValue.of(Stream.of(JsonText.parse(track), null))));
    }

    @ParameterizedTest
    @MethodSource("longValues")
    void decodedRowsTakeAboutAsMuchAsTheirBytes(Datum value) {
        byte[] encoded = RowCodec.encode(new Object[] {value});
        long before = liveBytes();

        List<Object[]> rows =
                Stream.generate(() -> RowCodec.decode(encoded)).limit(ROWS).toList();
        rows.forEach(row -> assertThat(((Datum) row[0]).key()).isNotEmpty());

        assertThat(liveBytes() - before).isLessThan(3L * ROWS * encoded.length);
        assertThat(rows).hasSize(ROWS);
    }

    @ParameterizedTest
    @MethodSource("longValues")
    void aDecodedValueIsTheSameInEveryWay(Datum value) {
        byte[] encoded = RowCodec.encode(new Object[] {value});

        var decoded = (Datum) RowCodec.decode(encoded)[0];

        assertThat(decoded.text(Zone.UTC)).isEqualTo(value.text(Zone.UTC));
        assertThat(decoded).isEqualTo(value).hasSameHashCodeAs(value);
        assertThat(value).isEqualTo(decoded);
        assertThat(decoded.key()).isEqualTo(value.key());
        assertThat(RowCodec.encode(new Object[] {decoded})).isEqualTo(encoded);
    }

    private static long liveBytes() {
        var memory = ManagementFactory.getMemoryMXBean();
        memory.gc();
        return memory.getHeapMemoryUsage().getUsed();
    }
}
