package dev.shunt.sources.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunt.admin.Json;
import dev.shunt.admin.SourceSpec;
import dev.shunt.algebra.SourceFile;
import dev.shunt.codec.Feature;
import dev.shunt.sources.avro.FakeRegistry;
import dev.shunt.sources.avro.TopicSchemas;
import dev.shunt.sources.sink.Halt;
import dev.shunt.sources.sink.Target;
import dev.shunt.sources.sink.Unreadable;
import dev.shunt.sql.GraphReader;
import dev.shunt.value.Type;
import dev.shunt.value.ValueText;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The table is {@code (id INT PRIMARY KEY, v TYPE)}. */
class AvroRecordsTest {
    private static final String ID = "{'name':'id','type':'int'}";

    private final FakeRegistry registry = new FakeRegistry();
    private final Map<String, Object> settings = new HashMap<>();

    @AfterEach
    void stop() {
        registry.close();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            numeric     | {'type':'bytes','logicalType':'decimal','precision':9,'scale':3} | '09'   | 12.345
            numeric     | {'type':'fixed','name':'F','size':2,'logicalType':'decimal','precision':4,'scale':1} | 'ÿþ' | -0.2
            text        | {'type':'bytes','logicalType':'decimal','precision':2,'scale':9} | 'a'    | 0.000000097
            numeric     | {'type':'bytes','logicalType':'big-decimal'}      | '\\u0002a\\u0002'      | 9.7
            numeric     | {'type':'bytes','logicalType':'decimal','precision':'9','scale':'3'} | '09' | 12.345
            int         | 'double'                                          | 5.0                   | 5
            numeric     | 'string'                                          | '1234'                | 1234
            numeric     | {'type':'bytes','connect.name':'org.apache.kafka.connect.data.Decimal','connect.parameters':{'scale':'3'}} | '09' | 12.345
            date        | {'type':'int','logicalType':'date'}               | -719163               | 0001-12-31 BC
            date        | 'int'                                             | 19783                 | 2024-03-01
            time        | {'type':'int','logicalType':'time-millis'}        | 3600500               | 01:00:00.5
            time        | {'type':'long','logicalType':'time-micros'}       | 86399999999           | 23:59:59.999999
            timestamptz | {'type':'long','logicalType':'timestamp-millis'}  | 1709254923456         | 2024-03-01 01:02:03.456+00
            timestamptz | {'type':'long','logicalType':'timestamp-millis'}  | 253402300800000       | 10000-01-01 00:00:00+00
            timestamp   | {'type':'long','logicalType':'timestamp-micros'}  | -1                    | 1969-12-31 23:59:59.999999
            timestamp   | {'type':'long','logicalType':'local-timestamp-nanos'} | 1709254923456789000 | 2024-03-01 01:02:03.456789
            timestamp   | {'type':'long','logicalType':'timestamp-millis','connect.name':'org.apache.kafka.connect.data.Timestamp'} | 1000 | 1970-01-01 00:00:01
            timestamp   | ['null',{'type':'long','connect.name':'io.debezium.time.MicroTimestamp'}] | {'long':1000} | 1970-01-01 00:00:00.001
            timestamp   | ['string',{'type':'long','logicalType':'timestamp-millis'}] | {'long':1000} | 1970-01-01 00:00:01
            interval    | {'type':'fixed','name':'F','size':12,'logicalType':'duration'} | 'a\\u0000\\u0000\\u0000\\u0002\\u0000\\u0000\\u0000d\\u0000\\u0000\\u0000' | 8 years 1 mon 2 days 00:00:00.1
            uuid        | {'type':'fixed','name':'F','size':16,'logicalType':'uuid'} | '0123456789abcdef' | 30313233-3435-3637-3839-616263646566
            real        | 'float'                                           | 1.1                   | 1.1
            bigint      | 'long'                                            | 9007199254740993      | 9007199254740993
            text        | ['null','string']                                 | null                  |
            text        | ['string','null']                                 | {'string':'é'}        | é
            text        | {'type':'enum','name':'E','symbols':['A','B']}    | 'B'                   | B
            text        | 'bytes'                                           | 'abc'                 | YWJj
            date[]      | {'type':'array','items':['null',{'type':'int','logicalType':'date'}]} | [{'int':1},null] | {1970-01-02,NULL}
            jsonb       | 'string'                                          | '[1]'                 | [1]
            jsonb       | ['int','string']                                  | {'string':'1'}        | "1"
            jsonb       | {'type':'map','values':{'type':'bytes','logicalType':'decimal','precision':9,'scale':2}} | {'a':'d'} | {"a": 1.00}
            jsonb       | {'type':'record','name':'N','fields':[{'name':'at','type':{'type':'long','logicalType':'timestamp-millis'}}]} | {'at':0} | {"at": "1970-01-01T00:00:00Z"}
            """)
    void aValueIsReadAsItsSchemaSays(String column, String type, String value, String expected) {
        assertThat(rowOf(decoder("none", column), null, withV(type, value))).containsExactly("1", expected);
    }

    @Test
    void notANumberIsAStringInADocument() {
        byte[] value = registry.frame(record(ID + ",{'name':'v','type':'double'}"), "02" + "000000000000f87f");
        assertThat(rowOf(decoder("none", "jsonb"), null, value)).containsExactly("1", "\"NaN\"");
    }

    @Test
    void nothingIsGuessed() {
        byte[] count = withV("'long'", "1000");
        assertThatThrownBy(() -> rowOf(decoder("none", "timestamp"), null, count))
                .hasMessageContaining("gives no unit; set timestamps");
        settings.put("timestamps", "millis");
        assertThat(rowOf(decoder("none", "timestamp"), null, count)).contains("1970-01-01 00:00:01");
        // In Base64 these are "1234".
        assertThatThrownBy(() -> rowOf(decoder("none", "numeric"), null, withV("'bytes'", "'×mø'")))
                .isInstanceOf(Unreadable.class)
                .hasMessageContaining("it is bytes");
    }

    @Test
    void anUpsertsKeyIsAvroOrJsonOrTextAndNeedNotBeInItsValue() {
        RecordDecoder decoder = decoder("upsert", "int");
        byte[] keyless = registry.write(record("{'name':'v','type':'int'}"), "{'v':5}");
        for (byte[] key : List.of(
                registry.write(record(ID), "{'id':7}"),
                registry.write("'long'", "7"),
                "{\"id\":7}".getBytes(UTF_8),
                "7".getBytes(UTF_8))) {
            assertThat(rowOf(decoder, key, keyless)).containsExactly("7", "5");
            assertThat(((Effect.Delete) decode(decoder, key, null)).key()[0]).isEqualTo(7L);
        }
        assertThatThrownBy(() -> decode(decoder, null, keyless)).isInstanceOf(Unreadable.class);
    }

    @Test
    void withoutAnEnvelopeKeysMeanNothing() {
        RecordDecoder decoder = decoder("none", "int");
        byte[] unknown = {0, 0, 0, 1, 1};
        assertThat(rowOf(decoder, unknown, withV("'int'", "5"))).containsExactly("1", "5");
        assertThat(decoder.hasOtherKeys()).isFalse();
        assertThatThrownBy(() -> decode(decoder, "1".getBytes(UTF_8), null))
                .isInstanceOf(Unreadable.class)
                .hasMessageContaining("upsert");
    }

    @Test
    void aRenamedFieldStopsTheSource() {
        byte[] renamed = registry.write(record(ID + ",{'name':'w','type':'int','aliases':['v']}"), "{'id':1,'w':5}");
        assertThatThrownBy(() -> decode(decoder("none", "int"), null, renamed))
                .isInstanceOf(Halt.class)
                .hasMessageContaining("columns.t.v = [\"v\", \"w\"]");
    }

    /** Old records and new come in any order, and a run may end between them. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            'name':'v','type':'int'    | 'v':1   | 'name':'w','type':'int'                 | 'w':1   | a newer schema of topic t has no v
            'name':'w','type':'int'    | 'w':1   | 'name':'v','type':'int','aliases':['w'],'default':0 | 'v':1 | columns.t.v = ["w", "v"]
            'name':'w','type':'int'    | 'w':1   | 'name':'v','type':'long'                | 'v':1   | columns.t.v = ["w", "v"]
            'name':'v','type':'string' | 'v':'a' | 'name':'v','type':'bytes'               | 'v':'a' | a string for column v
            'name':'v','type':{'type':'array','items':'bytes'} | 'v':[] | 'name':'v','type':{'type':'array','items':'string'} | 'v':[] | a string for column v
            """)
    void schemasThatGiveAColumnTwoMeaningsStopTheSource(
            String oldField, String oldValue, String newField, String newValue, String why) {
        List<byte[]> records = List.of(
                registry.write(record(ID + ",{" + oldField + "}"), "{'id':1," + oldValue + "}"),
                registry.write(record(ID + ",{" + newField + "}"), "{'id':1," + newValue + "}"));
        for (List<byte[]> order : List.of(records, records.reversed())) {
            RecordDecoder first = decoder("none", "text");
            var _ = decode(first, null, order.getFirst());
            Target target = RecordDecoderTest.target(Type.INT, Type.TEXT);
            var next = new RecordDecoder(
                    spec("none"),
                    target,
                    new AbsentFields(target, "t", false),
                    false,
                    first.schemasSeen().orElseThrow());
            for (RecordDecoder run : List.of(first, next)) {
                assertThatThrownBy(() -> decode(run, null, order.getLast()))
                        .isInstanceOf(Halt.class)
                        .hasMessageContaining(why);
            }
        }
    }

