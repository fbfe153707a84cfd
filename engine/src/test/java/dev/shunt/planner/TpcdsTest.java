package dev.shunt.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.algebra.Field;
import dev.shunt.algebra.SourceFile;
import dev.shunt.testing.Postgres;
import java.io.IOException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Each query of TPC-DS is added as a view over loaded tables, and equals PostgreSQL's answer as rows are deleted, updated and inserted. */
@Tag("long")
class TpcdsTest {
    private static final Pattern LIMIT = Pattern.compile("(?i)\\s+LIMIT (\\d+)$");

    private static Connection postgres;
    private static PlannerRig rig;
    private static int round;

    @BeforeAll
    static void load() throws SQLException, IOException {
        postgres = Postgres.shared().freshDatabase();
        Tpcds.load(postgres);
        // Its guesses at the sizes of WITH queries are so low that it would take hours.
        Postgres.execute(postgres, "SET enable_nestloop = off; SET work_mem = '256MB'");
        rig = new PlannerRig(postgres, graph(""));
    }

    @AfterAll
    static void close() throws SQLException {
        rig.close();
        postgres.close();
    }

    static Stream<String> names() {
        return Tpcds.queryNames().stream().filter(name -> name.matches(System.getProperty("tpcds", ".*")));
    }

    /** Where the order has ties, which rows a LIMIT keeps is open. So all rows are compared, and the limited ones must be among them. */
    @ParameterizedTest
    @MethodSource("names")
    void staysEqualToPostgres(String name) throws SQLException, IOException {
        String limited = Tpcds.query(name);
        String whole = LIMIT.matcher(limited).replaceFirst("");
        long limit = LIMIT.matcher(limited)
                .results()
                .mapToLong(match -> Long.parseLong(match.group(1)))
                .findFirst()
                .orElse(Long.MAX_VALUE);
        String columns;
        try (PreparedStatement described = postgres.prepareStatement(limited)) {
            columns = IntStream.range(0, described.getMetaData().getColumnCount())
                    .mapToObj(index -> "c" + index)
                    .collect(Collectors.joining(", "));
        }
        Plan plan = rig.begin(
                graph("CREATE VIEW whole (%s) AS %s\n;CREATE VIEW limited (%s) AS %s\n;"
                        .formatted(columns, whole, columns, limited)),
                PlannerRig.USUAL);
        rig.fill();
        rig.swap(plan);
        for (int step = 0; step < 2; step++) {
            rig.epoch(step == 0 ? List.of() : writes(), 0);
            List<List<String>> expected = Postgres.query(postgres, whole);
            assertThat(sorted(rig.read("whole")))
                    .as("%s at step %d", name, step)
                    .isEqualTo(sorted(expected));
            assertThat(rig.read("limited"))
                    .as(name)
                    .hasSize((int) Math.min(limit, expected.size()))
                    .allMatch(Set.copyOf(expected)::contains);
            System.out.println(name + " has " + expected.size() + " rows");
        }
    }

    private static List<SourceFile> graph(String views) {
        return List.of(new SourceFile("tpcds.sql", Tpcds.definitions() + views));
    }

    private static List<String> sorted(List<List<String>> rows) {
        return rows.stream().map(Object::toString).sorted().toList();
    }

    /** Takes a hundredth of each fact table away, brings back what the last round took, and changes facts and dimensions. */
    private static List<PlannerRig.Write> writes() throws SQLException {
        var writes = new ArrayList<PlannerRig.Write>();
        round++;
        for (var fact : Tpcds.FACTS.entrySet()) {
            String table = fact.getKey();
            String slice = "abs(hashtext(concat(%s))) %% 100 = ".formatted(fact.getValue());
            Postgres.execute(postgres, "CREATE TABLE IF NOT EXISTS all_%s AS TABLE %s".formatted(table, table));
            String quantity = rig.live().catalog().fields(table).orElseThrow().stream()
                    .map(Field::name)
                    .filter(column -> column.contains("quantity"))
                    .findFirst()
                    .orElseThrow();
            writes.add(new PlannerRig.Write(table, "DELETE FROM %s WHERE %s%d".formatted(table, slice, round % 100)));
            writes.add(new PlannerRig.Write(
                    table,
                    "INSERT INTO %s SELECT * FROM all_%s WHERE %s%d ON CONFLICT DO NOTHING"
                            .formatted(table, table, slice, (round - 1) % 100)));
            writes.add(new PlannerRig.Write(
                    table,
                    "UPDATE %s SET %s = %s + 1 WHERE %s%d"
                            .formatted(table, quantity, quantity, slice, (round + 50) % 100)));
        }
        writes.add(new PlannerRig.Write(
                "item",
                "UPDATE item SET i_current_price = i_current_price + 1 WHERE i_item_sk % 100 = " + round % 100));
        writes.add(new PlannerRig.Write(
                "customer",
                "UPDATE customer SET c_current_addr_sk = c_current_addr_sk % 900 + 1 WHERE c_customer_sk % 100 = "
                        + round % 100));
        return writes;
    }
}
