package dev.shunt.merge;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunt.algebra.SourceFile;
import dev.shunt.change.Edits;
import dev.shunt.change.PlanOptions;
import dev.shunt.planner.GraphVersion;
import dev.shunt.planner.Planner;
import dev.shunt.sql.GraphReader;
import dev.shunt.sql.text.GraphText;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Ann and Bob start from the same grants. Bob has applied his edit, and Ann applies hers. */
class GrantMergeTest {
    private static final String TABLES =
            "CREATE TABLE t (id INT PRIMARY KEY); CREATE TABLE s.\"U\" (id INT PRIMARY KEY);\n";

    @Test
    void eachRightIsAsTheOneWhoChangedItHasLeftIt() {
        for (int seed = 0; seed < 500; seed++) {
            var random = new Random(seed);
            List<String> statements =
                    Stream.generate(() -> statement(random)).distinct().limit(5).toList();
            Supplier<GraphText> draw = () -> text(TABLES + String.join("", some(random, statements)));
            GraphText base = draw.get();
            GraphText bobs = draw.get();
            // The second edit starts from statements that were never live as they stand.
            for (int round = 0; round < 2; round++) {
                GraphText anns = draw.get();
                Set<Right> inBase = rightsIn(base);
                Set<Right> ofBob = rightsIn(bobs);
                Set<Right> ofAnn = rightsIn(anns);
                List<SourceFile> merged = tracked(base, bobs, anns).sources();
                new GraphReader().read(merged);

                assertThat(rightsIn(new GraphText(merged)))
                        .as("seed %d", seed)
                        .isEqualTo(Stream.concat(ofBob.stream(), ofAnn.stream())
                                .filter(right ->
                                        !inBase.contains(right) || (ofBob.contains(right) && ofAnn.contains(right)))
                                .collect(Collectors.toSet()));
                base = anns;
                bobs = new GraphText(merged);
            }
        }
    }

    @Test
    void aRenameDoesNotBringARevokedRightBack() {
        String base = TABLES + "GRANT SELECT ON t TO staff, contractor;";
        String anns = base.replace("TABLE t", "TABLE pay /* renamed from t */").replace("ON t", "ON pay");

        assertThatThrownBy(() -> tracked(text(base), text(TABLES), text(anns)))
                .hasMessageContaining("SELECT on t to contractor");
        assertThat(tracked(text(base), text(base), text(anns)).sources())
                .isEqualTo(text(anns).files());
    }

    @Test
    void norDoesAFolderWithoutABase() {
        GraphText live = text(TABLES);
        GraphText anns = text(TABLES + "GRANT SELECT ON t TO contractor, auditor;");
        var revocation = new PastMigration(
                2,
                "bob",
                0,
                Optional.empty(),
                text(TABLES + "GRANT SELECT ON t TO contractor;").editsTo(live));
        var merge = new Merge(
                live, Optional.of(anns), Edits.untracked(live.editsTo(anns)), new Authorship(List.of(revocation), 0));

        merge.requireNoneUndoneBut("bob");
        assertThatThrownBy(() -> merge.requireNoneUndoneBut("ann")).hasMessageContaining("SELECT on t to contractor");
    }

    @Test
    void aPlanNamesEveryoneWhoGainsAccess() {
        String old = TABLES + "GRANT SELECT ON ALL TABLES IN SCHEMA s TO bi, PUBLIC; GRANT SELECT ON t TO app;";

        assertThat(gains(old, old + "CREATE VIEW s.v AS TABLE t; GRANT SELECT, INSERT ON SCHEMA public TO app;")
                        .inWords())
                .containsExactly("app gains INSERT on t.", "bi gains SELECT on s.v.", "PUBLIC gains SELECT on s.v.");
    }

    @Test
    void aRevertMayNarrowAGrantOrRenameItsTableButNotWidenIt() {
        String wide = TABLES + "GRANT SELECT ON t TO staff, contractor;";
        String narrow = wide.replace(", contractor", "");

        gains(wide, narrow).requireNoneGivenBack();
        gains(wide, wide.replace("TABLE t", "TABLE pay /* renamed from t */").replace("ON t", "ON pay"))
                .requireNoneGivenBack();
        assertThatThrownBy(gains(narrow, wide)::requireNoneGivenBack)
                .hasMessageContainingAll("SELECT on t to contractor", "--restore-grants")
                .hasMessageNotContaining("staff");
    }

