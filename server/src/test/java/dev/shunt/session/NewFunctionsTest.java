package dev.shunt.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunt.algebra.SourceFile;
import dev.shunt.change.PlanOptions;
import dev.shunt.codec.Feature;
import dev.shunt.pgwire.ServerRig;
import dev.shunt.planner.GraphVersion;
import dev.shunt.planner.Planner;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

class NewFunctionsTest {
    static final List<String> QUERIES = List.of(
            "SELECT id FROM item WHERE to_char(qty, '9') = ' 7'",
            "SELECT format('%s', name) FROM item",
            "SELECT json_agg(name) FROM item",
            "SELECT jsonb_agg(DISTINCT name) FROM item",
            "SELECT jsonb_object_agg(id, name) FROM item",
            "SELECT to_jsonb(item) FROM item",
            "SELECT r.* FROM item, jsonb_to_recordset(name::jsonb) r (a INT)",
            "SELECT percentile_disc(ARRAY[0.5]) WITHIN GROUP (ORDER BY qty) FROM item");

    @ParameterizedTest
    @FieldSource("QUERIES")
    void aQueryWaitsForTheClustersLevel(String query) throws SQLException {
        try (var rig = new ServerRig();
                Connection client = rig.connect()) {
            rig.database().setFeatureLevel(5);
            assertThatThrownBy(() -> ServerRig.rows(client, query)).hasMessageContaining("feature level 5");

            rig.database().setFeatureLevel(6);
            assertThat(client.createStatement().execute(query)).isTrue();
        }
    }

    /** The coordinator refuses such a plan. */
    @ParameterizedTest
    @FieldSource("QUERIES")
    void soDoesAView(String query) {
        var graph = List.of(new SourceFile("graph.sql", ServerRig.TABLES + "CREATE VIEW v AS " + query));
        var options = new PlanOptions(false, false, true, Optional.empty());

        assertThat(Feature.newerThan(
                        5, new Planner(() -> 5, Optional::empty).plan(GraphVersion.EMPTY, graph, options, 1)))
                .isPresent();
    }

    @Test
    void theCatalogsAndOlderFunctionsDoNot() throws SQLException {
        try (var rig = new ServerRig();
                Connection client = rig.connect()) {
            rig.database().setFeatureLevel(5);

            assertThat(ServerRig.rows(client, "SELECT quote_ident(relname) FROM pg_class WHERE relname = 'item'"))
                    .isEqualTo("item");
            assertThat(ServerRig.rows(client, "SELECT jsonb_agg(name) IS NULL FROM item"))
                    .isEqualTo("t");
        }
    }
}
