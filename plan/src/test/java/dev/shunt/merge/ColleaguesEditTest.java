package dev.shunt.merge;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunt.algebra.SourceFile;
import dev.shunt.change.Edits;
import dev.shunt.sql.text.GraphText;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** Ann applies after a migration of Bob's, which the cluster remembers. */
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
