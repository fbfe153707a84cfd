package dev.shunt.sources.avro;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunt.admin.Json;
import dev.shunt.admin.SourceSpec;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AvroImportTest {
    private final FakeRegistry registry = new FakeRegistry();

    @AfterEach
    void stop() {
        registry.close();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            'name':'order','type':['null','long'],'default':null                | "order" bigint
            'name':'unitPrice','type':'double','default':1.5                    | "unitPrice" double precision NOT NULL DEFAULT 1.5
            'name':'v','type':['string','null'],'default':'it\\\\u0027s'        | v text DEFAULT 'it''s'
            'name':'v','type':{'type':'int','logicalType':'date'},'default':1   | v date NOT NULL DEFAULT '1970-01-02'
            'name':'v','type':{'type':'array','items':'string'},'default':['a b'] | v text[] NOT NULL DEFAULT '{"a b"}'
            'name':'v','type':{'type':'map','values':'int'},'default':{'a':1}   | v jsonb NOT NULL DEFAULT '{"a":1}'
            'name':'v','type':'long','default':-9223372036854775808             | v bigint NOT NULL DEFAULT -9223372036854775808
            'name':'v','type':[{'type':'int','connect.name':'io.debezium.time.Date'},'null'],'default':18262 | v date DEFAULT '2020-01-01'
            'name':'v','type':{'type':'long','connect.name':'io.debezium.time.MicroTime'},'default':1000000 | v time NOT NULL DEFAULT '00:00:01'
            'name':'v','type':['null','int','string']                           | v jsonb
            'name':'v','type':'int','default':'none'                            | v integer NOT NULL
            'name':'v','type':{'type':'bytes','logicalType':'decimal','precision':9,'scale':2},'default':'d' | v numeric(9,2) NOT NULL DEFAULT 1.00
            'name':'v','type':{'type':'bytes','logicalType':'decimal','precision':9999} | v numeric NOT NULL
            """)
    void aFieldBecomesAColumn(String field, String column) {
        serveValue("{" + field.replace("\\\\", "\\") + "}");
        assertThat(define("none", Map.of())).isEqualTo("CREATE TABLE t (\n    " + column + "\n);\n");
    }

    @Test
    void anUpsertsKeyIsThatOfItsSubjectOrElseText() {
        serveValue("{'name':'v','type':'int'}");
        assertThat(define("upsert", Map.of()))
                .containsIgnoringWhitespaces("(key text NOT NULL, v integer NOT NULL, PRIMARY KEY (key))");
        registry.serve(
                "/subjects/topic-key/versions/latest", record("{'name':'id','type':'long'},{'name':'v','type':'int'}"));
        assertThat(define("upsert", Map.of("w", List.of("v"))))
                .containsIgnoringWhitespaces("(id bigint NOT NULL, w integer NOT NULL, PRIMARY KEY (id, w))");
    }

    @Test
    void aFieldNamedKeyIsNotTakenForTheRecordsKey() {
        serveValue("{'name':'key','type':'string'}");
        assertThat(define("upsert", Map.of()))
                .containsIgnoringWhitespaces("(record_key text NOT NULL, key text NOT NULL, PRIMARY KEY (record_key))");
    }

    @Test
    void aDefaultThatIsLostIsNamed() {
        serveValue("{'name':'v','type':['int','null'],'default':'none'}");
        assertThat(define("none", Map.of())).startsWith("-- The default of the field \"v\" does not fit");
    }

    @Test
    void whatWouldGiveAWrongTableIsRefused() {
        assertThatThrownBy(() -> define("none", Map.of())).hasMessageContaining("no subject topic-value");
        serveValue("{'name':'total','type':'int','aliases':['amount']}");
        assertThatThrownBy(() -> define("debezium", Map.of())).hasMessageContaining("not Debezium's envelope");
        assertThatThrownBy(() -> define("none", Map.of()))
                .hasMessageContaining("columns.t.total = [\"total\", \"amount\"]");
        assertThat(define("none", Map.of("total", List.of("total", "amount")))).contains("total integer");
    }

    private void serveValue(String fields) {
        registry.serve("/subjects/topic-value/versions/latest", record(fields));
    }

    private static String record(String fields) {
        return "{'type':'record','name':'R','fields':[" + fields + "]}";
    }

    private String define(String envelope, Map<String, List<String>> columns) {
        Map<String, Object> kafka = Map.of(
                "brokers",
                "",
                "format",
                "avro",
                "envelope",
                envelope,
                "schema_registry",
                Map.of("url", registry.url()));
        SourceSpec source = Json.read(
                Json.write(Map.of("tables", Map.of("t", "topic"), "columns", Map.of("t", columns), "kafka", kafka)),
                SourceSpec.class);
        return AvroImport.define(source, List.of("t")).get("t");
    }
}