    @Test
    void recordsFromBeforeAFieldOrOfAnotherKindMayLackIt() {
        byte[] old = registry.write(record(ID), "{'id':1}");
        byte[] added = withV("'int'", "5");
        byte[] otherKind = registry.write(record(ID).replace("'R'", "'Other'"), "{'id':1}");
        RecordDecoder decoder = decoder("none", "int");
        assertThat(Stream.of(added, old, otherKind, added)
                        .map(value -> rowOf(decoder, null, value).toList().get(1)))
                .containsExactly("5", null, null, "5");
    }

    @Test
    void theSubjectsLatestSchemaTellsAFieldThatIsYetToComeFromOneThatHasGone() {
        Target target = RecordDecoderTest.target(Type.INT, Type.INT);
        var absent = new AbsentFields(target, "t", true);
        byte[] without = registry.write(record(ID), "{'id':1}");
        registry.serve("/subjects/t-value/versions/latest", record(ID + ",{'name':'v','type':'int','default':0}"));
        var _ = decode(new RecordDecoder(spec("none"), target, absent, false, TopicSchemas.Seen.NONE), null, without);
        assertThat(absent.isSettled()).isTrue();

        registry.serve("/subjects/t-value/versions/latest", record(ID));
        assertThatThrownBy(() -> decode(decoder("none", "int"), null, without))
                .hasMessageContaining("the latest schema of topic t has no v");
    }

