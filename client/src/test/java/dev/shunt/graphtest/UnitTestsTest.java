package dev.shunt.graphtest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunt.algebra.SourceFile;
import dev.shunt.graphtest.Outcome.Verdict;
import dev.shunt.inspect.Inspection.Example;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class UnitTestsTest {
    private static final String GRAPH = """
            SET TIME ZONE 'Europe/Paris';
            CREATE TABLE orders (id INT PRIMARY KEY, zip TEXT, status TEXT, amount NUMERIC(9, 2), at TIMESTAMPTZ, extra JSON);
            CREATE VIEW paid AS SELECT * FROM orders WHERE status = 'paid';
            CREATE VIEW revenue AS SELECT zip, sum(amount) AS total FROM paid GROUP BY zip;
            CREATE VIEW recent AS SELECT id, at::date AS day FROM orders WHERE at > now() - INTERVAL '1 day';
            CREATE VIEW zips AS SELECT zip::int AS zip FROM orders;
            CREATE TABLE notes (order_id INT, note TEXT);
            CREATE VIEW noted AS SELECT o.zip, jsonb_agg(n) AS notes FROM orders o LEFT JOIN notes n ON n.order_id = o.id GROUP BY o.zip;
            CREATE VIEW ordered AS SELECT to_jsonb(o) ->> 'zip' AS zip FROM notes n LEFT JOIN orders o ON o.zip = n.note;
            CREATE VIEW regions AS SELECT * FROM (VALUES ('1', INTERVAL '1 month', DATE '2026-01-01')) v (zip, term, since);
            CREATE VIEW placed AS SELECT zip, term, since FROM orders JOIN regions USING (zip);
            """;

    @TempDir
    private Path folder;

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            revenue | {input: orders, rows: [{zip: 01, status: paid, amount: 2}, {zip: 01, amount: 9}]} | rows: [{zip: '01', total: 2.0}]
            revenue | {input: "ref('paid')", rows: [{zip: no, amount: 1}, {amount: 2}]} | rows: [{total: 2}, {ZIP: no, total: 1}]
            revenue | {input: "source('shop', 'orders')", rows: []} | rows: []
            revenue | {input: paid, rows: [&a {zip: 1.10, amount: 1}, {<<: *a, amount: 2}]} | rows: [{zip: '1.10', total: 3}]
            revenue | {input: paid, format: csv, rows: "zip, amount\\\\n,1\\\\n"} | format: sql, rows: 'SELECT NULL AS zip, 1 AS total'
            paid    | {input: orders, rows: [{status: paid, extra: '{"a": 1}'}]} | rows: [{extra: '{"a": 1}'}]
            noted   | {input: orders, rows: [{id: 1}]}, {input: notes, rows: [{order_id: 1, note: a}]} | rows: [{notes: '[{"order_id": 1, "note": "a"}]'}]
            noted   | {input: orders, rows: [{id: 1}]}, {input: notes, rows: []} | rows: [{notes: '[null]'}]
            ordered | {input: orders, rows: [{zip: a}]}, {input: notes, rows: [{note: a}]} | rows: [{zip: a}]
            placed  | {input: orders, rows: [{zip: 1}]}, {input: "ref('regions')"} | rows: [{term: 1 mon, since: 2026-01-01 00:00}]
            revenue | {input: paid, format: csv, rows: "zip,amount\\\\n\\\\n1,1\\\\n  \\\\n"} | rows: [{zip: 1, total: 1}]
            """)
    void passes(String model, String given, String expect) throws IOException {
        Outcome outcome = run(model, given.replace("\\\\", "\\"), expect, "");

        assertThat(outcome.verdict()).as("%s", outcome).isEqualTo(Verdict.PASSED);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            revenue | {input: paid, format: csv, rows: "amount,zip\\n1,tea  \\n"} | rows: [{zip: tea}]               | FAILED
            paid    | {input: orders, rows: [{status: paid, amount: 4.5}]}       | rows: [{amount: 4.504}]          | FAILED
            placed  | {input: orders, rows: [{zip: 1}]}                          | rows: [{term: 30 days}]          | FAILED
            placed  | {input: orders, rows: [{zip: 1}]}                          | rows: [{since: 2026-01-01 10:00}] | ERROR
            zips    | {input: orders, rows: []}                                  | format: csv, rows: 'zip 1'       | ERROR
            zips    | {input: orders, format: csv, rows: '1,2'}                  | rows: []                         | ERROR
            paid    | {input: orders, rows: [{id: 1}, {id: 1}]}                  | rows: []                         | ERROR
            revenue | {input: paid}                                              | rows: []                         | ERROR
            """)
    void doesNotPass(String model, String given, String expect, Verdict verdict) throws IOException {
        Outcome outcome = run(model, given, expect, "");

        assertThat(outcome.verdict()).as("%s", outcome).isEqualTo(verdict);
    }

    @ParameterizedTest
    @ValueSource(strings = {"unit_tests", "data_tests", "tests"})
    void testsBelowAModelAreRefusedAndNotPassedOver(String key) throws IOException {
        Files.writeString(folder.resolve("compose.yml"), "services:\n  tests: {{ image }}\n{% if x %}");
        Files.writeString(folder.resolve("schema.yml"), "models:\n- name: paid\n  " + key + ": [not_null]");
        var files = new TestFiles(folder, false);

        assertThatThrownBy(key.equals("unit_tests") ? files::unitTests : files::dataTests)
                .hasMessageContainingAll("schema.yml:3", "top level");
    }

    @Test
    void aFailureHasTheMissingAndTheSurplusRowsWithTheirCounts() throws IOException {
        Outcome outcome = run(
                "zips", "{input: orders, rows: [{zip: 1}, {zip: 1}, {zip: 1}]}", "rows: [{zip: 1}, {zip: null}]", "");

        assertThat(outcome.verdict()).isEqualTo(Verdict.FAILED);
        assertThat(outcome.rows())
                .containsExactly(new Example(2, List.of(Optional.of("1"))), new Example(-1, List.of(Optional.empty())));
    }

    @Test
    void noExpectedRowMeansThatThereMayBeNone() throws IOException {
        assertThat(run("zips", "{input: orders, rows: [{zip: 1}]}", "rows: []", "")
                        .verdict())
                .isEqualTo(Verdict.FAILED);
    }

    @Test
    void timesAreInTheGraphsZoneAndTheTestSetsTheClock() throws IOException {
        Outcome outcome = run(
                "recent",
                "{input: orders, rows: [{id: 1, at: 2020-01-01T23:30:00Z}, {id: 2, at: 2020-01-01 11:30}]}",
                "rows: [{id: 1, day: 2020-01-02}]",
                ", config: {meta: {now: 2020-01-02 12:00}}");

        assertThat(outcome.verdict()).as("%s", outcome).isEqualTo(Verdict.PASSED);
    }

    @Test
    void aFixtureMayBeSavedByASpreadsheet() throws IOException {
        Files.writeString(
                Files.createDirectories(folder.resolve("tests/fixtures")).resolve("two.csv"),
                "\uFEFFzip,amount\r\n\"a,b\",1\r\n\"a,b\",2\r\n\r\n");

        Outcome outcome =
                run("revenue", "{input: paid, format: csv, fixture: two}", "rows: [{zip: 'a,b', total: 3}]", "");

        assertThat(outcome.verdict()).as("%s", outcome).isEqualTo(Verdict.PASSED);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            revenue |                                                   | paid reads the table orders, which is not given
            revenue | {input: paid, rows: []}, {input: orders, rows: []} | orders is given, but
            revenue | {input: paid, rows: []}, {input: paid, rows: []}  | given twice
            revenu  | {input: paid, rows: []}                           | no table or view revenu
            orders  | {input: orders, rows: []}                         | only a view
            revenue | {input: paid, rows: [{amout: 1}]}                 | paid has no column amout
            revenue | {input: paid, rows: [{amount: x}]}                | row 1, column amount
            revenue | {input: paid, rows: [{ZIP: 1, zip: 2}]}           | row 1 has the column zip twice
            zips    | {input: orders, rows: [{zip: x}]}                 | zips fails
            """)
    void cannotRun(String model, String given, String message) throws IOException {
        Outcome outcome = run(model, given == null ? "" : given, "rows: []", "");

        assertThat(outcome.verdict()).isEqualTo(Verdict.ERROR);
        assertThat(outcome.message()).contains(message);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            row: []                   | tests.yml:2: row is not one of
            rows: [{zip: 1, zip: 2}]  | zip is there twice
            rows: [{zip: [1]}]        | in quotes
            rows: [                   | is not YAML
            format: csv, fixture: few | 0 files
            rows: [], fixture: few    | both rows and a fixture
            """)
    void aMistakeInTheYamlIsNamed(String expect, String message) {
        assertThatThrownBy(() -> run("zips", "", expect, "")).hasMessageContaining(message);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            config: {enabled: false}                     | SKIPPED
            config: {enabled: no}                        | SKIPPED
            overrides: {vars: {rate: 2}}                 | ERROR
            overrides: {macros: {is_incremental: false}} | PASSED
            """)
    void onlyWhatIsDisabledIsSkipped(String more, Verdict verdict) throws IOException {
        assertThat(run("zips", "{input: orders, rows: []}", "rows: []", ", " + more)
                        .verdict())
                .isEqualTo(verdict);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "  data_tests:\n    - {name: t, sql: SELECT 1}",
                "{\"version\": 2, \"data_tests\": [{\"name\": \"t\", \"sql\": \"SELECT 1\"}]}"
            })
    void noTestIsMissedForTheLayoutOfItsFile(String text) throws IOException {
        Files.writeString(folder.resolve("tests.yml"), text);
        Files.writeString(folder.resolve("template.yml"), "# No data_tests: here.\n{% if x %}");

        assertThat(new TestFiles(folder, false).dataTests())
                .extracting(DataTest::name)
                .containsExactly("t");
    }

    @Test
    void theSettingsOfADbtProjectAreNoTests() throws IOException {
        Files.writeString(
                folder.resolve("dbt_project.yml"), "data_tests:\n  +severity: warn\nunit_tests:\n  +tags: [unit]");

        var files = new TestFiles(folder, true);

        assertThat(files.dataTests()).isEmpty();
        assertThat(files.unitTests()).isEmpty();
    }

    @Test
    void aMisplacedSettingIsNamed() {
        assertThatThrownBy(() -> run("recent", "{input: orders, rows: []}", "rows: []", ", config: {now: 2020-01-02}"))
                .hasMessageContaining("now is not one of");
    }

    @Test
    void aDataTestReadsTheHeldVersionOfJustWhatChanges() {
        HeldQuery query = HeldQuery.of(dataTest(
                "WITH a AS (TABLE \"B\") SELECT 'c' FROM a, marts.c WHERE x IN (SELECT x FROM public.a, marts.c);"));

        assertThat(query.sql(Set.of("B", "a", "marts.c")))
                .isEqualTo(
                        "WITH a AS (TABLE held.\"B\") SELECT 'c' FROM a, held.marts.c WHERE x IN (SELECT x FROM held.a, held.marts.c)");
        assertThat(HeldQuery.of(dataTest("SELECT m.c.x, public.a.*, a.y, m.d.z FROM shunt.public.a, m.c, m.d"))
                        .sql(Set.of("a", "m.c")))
                .isEqualTo("SELECT held.m.c.x, held.a.*, a.y, m.d.z FROM held.a, held.m.c, m.d");
    }

    @Test
    void andIsOneQuery() {
        assertThatThrownBy(() -> HeldQuery.of(dataTest("SELECT 1; DELETE FROM t")))
                .hasMessageContaining("t.yml:1");
        assertThatThrownBy(() -> HeldQuery.of(dataTest("SELECT 1; CREATE TABLE t (a INT)")))
                .hasMessageContaining("one query");
    }

    private static DataTest dataTest(String sql) {
        return new DataTest("t", "t.yml:1", sql, DataTest.COUNT, Optional.of(DataTest.ANY), DataTest.ANY, List.of());
    }

    private Outcome run(String model, String given, String expect, String more) throws IOException {
        Files.writeString(
                folder.resolve("tests.yml"),
                "unit_tests:\n- {name: t, model: %s, given: [%s], expect: {%s}%s}"
                        .formatted(model, given, expect, more));
        return new UnitTestRunner(List.of(new SourceFile("graph.sql", GRAPH)), UnitTest.Reference::name)
                .run(new TestFiles(folder, false).unitTests().getFirst());
    }
}
