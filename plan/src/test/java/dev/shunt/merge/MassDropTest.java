package dev.shunt.merge;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunt.algebra.SourceFile;
import dev.shunt.change.PlanOptions;
import dev.shunt.planner.GraphVersion;
import dev.shunt.planner.Plan;
import dev.shunt.planner.Planner;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MassDropTest {
    private static final String TABLE = "CREATE TABLE t (id INT PRIMARY KEY);";

    @Test
    void onlyOverTwentyViewsThatAreOverHalfAreRefused() {
        check(views(20), views(0));
        check(views(42), views(21));
        assertThatThrownBy(() -> check(views(21), views(0)))
                .hasMessageContainingAll("21 of the 21", "--allow-mass-drop");
        assertThatThrownBy(() -> check(views(41), views(20))).hasMessageContaining("21 of the 41");
    }

    @Test
    void viewsThatAreRenamedOrGoWithTheirTableDoNotCount() {
        check(views(30), views(30).replace("VIEW v", "VIEW renamed"));
        check(views(30), "CREATE TABLE other (id INT PRIMARY KEY);");
        assertThatThrownBy(() -> check(views(30), "CREATE TABLE u /* renamed from t */ (id INT PRIMARY KEY);"))
                .hasMessageContaining("30 of the 30");
    }

    private static String views(int count) {
        return IntStream.range(0, count)
                .mapToObj("CREATE MATERIALIZED VIEW v%1$d AS SELECT id FROM t WHERE id > %1$d;"::formatted)
                .collect(Collectors.joining("", TABLE, ""));
    }

    private static void check(String before, String after) {
        Plan first = plan(GraphVersion.EMPTY, before, 1);
        MassDrop.check(
                first.next(), plan(first.next(), after, first.nextFreeNumber()).next());
    }

    private static Plan plan(GraphVersion live, String sql, int firstFreeNumber) {
        var options = new PlanOptions(false, false, true, Optional.empty());
        return new Planner().plan(live, List.of(new SourceFile("graph.sql", sql)), options, firstFreeNumber);
    }
}
