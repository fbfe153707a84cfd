package dev.shunt.impact;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.algebra.SourceFile;
import dev.shunt.change.Impact;
import dev.shunt.change.PlanOptions;
import dev.shunt.planner.GraphVersion;
import dev.shunt.planner.Planner;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class SharedNameTest {
    @Test
    void aPlanInWhichARenamedTableTakesADroppedViewsNameCanBeShown() {
        var options = new PlanOptions(false, false, false, Optional.empty());
        String before = "CREATE TABLE orders (id INT PRIMARY KEY); CREATE VIEW sales AS TABLE orders;";
        String after = "CREATE TABLE sales /* renamed from orders */ (id INT PRIMARY KEY);";
        GraphVersion live = new Planner()
                .plan(GraphVersion.EMPTY, files(before), options, 1)
                .next();

        Impact impact = GraphComparison.of(live, new Planner().plan(live, files(after), options, 100));

        assertThat(impact.effects()).extracting(Impact.Effect::name).contains("sales");
    }

    private static List<SourceFile> files(String sql) {
        return List.of(new SourceFile("graph.sql", sql));
    }
}