    @Test
    void aFieldThatTheLatestSchemaHasAgainHasNotGone() {
        RecordDecoder decoder = decoder("none", "int");
        registry.serve("/subjects/t-value/versions/latest", record(ID + ",{'name':'v','type':'int','default':0}"));
        assertThat(rowOf(decoder, null, withV("'int'", "5"))).containsExactly("1", "5");
        assertThat(((Effect.Upsert) decode(decoder, null, registry.write(record(ID), "{'id':1}"))).row())
                .containsExactly(1L, null);
    }

    @Test
    @ExpectedToFail(
            value = "Where no earlier schema was noted, only a record of the latest one is held to it",
            withExceptions = AssertionError.class)
    void oneThatNeitherARecordNorTheLatestSchemaHasIsGone() {
        registry.serve("/subjects/t-value/versions/latest", record(ID + ",{'name':'other','type':'int','default':0}"));
        assertThatThrownBy(() -> decode(decoder("none", "int"), null, registry.write(record(ID), "{'id':1}")))
                .hasMessageContaining("the latest schema of topic t has no v");
    }

    @Test
    void aKeyThatBecomesBytesStopsTheSource() {
        RecordDecoder decoder = RecordDecoderTest.decoder(spec("upsert"), Type.TEXT, Type.INT);
        var _ = decode(decoder, registry.write("'string'", "'A-1'"), null);
        assertThatThrownBy(() -> decode(decoder, registry.write("'bytes'", "'A-1'"), null))
                .isInstanceOf(Halt.class)
                .hasMessageContaining("some keys of topic t");
    }

