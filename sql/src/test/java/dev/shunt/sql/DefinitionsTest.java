package dev.shunt.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunt.algebra.Field;
import dev.shunt.algebra.Graph;
import dev.shunt.algebra.Relation;
import dev.shunt.algebra.SourceFile;
import dev.shunt.algebra.TableDefinition;
import dev.shunt.algebra.ViewDefinition;
import dev.shunt.expression.Evaluator;
import dev.shunt.value.Type;
import dev.shunt.value.ValueText;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What a graph's files may hold besides keyed tables and materialized views. */
class DefinitionsTest {
    private static Graph read(String text) {
        return new GraphReader().read(List.of(new SourceFile("g.sql", text)));
    }

    @Test
    void schemasKeepEqualNamesApart() {
        Graph graph = read("""
                CREATE SCHEMA IF NOT EXISTS raw;
                CREATE TABLE raw.orders (id INT);
                COMMENT ON TABLE raw.orders IS 'as it; came';
                CREATE OR REPLACE VIEW public.orders AS SELECT orders.*, raw.orders.id + 1 AS next FROM db.raw.orders""");
        assertThat(graph.tables()).map(TableDefinition::name).containsExactly("raw.orders");
        assertThat(graph.views()).map(ViewDefinition::name).containsExactly("orders");
        assertThat(graph.views().getFirst().fields()).map(Field::name).containsExactly("id", "next");
    }

    @Test
    void aViewIsBoundAgainWhenTheZoneChanges() {
        var reader = new GraphReader();
        String rest = "CREATE TABLE t (at TIMESTAMPTZ); CREATE VIEW v AS SELECT at::date FROM t;";
        Relation inUtc = reader.read(List.of(new SourceFile("g.sql", rest)))
                .views()
                .getFirst()
                .query();
        Relation inTokyo = reader.read(List.of(new SourceFile("g.sql", rest + "SET TIME ZONE 'Asia/Tokyo'")))
                .views()
                .getFirst()
                .query();
        Object[] row = {ValueText.parse("2024-01-31 20:00+00", Type.TIMESTAMPTZ)};
        assertThat(Stream.of(inUtc, inTokyo))
                .map(query -> ValueText.format(
                        Evaluator.strict(((Relation.Project) query).columns().getFirst())
                                .evaluate(row)))
                .containsExactly("2024-01-31", "2024-02-01");
    }

    @Test
    void everyErrorIsListed() {
        assertThatThrownBy(() -> read("""
                        CREATE TABLE t (id INT, b BYTEA);
                        CREATE VIEW a AS WITH RECURSIVE r AS (SELECT 1) TABLE r;
                        CREATE VIEW b AS SELECT soundex(x), levenshtein(x) FROM a;
                        CREATE VIEW c AS SELECT 1 FROM nowhere;
                        CREATE VIEW d AS SELECT bit_or(1), upper('fine');"""))
                .extracting(error -> error.getMessage().lines().sorted().toList())
                .isEqualTo(List.of(
                        "g.sql:1:27: type \"bytea\" is not supported",
                        "g.sql:2:18: WITH RECURSIVE is not supported",
                        "g.sql:3:25: function soundex() does not exist or is not supported",
                        "g.sql:3:37: function levenshtein() does not exist or is not supported",
                        "g.sql:4:32: relation \"nowhere\" does not exist",
                        "g.sql:5:25: the aggregate function bit_or() is not supported"));
    }
}