    @Test
    void norMayItBringAViewBackIntoAGrantedSchema() {
        String granted =
                TABLES + "CREATE VIEW s.pay AS SELECT * FROM t; GRANT SELECT ON ALL TABLES IN SCHEMA s TO ann;";
        String moved = granted.replace("s.pay", "hr.pay");

        gains(granted, moved).requireNoneGivenBack();
        assertThatThrownBy(gains(moved, granted)::requireNoneGivenBack).hasMessageContaining("SELECT on s.pay to ann");
    }

    @Test
    void aRevocationAfterAColleaguesRenameIsNotPassedOver() {
        String base = TABLES + "GRANT SELECT ON t TO staff, contractor;";
        String bobs = base.replace("TABLE t", "TABLE pay /* renamed from t */").replace("ON t", "ON pay");
        for (String anns : List.of(TABLES, base.replace(", contractor", ""))) {
            assertThatThrownBy(() -> tracked(text(base), text(bobs), text(anns)))
                    .hasMessageContaining("revoke a right on t");
        }
    }

    @Test
    void anEditIsLiveByItsRightsAndNotByItsText() {
        GraphText base = text(TABLES + "GRANT SELECT ON t TO staff, contractor, intern;");
        var edits = base.editsTo(text(TABLES + "GRANT SELECT ON t TO staff, contractor;"));

        assertThat(GrantMerge.areLive(edits, base.files(), text(TABLES + "GRANT SELECT ON t TO staff;")))
                .isTrue();
        assertThat(GrantMerge.areLive(edits, base.files(), text(TABLES + "GRANT SELECT ON t TO intern;")))
                .isFalse();
    }

    @Test
    void aTableThatTakesAGrantedViewsNameIsAGain() {
        AccessGains gains = gains(
                "CREATE TABLE hidden (id INT PRIMARY KEY, pay INT); CREATE VIEW staff AS SELECT id FROM hidden; GRANT SELECT ON staff TO ann;",
                "CREATE TABLE staff /* renamed from hidden */ (id INT PRIMARY KEY, pay INT); GRANT SELECT ON staff TO ann;");
        assertThat(gains.inWords()).containsExactly("ann gains SELECT on staff.");
    }

    private static AccessGains gains(String before, String after) {
        var options = new PlanOptions(false, false, false, Optional.empty());
        GraphVersion live = new Planner()
                .plan(GraphVersion.EMPTY, text(before).files(), options, 1)
                .next();
        return new AccessGains(
                live.catalog(),
                new Planner()
                        .plan(live, text(after).files(), options, 100)
                        .next()
                        .catalog());
    }

    private static String statement(Random random) {
        return "GRANT %s ON %s TO %s;\n"
                .formatted(
                        String.join(", ", some(random, List.of("SELECT", "INSERT"))),
                        random.nextInt(4) == 0
                                ? "ALL TABLES IN SCHEMA s"
                                : String.join(", ", some(random, List.of("t", "s.\"U\""))),
                        String.join(", ", some(random, List.of("ann", "\"B \"\"b\"", "PUBLIC"))));
    }

    private static List<String> some(Random random, List<String> all) {
        List<String> some = all.stream().filter(_ -> random.nextBoolean()).toList();
        return some.isEmpty() ? some(random, all) : some;
    }

    private static Merge tracked(GraphText base, GraphText bobs, GraphText anns) {
        return new Merge(bobs, Optional.of(anns), Edits.tracked(base.editsTo(anns)), new Authorship(List.of(), 0));
    }

    private static Set<Right> rightsIn(GraphText graph) {
        return Right.in(graph, _ -> true);
    }

    private static GraphText text(String sql) {
        return new GraphText(List.of(new SourceFile("graph.sql", sql)));
    }
}
