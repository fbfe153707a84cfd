package dev.shunt.value;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.value.Type.Kind;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class CodecsTest {
    private static final int[] CHARACTERS = {0, 1, 2, 'a', 'b', 0x7F, 0xE9, 0xFB01, 0x1F600};
    private static final double[] SPECIAL_DOUBLES = {0.0, -0.0, Double.NaN, Double.NEGATIVE_INFINITY, Double.MIN_VALUE};

    private final Random random = new Random(1);
    private int leastCharacter;

    static Stream<Kind> kinds() {
        return Stream.of(
                Kind.BOOLEAN,
                Kind.BIGINT,
                Kind.NUMERIC,
                Kind.DOUBLE,
                Kind.TEXT,
                Kind.DATE,
                Kind.TIMESTAMP,
                Kind.INTERVAL,
                Kind.TIMESTAMPTZ,
                Kind.TIME,
                Kind.REAL,
                Kind.CHAR,
                Kind.UUID,
                Kind.JSONB,
                Kind.NUMERIC_ARRAY,
                Kind.TEXT_ARRAY);
    }

    @ParameterizedTest
    @MethodSource("kinds")
    void rowsComeBackExactly(Kind kind) {
        for (int i = 0; i < 5000; i++) {
            Object[] row = {value(kind), null, value(kind)};
            byte[] bytes = RowCodec.encode(row);
            assertThat(RowCodec.decode(bytes)).isEqualTo(row);
            var in = new ByteReader(bytes);
            assertThat(in.readVarInt()).isEqualTo(row.length);
            RowCodec.skip(in);
            RowCodec.skip(in);
            assertThat(RowCodec.read(in)).isEqualTo(row[2]);
        }
    }

    @ParameterizedTest
    @MethodSource("kinds")
    void keysSortAsTheirValuesWhateverFollows(Kind kind) {
        for (int i = 0; i < 20_000; i++) {
            Object left = value(kind);
            Object right = random.nextInt(8) == 0 ? KeyCodec.canonical(left) : value(kind);
            boolean descending = random.nextBoolean();
            int order = Integer.signum(Values.compare(left, right)) * (descending ? -1 : 1);
            int byBytes = Arrays.compareUnsigned(key(left, descending, 0xFF), key(right, descending, 0));
            assertThat(Integer.signum(byBytes)).as("%s and %s", left, right).isEqualTo(order == 0 ? 1 : order);
            assertThat(KeyCodec.canonical(left).equals(KeyCodec.canonical(right)))
                    .isEqualTo(order == 0);
        }
    }

    @Test
    void veryLongArraysThatDifferOnlyAtTheirEndsKeepTheirOwnKeys() {
        for (String last : List.of("a", "b", "a")) {
            ArrayValue array = ArrayValue.of(
                    Stream.concat(Stream.generate(() -> "some text").limit(40_000), Stream.of(last)));
            Object[] stored = RowCodec.decode(RowCodec.encode(new Object[] {array}));

            assertThat(KeyCodec.read(new ByteReader(KeyCodec.encode(stored)))).isEqualTo(array);
            assertThat(KeyCodec.encode(List.of(array))).isEqualTo(KeyCodec.encode(stored));
        }
    }

    /** Values that have been stored stay in their bytes if they are long, or are JSON. */
    @ParameterizedTest
    @MethodSource("kinds")
    void soDoStoredValuesAndLongArraysOfThem(Kind kind) {
        for (int i = 0; i < 300; i++) {
            List<Object> start = Stream.generate(() -> value(kind)).limit(60).toList();
            Object[] arrays = Stream.generate(() -> ArrayValue.of(Stream.concat(
                            start.stream(), Stream.generate(() -> value(kind)).limit(random.nextInt(3)))))
                    .limit(2)
                    .toArray();
            Object[] stored = RowCodec.decode(RowCodec.encode(arrays));
            int byKeys =
                    Arrays.compareUnsigned(KeyCodec.encode(List.of(arrays[0])), KeyCodec.encode(List.of(arrays[1])));

            assertThat(KeyCodec.encode(stored)).isEqualTo(KeyCodec.encode(arrays));
            assertThat(Integer.signum(Values.compare(stored[0], stored[1]))).isEqualTo(Integer.signum(byKeys));
        }
    }

    @ParameterizedTest
    @MethodSource("kinds")
    void theKeyOfAVeryLongArrayIsThatOfItsElementsEachTime(Kind kind) {
        ArrayValue array = ArrayValue.of(Stream.generate(() -> value(kind)).limit(10_000));
        Object stored = RowCodec.decode(RowCodec.encode(new Object[] {array}))[0];

        for (Object same : List.of(array, stored, array)) {
            var key = new ByteReader(KeyCodec.encode(List.of(same)));
            assertThat(KeyCodec.read(key)).isEqualTo(array.canonical());
            assertThat(key.hasRemaining()).isFalse();
        }
    }

    @Test
    void aJsonArrayThatIsMadeInItsBytesEqualsOneOfNodes() {
        List<Jsonb> elements =
                Stream.generate(() -> (Jsonb) value(Kind.JSONB)).limit(1_000).toList();
        var ofNodes = new Jsonb(elements.stream().map(Jsonb::node).toList());

        Jsonb packed = Jsonb.packedArrayOf(elements.size(), elements.stream());

        assertThat(packed).isEqualTo(ofNodes).hasToString(ofNodes.toString());
        assertThat(packed.key()).isEqualTo(ofNodes.key());
    }

    @ParameterizedTest
    @MethodSource("kinds")
    void keysComeBackCanonical(Kind kind) {
        for (int i = 0; i < 5000; i++) {
            Object value = value(kind);
            byte[] key = key(value, random.nextBoolean(), 0);
            var reading = new ByteReader(key);
            var skipping = new ByteReader(key);
            assertThat(KeyCodec.read(reading)).isEqualTo(KeyCodec.canonical(value));
            KeyCodec.skip(skipping);
            assertThat(List.of(reading.remaining(), skipping.remaining())).containsOnly(1);
            assertThat(KeyCodec.end(key, 0)).isEqualTo(key.length - 1);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void nullGoesWhereItIsAskedTo(boolean nullsFirst) {
        var out = new ByteWriter();
        KeyCodec.write(out, null, /* descending= */ true, nullsFirst);
        assertThat(KeyCodec.read(new ByteReader(out.toByteArray()))).isNull();
        assertThat(kinds())
                .allMatch(kind ->
                        (Arrays.compareUnsigned(out.toByteArray(), key(value(kind), true, 0)) < 0) == nullsFirst);
    }

    @ParameterizedTest
    @MethodSource("kinds")
    void textReadsBackAsTheSameValue(Kind kind) {
        for (int i = 0; i < 5000; i++) {
            leastCharacter = 1; // No text may hold a zero.
            Object storable = value(kind);
            assertThat(ValueText.parse(ValueText.format(storable), Type.of(kind)))
                    .isEqualTo(storable);
        }
    }

    private static byte[] key(Object value, boolean descending, int next) {
        var out = new ByteWriter(0);
        KeyCodec.write(out, value, descending, /* nullsFirst= */ false);
        out.writeByte(next);
        return out.toByteArray();
    }

    private Object value(Kind kind) {
        return switch (kind) {
            case BOOLEAN -> random.nextBoolean();
            case NUMERIC ->
                new BigDecimal(
                        BigInteger.valueOf(integer())
                                .multiply(BigInteger.TEN.pow(random.nextInt(4) * random.nextInt(9)))
                                .add(BigInteger.valueOf(random.nextInt(2))),
                        random.nextInt(6) * random.nextInt(9));
            case DOUBLE ->
                random.nextInt(4) == 0
                        ? SPECIAL_DOUBLES[random.nextInt(SPECIAL_DOUBLES.length)]
                        : Math.scalb((double) integer(), random.nextInt(-1100, 950));
            case TEXT -> {
                var text = new StringBuilder(random.nextInt(4) == 0 ? "x".repeat(random.nextInt(55, 70)) : "");
                random.ints(random.nextInt(4), leastCharacter, CHARACTERS.length)
                        .forEach(index -> text.appendCodePoint(CHARACTERS[index]));
                yield text.toString();
            }
            case DATE -> new Date((int) (integer() % 2_000_000));
            case TIMESTAMP -> new Timestamp(integer() / 64);
            case INTERVAL -> new Interval((int) integer(), (int) integer(), integer());
            case TIMESTAMPTZ -> new ZonedTimestamp(integer() / 64);
            case TIME -> new Time(Math.floorMod(integer(), Gregorian.MICROS_PER_DAY));
            case REAL -> new Real(((Double) value(Kind.DOUBLE)).floatValue());
            case CHAR -> new PaddedText(value(Kind.TEXT) + " ".repeat(random.nextInt(3)));
            case UUID -> new Uuid(integer(), integer());
            case JSONB -> new Jsonb(node());
            case NUMERIC_ARRAY, TEXT_ARRAY ->
                ArrayValue.of(Stream.generate(() -> random.nextInt(5) == 0 ? null : value(kind.element()))
                        .limit(random.nextInt(3)));
            default -> integer();
        };
    }

    private Object node() {
        return switch (random.nextInt(6)) {
            case 0 -> null;
            case 1 -> Stream.generate(this::node).limit(random.nextInt(3)).toList();
            case 2 -> {
                Map<String, Object> members = Jsonb.newObject();
                members.put((String) value(Kind.TEXT), node());
                yield members;
            }
            default -> value(List.of(Kind.BOOLEAN, Kind.NUMERIC, Kind.TEXT).get(random.nextInt(3)));
        };
    }

    /** Every length is as likely as any other. */
    private long integer() {
        return random.nextLong() >> random.nextInt(Long.SIZE);
    }
}
