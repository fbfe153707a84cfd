package dev.shunt.dbt;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.shunt.algebra.Field;
import dev.shunt.algebra.Grant;
import dev.shunt.algebra.Graph;
import dev.shunt.algebra.SourceFile;
import dev.shunt.algebra.TableDefinition;
import dev.shunt.algebra.ViewDefinition;
import dev.shunt.client.GraphFolder;
import dev.shunt.codec.Sha256;
import dev.shunt.graphtest.DataTest;
import dev.shunt.graphtest.TestFiles;
import dev.shunt.graphtest.UnitTest;
import dev.shunt.sql.GraphReader;
import dev.shunt.sql.parse.Comments;
import dev.shunt.sql.text.GraphText;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each test edits a copy of the example project. */
class DbtProjectTest {
    private static final Path EXAMPLE = Path.of("examples/teashop");

    private final List<String> warnings = new ArrayList<>();

    @TempDir
    Path project;

    private ObjectNode manifest;

    @BeforeEach
    void copyTheExample() throws IOException {
        try (var files = Files.walk(EXAMPLE)) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                Path copy = project.resolve(EXAMPLE.relativize(file));
                Files.createDirectories(copy.getParent());
                Files.copy(file, copy);
            }
        }
        manifest = (ObjectNode) new ObjectMapper()
                .readTree(project.resolve("target/manifest.json").toFile());
    }

    @Test
    void modelsAndSeedsBecomeViewsUnderTheirAliases() throws IOException {
        Graph graph = graph("");

        assertThat(graph.tables())
                .extracting(TableDefinition::name)
                .containsExactlyInAnyOrder("raw_customers", "raw_orders");
        assertThat(graph.views())
                .extracting(ViewDefinition::name)
                .containsExactlyInAnyOrder("countries", "stg_customers", "stg_orders", "customers", "daily_revenue");
    }

    @Test
    void aSourceWithoutAKeyNamesALiveTableAndNoTableIsDropped() throws IOException {
        source("customers").remove(List.of("meta", "config"));
        assertThat(graph("").tables())
                .filteredOn(TableDefinition::hasRowId)
                .extracting(TableDefinition::name)
                .containsExactly("raw_customers");

        source("customers").withObject("/columns/id").putNull("data_type");
        assertThatThrownBy(() -> graph("")).hasMessageContainingAll("source shop.customers", "raw_customers");

        Graph graph = graph("""
                CREATE TABLE raw_customers (id BIGINT PRIMARY KEY, name TEXT, country_code TEXT, undocumented INT);
                CREATE TABLE unrelated (id INT PRIMARY KEY);
                CREATE MATERIALIZED VIEW gone AS SELECT id FROM unrelated
                """);
        assertThat(graph.tables())
                .flatExtracting(TableDefinition::fields)
                .extracting(Field::name)
                .contains("undocumented");
        assertThat(graph.tables()).extracting(TableDefinition::name).contains("unrelated");
        assertThat(graph.views()).extracting(ViewDefinition::name).doesNotContain("gone");
    }

    @Test
    void namesAreShortenedInCodeAndLeftAloneInStrings() throws IOException {
        source("orders").put("relation_name", "shunt.raw.Raw_Orders").put("identifier", "Raw_Orders");
        model("stg_orders").put("compiled_code", """
                -- it's from shunt.raw.Raw_Orders
                select 'shunt.raw.Raw_Orders' as origin, shunt.raw.Raw_Orders.id as order_id, customer_id, status,
                  amount_cents as amount, ordered_at as order_date from shunt.raw.Raw_Orders -- the end""");

        assertThat(view("stg_orders").sql())
                .contains("'shunt.raw.Raw_Orders' as origin", "\"raw_orders\".id")
                .endsWith("from \"raw_orders\"");
    }

    @Test
    void aCteDoesNotHideTheRelationWhoseNameItHas() throws IOException {
        String orders = source("orders").get("relation_name").asText();
        model("customers").put("compiled_code", "with Raw_Orders as (select 1 as one) select * from " + orders);

        assertThat(view("customers").fields())
                .extracting(Field::name)
                .contains("status")
                .doesNotContain("one");
    }

    @Test
    void norDoesOneWithACapitalThatIsNotFolded() throws IOException {
        String relation = "\"shop\".\"marts\".\"Übersicht\"";
        ObjectNode overview = model("stg_orders").deepCopy();
        overview.put("name", "Übersicht").put("alias", "Übersicht").put("relation_name", relation);
        manifest.withObject("/nodes").set("model.teashop.overview", overview);
        model("customers").put("compiled_code", "with Übersicht as (select 1 as one) select * from " + relation);

        assertThat(view("customers").fields()).extracting(Field::name).doesNotContain("one");
    }

    @Test
    void aSeedsTypesAreGuessedUnlessGiven() throws IOException {
        Files.writeString(project.resolve("seeds/countries.csv"), """
                code,country,small,large,rate,flag,day,zip
                DE,"O'Land, ""North""\",1,5000000000,0.5,true,2026-01-31,01234
                IE,,,2,3,FALSE,null,2
                """);
        manifest.withObject("/nodes/seed.teashop.countries/config/column_types").put("zip", "text");

        assertThat(view("countries").fields())
                .extracting(field -> field.type().sqlName())
                .containsExactly("text", "text", "integer", "bigint", "numeric", "boolean", "date", "text");
        assertThat(view("countries").sql()).contains("'O''Land, \"North\"'", "('IE', NULL, NULL,");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            2026-4-7                  | 2026-04-08          | date
            2026-04-07 9:05:00        | 2026-04-07 10:30:00 | timestamp without time zone
            2026-04-07 9:05           | 2026-04-07          | timestamp without time zone
            2026-04-07T10             | 20260407T100000     | timestamp without time zone
            2026-04-07T10:00:00.5Z    | 2026-04-07T10:00    | timestamp without time zone
            0000-00-00                | 2026-04-08          | text
            2026-02-30 10:00:00       | 2026-04-08 10:00:00 | text
            2026-04-07 25:00:00       | 2026-04-08 10:00:00 | text
            epoch                     | 2026-04-08          | text
            """)
    void aSeedsTimesAreKnownByTheirValues(String first, String second, String type) throws IOException {
        Files.writeString(
                project.resolve("seeds/countries.csv"),
                "code,country,at\nDE,Germany,%s\nIE,Ireland,%s\n".formatted(first, second));

        assertThat(view("countries").fields().getLast().type().sqlName()).isEqualTo(type);
    }

    @Test
    void aSeedsTimeKeepsItsOffset() throws IOException {
        Files.writeString(project.resolve("seeds/countries.csv"), "code,country,at\nDE,x,2026-04-07T10:00:00+02:00\n");

        assertThat(view("countries").sql()).contains("'2026-04-07T10:00:00+02:00'::timestamptz::timestamp");
    }

    @Test
    void aSeedsColumnWithoutAHeadingIsRefusedWithTheCause() throws IOException {
        Files.writeString(project.resolve("seeds/countries.csv"), "code,country,\nDE,Germany,\n");

        assertThatThrownBy(() -> graph("")).hasMessageContainingAll("countries.csv", "column 3 has no heading");
    }

    @Test
    void aSeedsNumbersMayBeWrittenAsDbtTakesThem() throws IOException {
        Files.writeString(project.resolve("seeds/countries.csv"), """
                code,country,grouped,signed,price,share,huge
                DE,"1,5 x","12,000",+3,"-$1,234.50",5%,1.5E+10
                IE,7,900,-4,2 €,12.5 %,2e3
                """);

        assertThat(view("countries").fields())
                .extracting(field -> field.type().sqlName())
                .containsExactly("text", "text", "integer", "integer", "numeric", "numeric", "bigint");
        assertThat(view("countries").sql())
                .contains("('DE', '1,5 x', '12000', '3', '-1234.50', '5', '15000000000')")
                .contains("('IE', '7', '900', '-4', '2', '12.5', '2000')");
    }

    @Test
    void aDecimalCommaInASeedIsRefusedUnlessItsColumnIsText() throws IOException {
        Files.writeString(project.resolve("seeds/countries.csv"), "code,country,rate\nDE,Germany,\"1,5\"\n");
        assertThatThrownBy(() -> graph("")).hasMessageContainingAll("countries.csv", "rate", "1,5", "column_types");

        manifest.withObject("/nodes/seed.teashop.countries/config/column_types").put("rate", "text");
        assertThat(view("countries").sql()).contains("'1,5'");
    }

    @Test
    void aSeedOfAnotherShapeIsRefusedWithTheCause() throws IOException {
        Files.writeString(project.resolve("seeds/countries.csv"), "code;country\nDE;Germany\n");
        assertThatThrownBy(() -> graph("")).hasMessageContainingAll("countries.csv", "delimiter");

        Files.writeString(project.resolve("seeds/countries.csv"), "code,country\nDE,Germany\nKR,Korea, South\n");
        assertThatThrownBy(() -> graph("")).hasMessageContaining("row 2 has 3 fields, and the header 2");
    }

    @Test
    void anErrorHasTheModelsFileAndLine() {
        model("stg_orders")
                .put(
                        "compiled_code",
                        model("stg_orders").get("compiled_code").asText().replace("status", "staus"));

        assertThatThrownBy(() -> graph("")).hasMessageStartingWith("models/staging/stg_orders.sql:8:5: ");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            {% if is_incremental() %} where n > {{ var('from') }} {% endif %} | where n > 3 | true
            {%- if is_incremental() and var('on') -%}  where  n > 3 {%- else %} where n > 0 {% endif %} | where n > 3 | true
            {% if is_incremental() %} where n > 3 {% else %} where n > 30 {% endif %} | where n > 30 | false
            {% if is_incremental() %} where n > 3 {% endif %} | order by 1 | false
            {% if not is_incremental() %} where n > 3 {% endif %} | where n > 3 | false
            {% if is_incremental() or var('dev') %} where n > 3 {% endif %} | where n > 3 | false
            {{ filter() }} {% if is_incremental() %} and {{ recent() }} {% endif %} | where n > 0 and n < 9 | false
            """)
    void aModelIsRefusedIfItsIncrementalBranchWasTaken(String template, String compiled, boolean refused)
            throws IOException {
        String query = "select n from generate_series(1, 5) n\n";
        model("customers").put("raw_code", query + template).put("compiled_code", query + compiled);
        Files.writeString(project.resolve("models/marts/customers.sql"), query + template);

        if (refused) {
            assertThatThrownBy(() -> graph(""))
                    .hasMessageContainingAll("customers", "is_incremental()", "--full-refresh");
        } else {
            assertThat(graph("").views()).extracting(ViewDefinition::name).contains("customers");
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            # The model's end, the macro that it may call, the compiled end, and whether only the run's flag can clear it.
            {{ m() }} | {% if is_incremental() %} where n > {{ var('a') }} {% endif %} | where n > 3 | true
            {{ m() }} | {% if is_incremental() %} where n > {{ var('a') }} {% endif %} | order by 1 | false
            {% if is_incremental() %} {{ m() }} {% endif %} | where n > 3 | where n > 3 | true
            {% if is_incremental() %} {{ m() }} {% endif %} | where n > 3 | order by 1 | false
            where n > 0 {% if is_incremental() %} and {{ m() }} {% endif %} | n > 3 | where n > 0 and n > 3 | true
            {% set a = 3 if is_incremental() else 0 %} where n > {{ a }} | x | where n > 3 | true
            {% if is_incremental() %}{% set a = 3 %}{% endif %} where n > {{ a }} | x | where n > 3 | true
            where n > {{ m() }} | {% if is_incremental() %} a b {{ return(3) }} {% endif %} 0 | where n > 3 | true
            {% set q %}{% if is_incremental() %} a b {% endif %}{% endset %} where n > {{ run(q) }} | x | where n > 3 | true
            {{ m() }} | {% if not is_incremental() %} where n > 0 {% else %} where n > 3 {% endif %} | where n > 3 | true
            {{ m() }} | {% if not is_incremental() %} where n > 0 {% else %} where n > 3 {% endif %} | where n > 0 | false
            {{ m() }} | {% if is_incremental() %} {{ a }} {% else %} where n > 0 {% endif %} | where n > 0 | false
            {% if is_incremental() %} where {{ a }} in {{ this }} {% endif %} | x | where n > 0 | false
            {% if is_incremental() %} /* {{ this }} */ {{ a }} {% endif %} | x | /* "shunt"."analytics"."customers" */ where n > 3 | true
            {% if not should_full_refresh() %} where n > 3 {% endif %} | x | where n > 3 | true
            """)
    void anIncrementalModelNeedsAFullRefreshUnlessItsSqlShowsThatItHasNoFilter(
            String template, String macro, String compiled, boolean doubted) throws IOException {
        String query = "select n from generate_series(1, 5) n\n";
        ObjectNode model = model("customers").put("raw_code", query + template).put("compiled_code", query + compiled);
        Files.writeString(project.resolve("models/marts/customers.sql"), query + template);
        model.withObject("/config").put("materialized", "incremental");
        model.withArray("/depends_on/macros").add("macro.teashop.outer");
        manifest.withArray("/macros/macro.teashop.outer/depends_on/macros").add("macro.teashop.m");
        manifest.withObject("/macros/macro.teashop.m")
                .put("name", "m")
                .put("macro_sql", "{% macro m() %}" + macro + "{% endmacro %}");
        manifest.withObject("/metadata").put("invocation_id", "today");

        assertThat(isDoubted()).isEqualTo(doubted);
        for (String run : List.of("today", "earlier")) {
            Files.writeString(
                    project.resolve("target/run_results.json"),
                    "{\"metadata\": {\"invocation_id\": \"%s\"}, \"args\": {\"full_refresh\": true}}".formatted(run));
            model.withObject("/config").putNull("full_refresh");
            assertThat(isDoubted()).isEqualTo(doubted && run.equals("earlier"));
            model.withObject("/config").put("full_refresh", false);
            assertThat(isDoubted()).isEqualTo(doubted);
        }
    }

    private boolean isDoubted() throws IOException {
        try {
            graph("");
            return false;
        } catch (IllegalArgumentException refusal) {
            assertThat(refusal).hasMessageContainingAll("customers", "--full-refresh", "run_results.json");
            return true;
        }
    }

    @Test
    void whatCannotBeAViewIsRefusedByName() {
        model("stg_orders").put("compiled_code", "select * from \"shunt\".\"analytics_staging\".\"stg_orders\"");
        assertThatThrownBy(() -> graph("")).hasMessageContainingAll("stg_orders", "--full-refresh");

        model("stg_orders").putNull("compiled_code");
        assertThatThrownBy(() -> graph("")).hasMessageContainingAll("stg_orders", "not compiled");

        model("customers")
                .put("alias", "raw_orders")
                .put("database", "other")
                .set("schema", source("orders").get("schema"));
        assertThatThrownBy(() -> graph("")).hasMessageContaining("would both be called");

        model("stg_orders").put("resource_type", "snapshot");
        assertThatThrownBy(() -> graph("")).hasMessageContaining("Snapshots are not supported");
    }

    @Test
    void aModelsIndexesAreMadeAndThoseOfLiveTablesStay() throws IOException {
        ObjectNode index =
                model("stg_orders").withObject("/config").putArray("indexes").addObject();
        index.putArray("columns").add("customer_id").add("order_id desc");

        assertThat(graph("CREATE TABLE t (id INT PRIMARY KEY, a INT); CREATE INDEX by_a ON t (a)")
                        .views())
                .filteredOn(view -> view.index().isPresent())
                .extracting(ViewDefinition::name)
                .containsExactlyInAnyOrder("by_a", "stg_orders_customer_id_order_id_idx");
    }

    @Test
    void anIndexThatCannotBeBuiltAsDeclaredIsNamedAndRefusesNothing() throws IOException {
        model("stg_orders").withObject("/config").set("indexes", new ObjectMapper().readTree("""
                [{"columns": ["order_id"], "unique": true},
                 {"columns": ["order_id"], "type": "HASH"},
                 {"columns": ["order_id desc"], "type": null},
                 {"columns": ["customer_id"], "type": "hash"},
                 {"columns": ["status"], "type": "gin"},
                 {"columns": ["status text_pattern_ops"]},
                 {"columns": ["(to_jsonb(status))"]},
                 {"columns": ["missing"]},
                 {"columns": "status"}]"""));

        assertThat(graph("").views())
                .filteredOn(view -> view.index().isPresent())
                .extracting(ViewDefinition::name)
                .containsExactlyInAnyOrder("stg_orders_order_id_idx", "stg_orders_customer_id_idx");
        assertThat(warnings)
                .allMatch(warning -> warning.contains("model stg_orders"))
                .satisfiesExactly(
                        warning -> assertThat(warning).contains("(status)", "not built", "gin"),
                        warning -> assertThat(warning).contains("not built", "needs a list"),
                        warning -> assertThat(warning).contains("(order_id)", "unique is not enforced"),
                        warning -> assertThat(warning).contains("(order_id desc)", "not built"),
                        warning -> assertThat(warning).contains("not built", "operator class"),
                        warning -> assertThat(warning).contains("not built", "type json"),
                        warning -> assertThat(warning).contains("not built", "\"missing\" does not exist"));
    }

    @Test
    void aModelHasTheGrantsOfItsConfigAndThoseOfTablesAndSchemasStay() throws IOException {
        model("customers").withObject("/config").set("grants", new ObjectMapper().readTree("""
                {"select": ["Analysts", "\\"Bo\\"", "x; DROP"], "+select": "app", "truncate": ["app"]}"""));

        assertThat(graph("""
                CREATE TABLE t (id INT PRIMARY KEY); GRANT INSERT ON t TO app; GRANT SELECT ON SCHEMA marts TO bi;
                CREATE VIEW customers AS TABLE t; GRANT SELECT ON customers TO former""").grants())
                .extracting(Grant::name)
                .containsExactlyInAnyOrder(
                        "grant insert on t to app",
                        "grant select on schema marts to bi",
                        "grant select on customers to analysts",
                        "grant select on customers to Bo",
                        "grant select on customers to x; drop",
                        "grant select on customers to app");
        assertThat(warnings).singleElement().asString().contains("TRUNCATE", "model customers");
    }

    @Test
    void relationsOfOneNameKeepTheirSchemas() throws IOException {
        model("customers").put("alias", "raw_orders");
        Graph graph = graph("");

        assertThat(graph.tables()).extracting(TableDefinition::name).contains("raw_customers", "raw.raw_orders");
        assertThat(graph.views())
                .extracting(ViewDefinition::name)
                .contains(model("customers").get("schema").asText() + ".raw_orders");
    }

    @Test
    void aManifestOlderThanAModelIsRefused() throws IOException {
        Files.writeString(project.resolve("models/marts/customers.sql"), "select 1");

        assertThatThrownBy(() -> DbtProject.inFolder(project)).hasMessageContainingAll("customers.sql", "dbt compile");
    }

    @Test
    void aSecondSourceOfOneNameDoesNotTakeTheFirstFromItsTable() throws IOException {
        ObjectNode second = source("orders")
                .deepCopy()
                .put("schema", "market")
                .put("source_name", "market")
                .put("relation_name", "\"db\".\"market\".\"raw_orders\"");
        String live = asApplied();
        manifest.withObject("/sources").set("source.teashop.market.raw_orders", second);

        assertThatThrownBy(() -> graph(live))
                .hasMessageContainingAll("could be the live table raw_orders", "keep_schema");

        second.withObject("/config/meta").put("keep_schema", true);
        assertThat(graph(live).tables())
                .extracting(TableDefinition::name)
                .contains("raw_orders", "market.raw_orders")
                .doesNotContain("raw.raw_orders");
    }

    @Test
    void aSourceThatComesToKeepItsSchemaDoesNotTurnModelsToAnEmptyTable() throws IOException {
        String live = asApplied();
        source("orders").withObject("/config/meta").put("keep_schema", true);

        assertThatThrownBy(() -> graph(live)).hasMessageContaining("a new, empty table raw.raw_orders");
        model("stg_orders").put("alias", "renamed");
        assertThatThrownBy(() -> graph(live)).hasMessageContaining("a new, empty table raw.raw_orders");
    }

    @Test
    void aSourceThatNoViewReadsDoesNotLeaveItsTable() throws IOException {
        source("orders").withObject("/config/meta").put("keep_schema", true);
        assertThatThrownBy(() -> graph("CREATE TABLE raw_orders (id INT PRIMARY KEY)"))
                .hasMessageContaining("a new, empty table raw.raw_orders");

        String defined = new GraphText(DbtProject.inFolder(project).graph(List.of(), warnings::add))
                .sqlOf("raw.raw_orders")
                .orElseThrow();
        source("orders").put("schema", "landed").put("relation_name", "shunt.landed.raw_orders");
        assertThatThrownBy(() -> graph(defined)).hasMessageContaining("a new, empty table landed.raw_orders");
    }

    @Test
    void norOneThatWasDefinedInSqlUnderASchema() throws IOException {
        source("orders").withObject("/config/meta").put("keep_schema", true);
        String table = "CREATE TABLE old.raw_orders (id BIGINT PRIMARY KEY, customer_id BIGINT, status TEXT);";
        assertThatThrownBy(() -> graph(table)).hasMessageContaining("a new, empty table raw.raw_orders");

        List<SourceFile> base = List.of(new SourceFile("table.sql", table));
        List<SourceFile> live = List.of(new SourceFile("all.sql", table + "CREATE VIEW staff AS TABLE old.raw_orders"));
        assertThatThrownBy(() -> DbtProject.inFolder(project).graph(live, () -> base, warnings::add))
                .as("though another team reads it")
                .hasMessageContaining("a new, empty table raw.raw_orders");
    }

    @Test
    void aNewSourceMayShareItsBareNameWithAnotherTeamsTable() throws IOException {
        source("orders").withObject("/config/meta").put("keep_schema", true);
        Path compiled = Files.writeString(project.resolve("target/manifest.json"), manifest.toString());
        for (String name : List.of("hr.raw_orders", "raw_orders")) {
            var table = new SourceFile("table.sql", "CREATE TABLE " + name + " (id INT PRIMARY KEY)");
            List<SourceFile> live = List.of(table, new SourceFile("view.sql", "CREATE VIEW staff AS TABLE " + name));

            assertThat(DbtProject.ofManifest(compiled).graph(live, () -> List.of(table), warnings::add))
                    .extracting(SourceFile::path)
                    .contains("sources/raw.raw_orders.sql", "sources/" + name + ".sql");
            assertThatThrownBy(() -> DbtProject.ofManifest(compiled).graph(live, () -> live, warnings::add))
                    .as("the view was one of the project's models")
                    .hasMessageContaining("a new, empty table raw.raw_orders");
        }
    }

    @Test
    void aNewSourceDoesNotTakeTheNameOfALiveModel() throws IOException {
        model("customers").put("alias", "raw_orders");

        assertThat(graph("CREATE VIEW raw_orders AS SELECT 1 AS one").tables())
                .extracting(TableDefinition::name)
                .contains("raw.raw_orders")
                .doesNotContain("raw_orders");
    }

    @Test
    void aSeedKeepsItsLeadingSpacesAndSkipsEmptyLines() throws IOException {
        Files.writeString(project.resolve("seeds/countries.csv"), "\ncode,country\r\n  DE,Germany\r\n\r\n  \n,\n\n");

        assertThat(view("countries").sql()).contains("(VALUES\n  ('  DE', 'Germany'),\n  (NULL, NULL)\n)");
    }

    @Test
    void aValueThatIsTooLongForASeedsTypeIsRefused() throws IOException {
        Files.writeString(project.resolve("seeds/countries.csv"), "code,country\nAUT,Austria\n");
        manifest.withObject("/nodes/seed.teashop.countries/config/column_types").put("code", "varchar(2)");

        assertThatThrownBy(() -> graph("")).hasMessageContainingAll("countries.csv", "AUT", "too long");
    }

    @Test
    void anEarlierManifestDoesNotTakeASeedThatWasEditedSince() throws IOException {
        Path file = project.resolve("seeds/countries.csv");
        Files.writeString(file, "code,country\nDE,Old");
        manifest.withObject("/nodes/seed.teashop.countries/checksum").put("checksum", Sha256.of(file));
        Path state = Files.createDirectory(project.resolve("state")).resolve("manifest.json");
        var earlier = DbtProject.ofManifest(Files.writeString(state, manifest.toString()));
        List<SourceFile> live = earlier.earlierGraph(List.of(), warnings::add);

        Files.writeString(file, "code,country\nDE,New");

        assertThat(new GraphText(earlier.earlierGraph(live, warnings::add))
                        .sqlOf("countries")
                        .orElseThrow())
                .contains("Old");
        List<SourceFile> edited = earlier.graph(List.of(), warnings::add);
        assertThat(GraphText.editsBetween(earlier.earlierGraph(edited, warnings::add), edited))
                .as("the same apply, run again")
                .isEmpty();
        Files.writeString(file, "code,country\nDE,Third");
        assertThatThrownBy(() -> earlier.earlierGraph(edited, warnings::add))
                .hasMessageContainingAll("seed countries", "checkout");
    }

    @Test
    void norDoesAnEarlierProjectThatLacksItsSeeds() throws IOException {
        Path today = Files.createDirectories(project.resolve("today/seeds")).getParent();
        Files.delete(project.resolve("seeds/countries.csv"));
        Files.writeString(today.resolve("seeds/countries.csv"), "code,country\nDE,New");
        manifest.withObject("/nodes/seed.teashop.countries").put("root_path", today.toString());
        var earlier =
                DbtProject.ofManifest(Files.writeString(project.resolve("target/manifest.json"), manifest.toString()));

        assertThatThrownBy(() -> earlier.earlierGraph(List.of(), warnings::add)).hasMessageContaining("checksum");
    }

    @Test
    void norDoesOneThatSharesThemThroughALink(@TempDir Path elsewhere) throws IOException {
        Path file = project.resolve("seeds/countries.csv");
        Files.writeString(file, "code,country\nDE,Old");
        manifest.withObject("/nodes/seed.teashop.countries/checksum").put("checksum", Sha256.of(file));
        var earlier =
                DbtProject.ofManifest(Files.writeString(project.resolve("target/manifest.json"), manifest.toString()));
        List<SourceFile> live = earlier.earlierGraph(List.of(), warnings::add);

        Files.writeString(file, "code,country\nDE,New");
        assertThat(GraphText.editsBetween(live, earlier.earlierGraph(live, warnings::add)))
                .as("edited through a link that leads here")
                .isEmpty();
        Files.createSymbolicLink(file, Files.move(file, elsewhere.resolve("countries.csv")));
        assertThatThrownBy(() -> earlier.earlierGraph(List.of(), warnings::add)).hasMessageContaining("checksum");
    }

    @Test
    void commentsStayUnlessTheirSubjectIsDropped() throws IOException {
        List<SourceFile> live = List.of(new SourceFile("live.sql", """
                CREATE TABLE other (id INT); CREATE INDEX by_id ON other (id);
                CREATE VIEW gone AS SELECT 1 AS n; CREATE VIEW customers AS SELECT 1 AS n;
                COMMENT ON TABLE other IS 'first'; COMMENT ON COLUMN other.id IS 'a'; COMMENT ON INDEX by_id IS 'b';
                COMMENT ON SCHEMA public IS 'c'; COMMENT ON VIEW customers IS 'd'; COMMENT ON VIEW gone IS 'e';
                COMMENT ON TABLE other IS 'second'
                """));

        assertThat(Comments.in(DbtProject.inFolder(project).graph(live, warnings::add))
                        .differingFrom(Comments.in(live)))
                .containsExactly("comment on gone");
    }

    @Test
    void aTestOfAnEphemeralModelIsOfItsReaders() throws IOException {
        manifest.withObject("/nodes/test.teashop.revenue_is_positive/depends_on")
                .putArray("nodes")
                .add("model.teashop.paid_orders");
        graph("");

        assertThat(DbtProject.inFolder(project).dataTests())
                .flatExtracting(DataTest::alsoOf)
                .containsExactlyInAnyOrder("customers", "daily_revenue");
    }

    @Test
    void aUnitTestIsOfEachVersionThatItNamesAndABareNameIsTheLatest() throws IOException {
        ObjectNode first = model("customers").put("version", 1).put("latest_version", 2);
        manifest.withObject("/nodes")
                .set(
                        "model.teashop.customers.v2",
                        first.deepCopy()
                                .put("version", 2)
                                .put("alias", "customers_v2")
                                .put("relation_name", "customers_v2"));
        graph("");
        Files.writeString(project.resolve("models/marts/schema.yml"), """
                unit_tests:
                - {name: all, model: customers, expect: {rows: []}}
                - {name: new, model: customers, versions: {include: [2]}, expect: {rows: []}}
                - {name: old, model: customers, versions: {exclude: [2]}, expect: {rows: []}}
                - {name: ref, model: "ref('customers', v=1)", expect: {rows: []}}
                """);
        DbtProject dbt = DbtProject.inFolder(project);
        List<UnitTest> tests = new TestFiles(project, true).unitTests();

        assertThat(tests.stream().flatMap(test -> test.forVersions(dbt.versionsOf(test.model())).stream()))
                .extracting(test -> test.name() + " " + dbt.nameOf(test.model()))
                .containsExactly(
                        "all_v1 customers",
                        "all_v2 customers_v2",
                        "new_v2 customers_v2",
                        "old_v1 customers",
                        "ref customers");
        assertThat(dbt.nameOf(tests.getFirst().model())).isEqualTo("customers_v2");
    }

    @ParameterizedTest
    @CsvSource({"tests/revenue_is_positive.sql", "macros/m.sql"})
    void aTestOrMacroThatWasEditedSinceIsRefused(String path) throws IOException {
        String macro = "{% macro m() %}\n1\n{% endmacro %}";
        Files.writeString(
                Files.createDirectory(project.resolve("macros")).resolve("m.sql"),
                "{# one #}\r\n" + macro.replace("\n", "\r\n"));
        manifest.withObject("/macros/macro.teashop.m")
                .put("resource_type", "macro")
                .put("package_name", "teashop")
                .put("original_file_path", "macros/m.sql")
                .put("macro_sql", macro);
        graph("");

        Files.writeString(project.resolve(path), macro.replace('1', '2'));

        assertThatThrownBy(() -> graph("")).hasMessageContainingAll(path, "dbt compile");
    }

    @ParameterizedTest
    @CsvSource({"dbt_project.yml", "models/marts/schema.yml", "models/new.sql"})
    void soIsAnyFileThatIsNewerThanTheManifest(String path) throws IOException {
        manifest.withObject("/metadata").put("generated_at", "2026-04-07T09:05:00Z");
        graph("");
        DbtProject.inFolder(project).requireNoLaterEdit();

        Path compiled = project.resolve("target/manifest.json");
        Files.setLastModifiedTime(
                Files.writeString(project.resolve(path), ""),
                FileTime.from(Files.getLastModifiedTime(compiled).toInstant().plusSeconds(2)));

        assertThatThrownBy(DbtProject.inFolder(project)::requireNoLaterEdit)
                .hasMessageContainingAll(path, "dbt compile");
        DbtProject.ofManifest(compiled).requireNoLaterEdit();
    }

    private String asApplied() throws IOException {
        return GraphFolder.asOneScript(DbtProject.inFolder(project).graph(List.of(), warnings::add));
    }

    private ObjectNode model(String name) {
        return manifest.withObject("/nodes/model.teashop." + name);
    }

    private ObjectNode source(String name) {
        return manifest.withObject("/sources/source.teashop.shop." + name);
    }

    private ViewDefinition view(String name) throws IOException {
        return graph("").views().stream()
                .filter(view -> view.name().equals(name))
                .findFirst()
                .orElseThrow();
    }

    private Graph graph(String live) throws IOException {
        Files.writeString(project.resolve("target/manifest.json"), manifest.toString());
        return new GraphReader()
                .read(DbtProject.inFolder(project).graph(List.of(new SourceFile("live.sql", live)), warnings::add));
    }
}
