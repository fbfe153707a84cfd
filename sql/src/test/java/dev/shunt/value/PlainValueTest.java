package dev.shunt.value;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class PlainValueTest {
    private static final List<String> TEXTS = List.of(
            ("|0|-0.00|.5|7.|127|32767|-32768|2147483647|-2147483648|999.99|999999999999999999|0.000000000000000001|t|f|true|false|abc"
                            + "|2024-02-29|0001-01-01|9999-12-31 23:59:59.999999|2024-02-29T10:00:00+02|1969-12-31 23:59:59|"
                            + "long".repeat(16))
                    .split("\\|"));
    private static final String EDITS = "00112599-+.: eé\0";

    static Stream<Type> types() {
        return Stream.concat(
                Stream.of("smallint", "int", "bigint", "numeric", "text", "boolean", "date", "timestamp")
                        .map(name -> Type.of(Type.Kind.named(name).orElseThrow())),
                Stream.of(
                        numeric(5, 2),
                        numeric(2, 2),
                        numeric(18, 0),
                        numeric(38, 10),
                        numeric(40, 20),
                        new Type(Type.Kind.VARCHAR, 3, 0)));
    }

    @ParameterizedTest
    @MethodSource("types")
    void whatItTakesIsEncodedAsItsParsedValueWouldBe(Type type) {
        var random = new Random(1);
        var plain = new PlainValue(type);
        int taken = 0;
        for (int round = 0; round < 30_000; round++) {
            String text = edited(TEXTS.get(round % TEXTS.size()), random);
            byte[] line = ("1" + text + "1").getBytes(UTF_8);
            if (plain.tryRead(line, 1, line.length - 1)) {
                Object value = ValueText.parse(text, type);
                var expected = new ByteWriter();
                RowCodec.write(expected, value);
                KeyCodec.write(expected, value);
                var actual = new ByteWriter();
                plain.write(actual);
                plain.writeKey(actual);
                assertThat(actual.toByteArray()).as(text).isEqualTo(expected.toByteArray());
                taken++;
            }
        }
        assertThat(taken).isGreaterThan(300);
    }

    private static Type numeric(int precision, int scale) {
        return new Type(Type.Kind.NUMERIC, precision, scale);
    }

    private static String edited(String text, Random random) {
        var edited = new StringBuilder(text);
        for (int edits = random.nextInt(3); edits > 0; edits--) {
            int at = random.nextInt(edited.length() + 1);
            int letter = random.nextInt(EDITS.length());
            edited.replace(at, at + random.nextInt(2), EDITS.substring(letter, letter + random.nextInt(2)));
        }
        return edited.toString();
    }
}
