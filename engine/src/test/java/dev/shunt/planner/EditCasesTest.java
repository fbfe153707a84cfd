package dev.shunt.planner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunt.algebra.SourceFile;
import dev.shunt.testing.Postgres;
import dev.shunt.value.SqlException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Graphs and edits that once gave a wrong answer. After each step, every view must give what PostgreSQL does, or fail as it does. */
class EditCasesTest {
    private static final Pattern TABLE = Pattern.compile("CREATE TABLE [^;]*;");

    private GraphVersion earlier;
    private String tables = "";

    @ParameterizedTest(name = "{0}")
    @MethodSource("dev.shunt.planner.EditCase#all")
    void everyViewEqualsPostgres(EditCase given) throws SQLException {
        try (Connection postgres = Postgres.shared().freshDatabase()) {
            List<SourceFile> first = graphOf(given.steps().getFirst());
            Postgres.execute(postgres, tables);
            try (var rig = new PlannerRig(postgres, first)) {
                for (EditCase.Step step : given.steps().subList(1, given.steps().size())) {
                    take(step, rig, postgres);
                }
            }
        }
    }

    private void take(EditCase.Step step, PlannerRig rig, Connection postgres) throws SQLException {
        switch (step.words().getFirst()) {
            case "postgres" -> {
                Postgres.execute(postgres, step.sql());
                return;
            }
            case "write" -> rig.mirror(step.sql());
            case "revert" -> migrate(rig, Reversal.sources(rig.live(), earlier));
            case "apply" -> {
                if (step.words().contains("fails")) {
                    assertThatThrownBy(() -> migrate(rig, graphOf(step))).isInstanceOf(SqlException.class);
                } else {
                    migrate(rig, graphOf(step));
                }
            }
            default -> throw new IllegalArgumentException("No such step: " + step);
        }
        rig.verify("after " + step);
    }

    private void migrate(PlannerRig rig, List<SourceFile> graph) {
        Plan plan = rig.begin(graph, PlannerRig.USUAL);
        earlier = rig.live();
        assertThat(rig.fill().failures()).isEmpty();
        rig.swap(plan);
        rig.fill();
    }

    private List<SourceFile> graphOf(EditCase.Step step) {
        String own = TABLE.matcher(step.sql()).results().map(MatchResult::group).collect(Collectors.joining());
        tables = own.isEmpty() ? tables : own;
        return List.of(
                new SourceFile("graph.sql", tables + TABLE.matcher(step.sql()).replaceAll("")));
    }
}
