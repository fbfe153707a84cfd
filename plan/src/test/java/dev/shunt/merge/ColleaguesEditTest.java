package dev.shunt.merge;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunt.algebra.SourceFile;
import dev.shunt.change.Edits;
import dev.shunt.sql.text.GraphText;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** Ann applies after a migration of Bob's. */
class ColleaguesEditTest {
    private static final String PAY =
            "CREATE TABLE pay (id INT PRIMARY KEY, n INT); GRANT SELECT ON pay TO staff, contractor;";
    private static final String WAGES =
            PAY.replace("TABLE pay", "TABLE wages /* renamed from pay */").replace("ON pay", "ON wages");

    @Test
    void aRevocationAfterPullingHisRenameIsNotPassedOver() {
        assertThatThrownBy(() -> tracked(WAGES, WAGES.replace(", contractor", "")))
                .hasMessageContaining("SELECT on wages to contractor")
                .hasMessageNotContaining("staff");
        assertThat(tracked(WAGES, WAGES).edits()).isEmpty();
    }

    @Test
    void norIsOneOnTheViewThatHeLeftUnderTheOldName() {
        assertThatThrownBy(() -> tracked(WAGES + "CREATE VIEW pay AS TABLE wages;", PAY.replace(", contractor", "")))
                .hasMessageContaining("SELECT on wages to contractor");
    }

    @Test
    void anEditThatKeepsHisWordsMayRepeatTheOldOnes() {
        String old = PAY + "CREATE VIEW v AS SELECT id FROM pay";
        String bobs = old.replace("SELECT id", "SELECT id, n");
        GraphText anns = text(bobs + " WHERE n IN (SELECT id FROM pay)");
        var merge = new Merge(
                text(bobs), Optional.of(anns), Edits.untracked(text(bobs).editsTo(anns)), byBob(old, bobs));

        merge.requireNoneUndoneBut("ann");
        assertThat(merge.undone()).isEmpty();
    }

    @Test
    void norOneAfterARenameThatIsForgotten() {
        assertThatThrownBy(() -> forgotten(PAY, WAGES, WAGES.replace(", contractor", "")))
                .hasMessageContaining("SELECT on wages to contractor")
                .hasMessageNotContaining("staff");
        assertThatThrownBy(() ->
                        forgotten(PAY, WAGES + "CREATE VIEW pay AS TABLE wages;", PAY.replace(", contractor", "")))
                .hasMessageContaining("SELECT on wages to contractor");
        assertThat(forgotten(PAY, WAGES, WAGES).edits()).isEmpty();
    }

    @Test
    void pullingHisDropOrRevocationIsNoRevocationOnSomebodysNewView() {
        String carls = "CREATE VIEW other AS TABLE pay; GRANT SELECT ON other TO contractor;";
        String base = PAY + "CREATE VIEW v AS TABLE pay; GRANT SELECT ON v TO contractor;";
        for (String bobs : List.of(PAY, PAY + "CREATE VIEW v AS TABLE pay;", PAY + "CREATE VIEW v AS SELECT 1;")) {
            assertThat(forgotten(base, bobs + carls, bobs).edits()).isEmpty();
        }
    }

    @Test
    void norOnOneThatTheHistoryShowsToBeUnrelated() {
        String view = "CREATE VIEW v AS TABLE pay;";
        String base = PAY + view + "GRANT SELECT ON v TO ana;";
        String other = "CREATE VIEW w AS TABLE pay;";
        String granted = other + "GRANT SELECT ON w TO ana;";
        for (List<String> bobsAndAnns :
                List.of(List.of(PAY, PAY + other), List.of(PAY + "CREATE VIEW v AS SELECT 1;", PAY + view))) {
            GraphText revoked = text(bobsAndAnns.getFirst());
            GraphText live = text(bobsAndAnns.getFirst() + granted);
            GraphText anns = text(bobsAndAnns.getLast());
            var history = new Authorship(
                    List.of(
                            new PastMigration(
                                    2, "bob", 0, Optional.empty(), text(base).editsTo(revoked)),
                            new PastMigration(3, "bob", 0, Optional.empty(), revoked.editsTo(live))),
                    0);

            assertThat(new Merge(
                                    live,
                                    Optional.of(anns),
                                    Edits.tracked(text(base).editsTo(anns)),
                                    history)
                            .edits())
                    .isEmpty();
        }
    }

    @Test
    void withoutABaseAnotherViewDoesNotTakeTheNameOfHisNewOne() {
        String bobs = PAY + "CREATE VIEW v AS SELECT id AS person, n FROM pay WHERE n IS NOT NULL ORDER BY id";
        String anns = PAY + "CREATE VIEW v AS SELECT count(*), sum(id), max(id), min(id), avg(id) FROM pay HAVING true";

        assertThatThrownBy(() -> untracked(PAY, bobs, anns))
                .hasMessageContaining("v was created in migration 2 by bob");
        untracked("", bobs, anns);
        String more = "; CREATE VIEW w AS TABLE pay";
        untracked(PAY, bobs + more, bobs.replace("n IS NOT NULL", "n > 3") + more);
    }

    @Test
    void norDoesOneThatIsMuchLikeIt() {
        String bobs = PAY + "CREATE VIEW v AS SELECT sum(n) FROM pay";

        assertThatThrownBy(() -> untracked(PAY, bobs, bobs.replace("sum", "max")))
                .hasMessageContaining("v was created in migration 2 by bob");
    }

    private static void untracked(String before, String bobs, String anns) {
        new Merge(
                        text(bobs),
                        Optional.of(text(anns)),
                        Edits.untracked(text(bobs).editsTo(text(anns))),
                        byBob(before, bobs))
                .requireNoneUndoneBut("ann");
    }

    private static Merge forgotten(String base, String live, String anns) {
        return new Merge(
                text(live),
                Optional.of(text(anns)),
                Edits.tracked(text(base).editsTo(text(anns))),
                new Authorship(List.of(), 0));
    }

    private static Merge tracked(String bobs, String anns) {
        return new Merge(
                text(bobs), Optional.of(text(anns)), Edits.tracked(text(PAY).editsTo(text(anns))), byBob(PAY, bobs));
    }

    private static Authorship byBob(String before, String after) {
        return new Authorship(
                List.of(new PastMigration(
                        2, "bob", 0, Optional.empty(), text(before).editsTo(text(after)))),
                0);
    }

    private static GraphText text(String sql) {
        return new GraphText(List.of(new SourceFile("graph.sql", sql)));
    }
}
