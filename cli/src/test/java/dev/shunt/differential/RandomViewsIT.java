package dev.shunt.differential;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.differential.model.Dice;
import dev.shunt.differential.model.Schema;
import dev.shunt.differential.model.Write;
import dev.shunt.testing.LocalCluster;
import dev.shunt.testing.Postgres;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Random graphs, writes and edits on three real nodes, through the command line and JDBC. */
@Tag("long") // RandomViewsTest draws such graphs without a cluster.
class RandomViewsIT {
    private static final int NODES = 3;
    private static final int ROLLED_BACK = 4;

    @Test
    void equalPostgresAfterEveryBatch(@TempDir Path folder) throws Exception {
        try (var cluster = LocalCluster.start(folder, NODES)) {
            Seeds.run(3, 1, (dice, oracle) -> runTrial(dice, oracle, cluster));
        }
    }

    private static void runTrial(Dice dice, Oracle oracle, LocalCluster cluster) throws SQLException {
        Scenario scenario = Scenario.draw(dice, oracle, 15);
        Schema schema = scenario.schema();
        // Seeds draw the same names, and a table whose name is still there would keep its rows.
        cluster.apply("CREATE TABLE placeholder (id INT PRIMARY KEY);", "--allow-data-loss");
        cluster.apply(String.join("\n", schema.statements()), "--allow-data-loss");
        oracle.define(schema);
        for (int batch = 0; batch < 12; batch++) {
            if (batch % 4 == 3) {
                schema = edit(dice, oracle, cluster, schema);
            }
            try (Connection writer = cluster.connect(dice.between(0, NODES - 1));
                    Connection reader = cluster.connect(dice.between(0, NODES - 1))) {
                write(batch == 0 ? scenario.load() : Write.drawBatch(dice, schema), dice.percent(50), writer, oracle);
                Postgres.execute(reader, "FLUSH");
                oracle.check("after batch " + batch, dice, sql -> Oracle.ask(reader, sql));
            }
        }
    }

    private static void write(List<Write> writes, boolean atomically, Connection writer, Oracle oracle)
            throws SQLException {
        writer.setAutoCommit(!atomically);
        try (Statement statement = writer.createStatement()) {
            for (Write write : writes) {
                int count = statement.executeUpdate(write.sql());
                int expected = oracle.write(write).size();
                assertThat(count).as("the row count of %s", write.sql()).isEqualTo(expected);
            }
        }
        writer.setAutoCommit(true);
    }

    /** Gives the graph that is live afterwards. */
    private static Schema edit(Dice dice, Oracle oracle, LocalCluster cluster, Schema live) throws SQLException {
        Change change = Change.draw(dice, oracle, live);
        Path graph = cluster.graph(String.join("\n", change.after().statements()));
        LocalCluster.Result result = cluster.shunt("apply", graph.toString(), "--yes", "--allow-data-loss");
        if (result.exit() == ROLLED_BACK && oracle.failsSomewhere(change.after())) {
            return live;
        }
        assertThat(result.exit())
                .as("%s%s%s", change, result.out(), result.err())
                .isZero();
        oracle.define(change.after());
        return change.after();
    }
}