    @Test
    void eachKindOfEventInAUnionIsReadByItsOwnFields() {
        String union = "[" + record(ID).replace("'R'", "'Voided'") + "," + record(ID + ",{%s}") + "]";
        String decimal =
                "'name':'v','type':{'type':'bytes','connect.name':'org.apache.kafka.connect.data.Decimal','connect.parameters':{'scale':'3'}}";
        RecordDecoder decoder = decoder("none", "numeric");
        assertThat(rowOf(decoder, null, registry.write(union.formatted(decimal), "{'R':{'id':1,'v':'09'}}")))
                .containsExactly("1", "12.345");
        assertThat(rowOf(decoder, null, registry.write(union.formatted(decimal), "{'Voided':{'id':2}}")))
                .containsExactly("2", null);
        byte[] renamed =
                registry.write(union.formatted("'name':'w','type':'int','aliases':['v']"), "{'R':{'id':1,'w':5}}");
        assertThatThrownBy(() -> decode(decoder, null, renamed)).hasMessageContaining("v is now called w");
    }

    @Test
    void debeziumsPlaceholderMayBeAnArrayOfLongs() {
        String letters = "__debezium_unavailable_value".chars().boxed().toList().toString();
        assertThat(Placeholders.isOne(decoder("none", "bigint[]")
                        .parse(withV("{'type':'array','items':'long'}", letters))
                        .payload()
                        .path("v")))
                .isTrue();
    }

    @Test
    void aValueThatIsMarkedAsDeletedMayLeaveOutItsKey() {
        byte[] marked = registry.write(record("{'name':'__deleted','type':'string'}"), "{'__deleted':'true'}");
        assertThat(((Effect.Delete) decode(decoder("upsert", "int"), "7".getBytes(UTF_8), marked)).key()[0])
                .isEqualTo(7L);
    }

    @Test
    void aLargeTreeWaitsForItsTurnAndTheLargestIsUnreadable() {
        RecordDecoder decoder = decoder("none", "jsonb");
        String nulls = record(ID + ",{'name':'v','type':{'type':'array','items':'null'}}");
        byte[] large = registry.frame(nulls, "02" + "c0b802" + "00");
        assertThat(decoder.isLarge(new ConsumerRecord<>("t", 0, 0, null, large)))
                .isTrue();
        assertThat(decoder.parse(large).payload().path("v")).hasSize(20_000);
        assertThatThrownBy(() -> decoder.parse(registry.frame(nulls, "02" + "feffffff0f" + "00")))
                .isInstanceOf(Unreadable.class)
                .hasMessageContaining("parses no more");
    }

    @Test
    void aRejectedRecordIsShownAsWellAsItCanBe() {
        RecordDecoder decoder = decoder("upsert", "int");
        assertThat(Stream.of(withV("'string'", "'x'"), "plain".getBytes(UTF_8), new byte[] {1, -1})
                        .map(value -> decoder.show(new ConsumerRecord<>("t", 0, 0, null, value))))
                .containsExactly("{\"id\":1,\"v\":\"x\"}", "plain", "\\x01ff");
    }

    @Test
    void theLastReleaseIsNeverSentSuchADeclaration() {
        assertThat(Feature.newerThan(5, spec("none"))).isPresent();
    }

    private static String record(String fields) {
        return "{'type':'record','name':'R','fields':[" + fields + "]}";
    }

    private byte[] withV(String type, String value) {
        return registry.write(record(ID + ",{'name':'v','type':" + type + "}"), "{'id':1,'v':" + value + "}");
    }

    private static Stream<String> rowOf(RecordDecoder decoder, byte[] key, byte[] value) {
        return Stream.of(((Effect.Upsert) decode(decoder, key, value)).row()).map(ValueText::format);
    }

    private static Effect decode(RecordDecoder decoder, byte[] key, byte[] value) {
        return decoder.decode(new ConsumerRecord<>("t", 0, 0, key, value), decoder.parse(value));
    }

    private SourceSpec.Kafka spec(String envelope) {
        settings.putAll(Map.of(
                "brokers",
                "",
                "format",
                "avro",
                "envelope",
                envelope,
                "schema_registry",
                Map.of("url", registry.url())));
        return Json.read(Json.write(settings), SourceSpec.Kafka.class);
    }

    private RecordDecoder decoder(String envelope, String column) {
        Type type = new GraphReader()
                .read(List.of(new SourceFile("t", "CREATE TABLE t (v %s);".formatted(column))))
                .tables()
                .getFirst()
                .columns()
                .getFirst()
                .type();
        return RecordDecoderTest.decoder(spec(envelope), Type.INT, type);
    }
}
