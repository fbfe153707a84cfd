package dev.shunt.sources.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunt.admin.SourceSpec;
import dev.shunt.admin.SourceSpec.Decimals;
import dev.shunt.admin.SourceSpec.Format;
import dev.shunt.admin.SourceSpec.Timestamps;
import dev.shunt.algebra.TableDefinition;
import dev.shunt.algebra.TableDefinition.ColumnDefinition;
import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.expression.Expression;
import dev.shunt.sources.avro.TopicSchemas;
import dev.shunt.sources.sink.Halt;
import dev.shunt.sources.sink.Target;
import dev.shunt.sources.sink.Unreadable;
import dev.shunt.value.Type;
import dev.shunt.value.ValueText;
import java.util.List;
import java.util.Optional;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.NullSource;
import org.junit.jupiter.params.provider.ValueSource;

class RecordDecoderTest {
    private static final Type MONEY = new Type(Type.Kind.NUMERIC, 10, 2);

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            NUMERIC   | org.apache.kafka.connect.data.Decimal   | "MDk="                        | 12.345
            NUMERIC   | org.apache.kafka.connect.data.Decimal   | "z8c="                        | -12.345
            NUMERIC   | org.apache.kafka.connect.data.Decimal   | 12.340                        | 12.340
            NUMERIC   | io.debezium.data.VariableScaleDecimal   | {"scale":1,"value":"MDk="}    | 1234.5
            NUMERIC   | none                                    | "1234"                        | 1234
            DOUBLE    | org.apache.kafka.connect.data.Decimal   | "MDk="                        | 12.345
            DATE      | io.debezium.time.Date                   | 19783                         | 2024-03-01
            DATE      | org.apache.kafka.connect.data.Date      | -1                            | 1969-12-31
            DATE      | io.debezium.time.Date                   | -719163                       | 0001-12-31 BC
            TIMESTAMP | io.debezium.time.Timestamp              | 1709254923456                 | 2024-03-01 01:02:03.456
            TIMESTAMP | io.debezium.time.MicroTimestamp         | -1                            | 1969-12-31 23:59:59.999999
            TIMESTAMP | io.debezium.time.MicroTimestamp         | 1709251200000000              | 2024-03-01 00:00:00
            TIMESTAMP | io.debezium.time.NanoTimestamp          | 1709254923456789000           | 2024-03-01 01:02:03.456789
            TIMESTAMP | io.debezium.time.ZonedTimestamp         | "2024-03-01T01:02:03.5+02:00" | 2024-02-29 23:02:03.5
            TIMESTAMP | io.debezium.time.IsoTimestamp           | "2024-03-01T01:02:03Z"        | 2024-03-01 01:02:03
            TIME      | none                                    | "01:00:00.5+02:30"            | 22:30:00.5
            TIME      | io.debezium.time.ZonedTime              | "08:00:00Z"                   | 08:00:00
            TIME      | none                                    | "24:00"                       | 24:00:00
            TIME_ARRAY | none                                   | "{10:00-05,NULL}"             | {15:00:00,NULL}
            TIMESTAMP_ARRAY | none                              | "{2024-03-01T01:00+02}"       | {"2024-02-29 23:00:00"}
            DATE      | io.debezium.time.IsoDate                | "2024-03-01Z"                 | 2024-03-01
            INTERVAL  | io.debezium.time.MicroDuration          | 90500000                      | 00:01:30.5
            INTERVAL  | io.debezium.time.Interval               | "P1Y2M3DT4H5M6.78S"           | 1 year 2 mons 3 days 04:05:06.78
            BOOLEAN   | none                                    | true                          | t
            TEXT      | none                                    | {"a":[1.10]}                  | {"a":[1.10]}
            """)
    void aSchemaSaysHowAValueIsEncoded(Type.Kind kind, String name, String json, String expected) {
        RecordDecoder decoder = decoder(Format.DEBEZIUM, Type.of(kind), null, null);
        // The second time, the schema is not parsed.
        assertThat(value(decoder, wrapped(name, json))).isEqualTo(expected);
        assertThat(value(decoder, wrapped(name, json))).isEqualTo(expected);
    }

    @Test
    void aNewSchemaReplacesTheLast() {
        RecordDecoder decoder = decoder(Format.DEBEZIUM, Type.TIMESTAMP, null, null);
        assertThat(value(decoder, wrapped("io.debezium.time.Timestamp", "1000")))
                .isEqualTo("1970-01-01 00:00:01");
        assertThat(value(decoder, wrapped("io.debezium.time.MicroTimestamp", "1000")))
                .isEqualTo("1970-01-01 00:00:00.001");
        assertThatThrownBy(() -> value(decoder, wrapped("io.debezium.time.MicroTimestamp", "1000") + "}"))
                .isInstanceOf(Unreadable.class);
    }

    @Test
    void withoutASchemaTheSettingsSayAndNothingIsGuessed() {
        assertThat(value(decoder(Format.DEBEZIUM, MONEY, Decimals.STRING, null), change("\"1234\"")))
                .isEqualTo("1234.00");
        assertThat(value(decoder(Format.DEBEZIUM, MONEY, Decimals.PRECISE, null), change("\"1234\"")))
                .isEqualTo("-26588.24");
        assertThat(value(decoder(Format.DEBEZIUM, Type.TIMESTAMP, null, Timestamps.MILLIS), change("1000")))
                .isEqualTo("1970-01-01 00:00:01");
        assertThatThrownBy(() -> value(decoder(Format.DEBEZIUM, MONEY, null, null), change("\"1234\"")))
                .hasMessageContaining("set decimals");
        assertThatThrownBy(() -> value(decoder(Format.JSON, Type.TIMESTAMP, null, null), "{\"v\":1000}"))
                .hasMessageContaining("set timestamps");
    }

    @Test
    void aPlainNumberKeepsAllItsDigitsAndAMissingFieldTakesTheDefault() {
        RecordDecoder decoder = decoder(Format.JSON, Type.NUMERIC, null, null);
        assertThat(value(decoder, "{\"id\":1,\"v\":0.12345678901234567890120,\"other\":[]}"))
                .isEqualTo("0.12345678901234567890120");
        assertThat(value(decoder, "{\"id\":1}")).isNull();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "7",
                "\"7\"",
                "{\"id\":7}",
                "{\"schema\":{\"type\":\"int32\"},\"payload\":7}",
                "{\"schema\":{},\"payload\":{\"id\":7}}"
            })
    void aTombstoneDeletesByItsKey(String key) {
        var delete = (Effect.Delete) decode(decoder(Format.JSON, MONEY, null, null), key, null);
        assertThat(delete.key()[0]).isEqualTo(7L);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "{",
                "[]",
                "{\"id\":1}",
                "{\"op\":\"c\"}",
                "{\"op\":\"c\",\"after\":{\"id\":1}} {}",
                "{\"op\":\"c\",\"after\":{\"id\":1.5}}",
                "{\"op\":\"c\",\"after\":{\"v\":1e999999999}}",
                "{\"op\":\"c\",\"after\":{\"v\":1e99999999999}}",
                "{\"op\":\"c\",\"after\":{\"v\":\"\"}}",
                "{\"op\":\"c\",\"after\":{\"v\":\"!\"}}",
                "{\"op\":\"c\",\"after\":{\"v\":{\"scale\":-2000000000,\"value\":\"AQ==\"}}}"
            })
    void whatIsNotAChangeIsUnreadable(String value) {
        assertThatThrownBy(() -> value(decoder(Format.DEBEZIUM, MONEY, Decimals.PRECISE, null), value))
                .isInstanceOf(Unreadable.class);
    }

    @Test
    void aFlattenedRowMayBeMarkedAsDeleted() {
        RecordDecoder decoder = decoder(Format.JSON, MONEY, null, null);
        assertThat(value(decoder, "{\"id\":7,\"v\":1,\"__deleted\":\"false\"}")).isEqualTo("1.00");
        assertThat(decode(decoder, null, "{\"id\":7,\"__deleted\":\"true\"}")).isInstanceOf(Effect.Delete.class);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "2024-01-01 12:00:00+02:00",
                "2024-01-01T12:00:00+0200",
                "2024-01-01T12:00+02",
                "2024-01-01 05:00:00 -05",
                "2024-01-01 10:00:00"
            })
    void aZoneBecomesUtcHoweverItIsSpelt(String time) {
        assertThat(value(decoder(Format.DEBEZIUM, Type.TIMESTAMP, null, null), change('"' + time + '"')))
                .isEqualTo("2024-01-01 10:00:00");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            TEXT_ARRAY | ["__debezium_unavailable_value"]
            INT_ARRAY  | [95,95,100,101,98,101,122,105,117,109,95,117,110,97,118,97,105,108,97,98,108,101,95,118,97,108,117,101]
            JSONB      | {"__debezium_unavailable_value":"__debezium_unavailable_value"}
            """)
    void aPlaceholderOfAnyTypeKeepsTheValue(Type.Kind kind, String json) {
        var upsert = (Effect.Upsert) decode(decoder(Format.DEBEZIUM, Type.of(kind), null, null), "1", change(json));
        assertThat(upsert.unchanged()).containsExactly(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"\"a\\ud83d\"", "\"\\ude00a\"", "{\"a\":[\"\\ud83d\"]}"})
    void halfACharacterIsUnreadable(String json) {
        RecordDecoder decoder = decoder(Format.DEBEZIUM, Type.TEXT, null, null);
        assertThatThrownBy(() -> value(decoder, change(json))).isInstanceOf(Unreadable.class);
        assertThat(value(decoder, change("\"\\ud83d\\ude00\""))).isEqualTo(Character.toString(0x1F600));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            INT       | "7"                                    | "007"
            DATE      | "2024-01-01T00:00:00+01:00"            | "2024-01-01T10:00:00Z"
            TIMESTAMP | "2024-01-01T10:00:00.123456000+01:00"  | "2024-01-01T10:00:00.123456001Z"
            DOUBLE    | 9007199254740992                       | 9007199254740993
            """)
    void aKeyThatCouldBecomeAnothersIsUnreadable(Type.Kind kind, String exact, String inexact) {
        RecordDecoder decoder = decoder(Format.JSON, Type.of(kind), Type.INT, null, null);
        assertThat(value(decoder, "{\"v\":1,\"id\":" + exact + "}")).isEqualTo("1");
        assertThatThrownBy(() -> value(decoder, "{\"v\":1,\"id\":" + inexact + "}"))
                .isInstanceOf(Unreadable.class);
        assertThatThrownBy(() -> decode(decoder(Format.JSON, Type.of(kind), Type.INT, null, null), inexact, null))
                .isInstanceOf(Unreadable.class);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            TEXT   | 0.00000012                   | 0.00000012
            TEXT   | 1e2                          | 1e2
            JSON   | {"a":[0.00000012,1.2E-7,-1]} | {"a":[0.00000012,1.2E-7,-1]}
            BIGINT | 1.2345678E7                  | 12345678
            """)
    void aNumberInATextIsAsItWasWritten(Type.Kind kind, String json, String expected) {
        assertThat(value(decoder(Format.JSON, Type.of(kind), null, null), "{\"v\":" + json + "}"))
                .isEqualTo(expected);
    }

    @ParameterizedTest
    @ValueSource(strings = {"\"a\"", "{\"version\":1}"})
    void aRowOfASchemaAndAPayloadIsNoWrapper(String schema) {
        String row = "{\"schema\":" + schema + ",\"payload\":{\"id\":2}}";
        assertThat(new JsonDocuments().parse(row.getBytes(UTF_8)).payload()).hasToString(row);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            DATE      | 19723         | 2024-01-01
            DATE      | 20240101      | 2024-01-01
            TIMESTAMP | 1704067200000 | 2024-01-01 00:00:00
            """)
    void aTombstonesKeyMayBeACount(Type.Kind kind, String key, String expected) {
        var delete = (Effect.Delete)
                decode(decoder(Format.JSON, Type.of(kind), Type.INT, null, Timestamps.MILLIS), key, null);
        assertThat(ValueText.format(delete.key()[0])).isEqualTo(expected);
    }

    @ParameterizedTest
    @NullSource
    @ValueSource(strings = {"{\"origin\":1}", "{\"tenant\":1,\"id\":1}", "2", "Struct{id=1}"})
    void aChangeWithAnotherKeyStopsTheSource(String key) {
        assertThatThrownBy(() -> decode(decoder(Format.DEBEZIUM, Type.INT, null, null), key, change("5")))
                .isInstanceOf(Halt.class)
                .hasMessageContaining("the key of t is (id)");
    }

    @Test
    void aDeletionNeverTakesItsKeyFromItsOldRow() {
        RecordDecoder decoder = decoder(Format.DEBEZIUM, Type.INT, null, null);
        String deletion = "{\"op\":\"d\",\"before\":{\"id\":0,\"v\":2}}";

        assertThat(((Effect.Delete) decode(decoder, "{\"ID\":7}", deletion)).key()[0])
                .isEqualTo(7L);
        assertThatThrownBy(() -> decode(decoder, "{\"v\":2}", deletion)).isInstanceOf(Halt.class);
        assertThatThrownBy(() -> decode(decoder, null, deletion)).isInstanceOf(Halt.class);
        assertThatThrownBy(() -> decode(decoder, null, "null")).isInstanceOf(Halt.class);
    }

    @Test
    void aTombstoneDeletesNothingInATopicThatHasOtherKeys() {
        RecordDecoder decoder = decoder(Format.JSON, Type.INT, null, null);
        decode(decoder, "7", "{\"id\":7,\"v\":7}");
        assertThat(decode(decoder, "7", null)).isInstanceOf(Effect.Delete.class);

        decode(decoder, "9", "{\"id\":7,\"v\":9}");
        assertThatThrownBy(() -> decode(decoder, "7", null)).isInstanceOf(Halt.class);
    }

    private static String change(String json) {
        return "{\"before\":null,\"after\":{\"id\":1,\"v\":" + json + "},\"op\":\"c\"}";
    }

    private static String wrapped(String name, String json) {
        return """
                {"schema":{"type":"struct","fields":[{"type":"struct","field":"after","fields":[
                {"type":"int32","field":"id"},{"name":"%s","parameters":{"scale":"3"},"field":"v"}]}]},"payload":%s}""".formatted(name, change(json));
    }

    private static String value(RecordDecoder decoder, String record) {
        return ValueText.format(((Effect.Upsert) decode(decoder, "1", record)).row()[1]);
    }

    private static Effect decode(RecordDecoder decoder, String key, String value) {
        return decoder.decode(
                new ConsumerRecord<>("t", 0, 0, key == null ? null : key.getBytes(UTF_8), null),
                decoder.parse(value == null ? null : value.getBytes(UTF_8)));
    }

    /** For a table {@code (id INT PRIMARY KEY, v type)}. A null setting is not set. */
    private static RecordDecoder decoder(Format format, Type type, Decimals decimals, Timestamps timestamps) {
        return decoder(format, Type.INT, type, decimals, timestamps);
    }

    private static RecordDecoder decoder(Format format, Type key, Type type, Decimals decimals, Timestamps timestamps) {
        return decoder(
                new SourceSpec.Kafka(
                        "", format, Optional.empty(), Optional.ofNullable(decimals), Optional.ofNullable(timestamps)),
                key,
                type);
    }

    static RecordDecoder decoder(SourceSpec.Kafka spec, Type key, Type type) {
        Target target = target(key, type);
        return new RecordDecoder(spec, target, new AbsentFields(target, "t", true), false, TopicSchemas.Seen.NONE);
    }

    static Target target(Type key, Type type) {
        List<Expression.Constant> nulls =
                List.of(new Expression.Constant(null, key), new Expression.Constant(null, type));
        List<ColumnDefinition> columns = List.of(
                new ColumnDefinition("id", key, true, nulls.get(0)),
                new ColumnDefinition("v", type, false, nulls.get(1)));
        var table = new Catalog.Writable(
                new TableDefinition("t", columns, List.of(0)),
                new Store.Table(new StoreId(1), List.of(0), nulls),
                List.of(0, 1));
        return new Target(table);
    }
}
