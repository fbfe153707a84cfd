package dev.shunt.merge;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.shunt.algebra.SourceFile;
import dev.shunt.change.Edits;
import dev.shunt.planner.Refusal;
import dev.shunt.sql.GraphReader;
import dev.shunt.sql.text.DefinitionEdit;
import dev.shunt.sql.text.GraphText;
import dev.shunt.value.SqlException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Ann and Bob start from the same base. Bob has applied his edit, as migration 2, and Ann applies hers. */
class MergeTest {
    private static final String BASE = """
            CREATE TABLE t (id INT PRIMARY KEY, v INT);
            CREATE MATERIALIZED VIEW a AS SELECT id, v FROM t;
            CREATE MATERIALIZED VIEW b AS SELECT id FROM a WHERE id > 1;
            CREATE MATERIALIZED VIEW c AS SELECT id FROM t WHERE id > 100;
            """;
    private static final String NEW_READER = "CREATE MATERIALIZED VIEW d AS SELECT v FROM a;\n";
    private static final String WITHOUT_V = BASE.replace("id, v FROM", "id FROM");

    private long daysAgo;

    @Test
    void editsOfDifferentViewsInOneFileAreBothKept() {
        Merge merge = tracked(BASE.replace("> 100", "> 200") + NEW_READER, BASE.replace("> 1;", "> 2;"), false);

        assertThat(resultOf(merge)).isEqualTo(BASE.replace("> 100", "> 200").replace("> 1;", "> 2;") + NEW_READER);
        assertThat(merge.kept()).containsExactly("c", "d");
        assertThat(merge.undone()).isEmpty();
    }

    @Test
    void aColleaguesCommentStaysThoughTheViewAfterItIsEdited() {
        String comment = "COMMENT ON TABLE t IS 'bob';\n";
        Merge merge = tracked(
                BASE.replace("CREATE MATERIALIZED VIEW b", comment + "CREATE MATERIALIZED VIEW b"),
                BASE.replace("> 1;", "> 2;"),
                false);

        assertThat(resultOf(merge)).isEqualTo(BASE.replace("> 1;", "> 2;") + comment);
        assertThat(merge.kept()).containsExactly("comment on t");
    }

    @Test
    void aCommentIsAppliedFromAFolderThatIsBehind() {
        String comment = "COMMENT ON COLUMN a.v IS 'ann';\n";

        assertThat(resultOf(tracked(BASE + NEW_READER.replace(";", " -- open"), BASE + comment, false)))
                .isEqualTo(BASE + NEW_READER.replace(";", "; -- open") + comment);
    }

    @Test
    void twoCommentsOnOneSubjectAreRefused() {
        assertThatThrownBy(
                        () -> tracked(BASE + "COMMENT ON VIEW a IS 'bob'", BASE + "COMMENT ON VIEW a IS 'ann'", false))
                .isInstanceOf(Refusal.class)
                .hasMessageContainingAll("comment on a", "bob", "--overwrite");
    }

    @Test
    void theSameEditTwiceIsNoConflictAndNoChange() {
        assertThat(tracked(BASE + NEW_READER, BASE + NEW_READER, false).edits()).isEmpty();
    }

    @Test
    void twoEditsOfOneViewAreRefusedWithWhoWhenAndTheDiff() {
        assertThatThrownBy(() -> tracked(BASE.replace("> 100", "> 200"), BASE.replace("> 100", "> 300"), false))
                .isInstanceOf(Refusal.class)
                .hasMessageContainingAll(
                        "c was changed in migration 2 by bob at 1970-01-01T00:00:00Z (\"Why\")",
                        "-CREATE MATERIALIZED VIEW c AS SELECT id FROM t WHERE id > 200",
                        "+CREATE MATERIALIZED VIEW c AS SELECT id FROM t WHERE id > 300",
                        "--overwrite");
    }

    @Test
    void anEditOfAViewThatWasDroppedIsAConflictToo() {
        assertThatThrownBy(() -> tracked(BASE.replaceAll(".*> 100;", ""), BASE.replace("> 100", "> 300"), false))
                .hasMessageContaining("c was dropped in migration 2 by bob");
    }

    @Test
    void overwriteWinsOnlyTheConflictAndSaysSo() {
        Merge merge = tracked(BASE.replace("> 100", "> 200") + NEW_READER, BASE.replace("> 100", "> 300"), true);

        assertThat(resultOf(merge)).isEqualTo(BASE.replace("> 100", "> 300") + NEW_READER);
        assertThat(merge.undone()).singleElement().asString().contains("change to c in migration 2 by bob");
    }

    @Test
    void anInvalidMergeNamesTheOtherChangeWhicheverSideBroke() {
        assertThatThrownBy(() -> resultOf(tracked(BASE + NEW_READER, WITHOUT_V, false)))
                .isInstanceOf(Refusal.class)
                .hasMessageContainingAll("column \"v\" does not exist", "d was created in migration 2 by bob");
        assertThatThrownBy(() -> resultOf(tracked(WITHOUT_V, BASE + NEW_READER, false)))
                .isInstanceOf(Refusal.class)
                .hasMessageContainingAll(
                        "a was changed in migration 2 by bob", "+CREATE MATERIALIZED VIEW a AS SELECT id, v");
    }

    @Test
    void overwriteGivesUpOnlyWhatIsInTheWay() {
        Merge merge = tracked(BASE.replace("> 100", "> 200") + NEW_READER, WITHOUT_V, true);

        assertThat(resultOf(merge)).isEqualTo(WITHOUT_V.replace("> 100", "> 200"));
        assertThat(merge.undone()).singleElement().asString().contains("change to d in");
    }

    @Test
    void aMistakeOfOnesOwnIsBadInputAtItsPlaceInOnesOwnFile() {
        String longer = BASE.replace("id, v FROM", "id,\n\n v FROM");
        assertThatThrownBy(() -> resultOf(tracked(longer, BASE.replace("id > 1;", "nope > 1;"), false)))
                .isInstanceOf(SqlException.class)
                .hasMessageStartingWith("graph.sql:3:");
    }

    @Test
    void aFolderWithoutABaseReplacesAllAndSaysWhoseRecentChangeItUndoes() {
        String bobs = BASE.replace("> 100", "> 200") + NEW_READER;

        assertThat(resultOf(untracked(bobs, BASE))).isEqualTo(BASE);
        assertThat(untracked(bobs, BASE).undone()).singleElement().asString().contains("c, d in migration 2 by bob");
        assertThat(untracked(bobs, BASE.replace("> 100", "> 100 AND v > 0") + NEW_READER)
                        .undone())
                .hasSize(1);
        assertThat(untracked(bobs, bobs.replace("> 200", "> 200 AND v > 0")).undone())
                .isEmpty();
        daysAgo = 15;
        assertThat(untracked(bobs, BASE).undone()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            # Bob's condition, Ann's, and whether hers undoes his. The base has id > 100.
            id > 200            | id > 100                      | true
            id > 200            | id > 100 AND v > 0            | true
            id > 200            | id > 300                      | true
            (id > 100)          | id > 300                      | true
            id > 200            | id > 100 AND v > 200          | true
            NOT id > 100        | id > 100 AND NOT v > 0        | true
            id > 100 + id       | id > 100 + v                  | true
            id > 100 OR v > 100 | id > 100 OR v > 7             | true
            100 > id            | id > 100 AND v > 0            | true
            id > 200            | id > 200 AND v > 0            | false
            id > 100 AND v > 0  | id > 100 AND v > 0 AND v < 9  | false
            """)
    void withoutABaseOnlyOnesOwnMigrationsAreUndoneHoweverOld(String bobs, String anns, boolean undoes) {
        daysAgo = 100;
        Merge merge = untracked(BASE.replace("id > 100", bobs), BASE.replace("id > 100", anns));

        merge.requireNoneUndoneBut("bob");
        Throwable refusal = catchThrowable(() -> merge.requireNoneUndoneBut("ann"));
        assertThat(Optional.ofNullable(refusal).map(Throwable::getMessage).orElse(""))
                .matches(message ->
                        undoes ? message.contains("c was changed in migration 2 by bob") : message.isEmpty());
    }

    @Test
    void withoutABaseAColleaguesViewIsDroppedOrBroughtBackOnlyWithOverwrite() {
        String bobs = BASE + NEW_READER;

        assertThatThrownBy(() -> untracked(bobs, BASE).requireNoneUndoneBut("ann"))
                .isInstanceOf(Refusal.class)
                .hasMessageContainingAll("d was created in migration 2 by bob", "Nothing was changed", "--overwrite");
        assertThatThrownBy(
                        () -> untracked(BASE.replaceAll(".*> 100;", ""), BASE).requireNoneUndoneBut("ann"))
                .hasMessageContaining("c was dropped in migration 2 by bob");
        merge(bobs, BASE, new Edits(editsOf(bobs, BASE), false, true, List.of()))
                .requireNoneUndoneBut("ann");
    }

    @Test
    void whoeverHasEditedAViewSinceHasSeenTheChangesBefore() {
        String bobs = BASE + NEW_READER;
        String anns = bobs.replace("SELECT v FROM", "SELECT v, id FROM");
        var history = new Authorship(
                List.of(
                        new PastMigration(1, "bob", 0, Optional.empty(), editsOf("", bobs)),
                        new PastMigration(2, "ann", 0, Optional.empty(), editsOf(bobs, anns))),
                0);
        Function<String, Merge> applying = folder ->
                new Merge(text(anns), Optional.of(text(folder)), Edits.untracked(editsOf(anns, folder)), history);

        applying.apply(BASE).requireNoneUndoneBut("ann");
        assertThatThrownBy(() -> applying.apply(anns.replaceAll(".*> 100;", "")).requireNoneUndoneBut("ann"))
                .hasMessageContaining("c was created in migration 1 by bob");
    }

    @Test
    void aTableThatAColleagueHasRenamedCannotBeRenamedFromItsOldName() {
        String base = "CREATE TABLE t (id INT PRIMARY KEY);";
        String bobs = base.replace(" t ", " bobs /* renamed from t */ ");
        String anns = base.replace(" t ", " anns /* renamed from t */ ");
        var history = new Authorship(List.of(new PastMigration(2, "bob", 0, Optional.empty(), editsOf(base, bobs))), 0);
        for (Edits edits : List.of(
                Edits.tracked(editsOf(base, anns)),
                new Edits(editsOf(base, anns), true, true, List.of()),
                Edits.untracked(editsOf("", anns)))) {
            assertThatThrownBy(() -> new Merge(text(bobs), Optional.of(text(anns)), edits, history))
                    .isInstanceOf(Refusal.class)
                    .hasMessageContainingAll("migration 2 by bob", "anns would be empty");
        }
        var onANewCluster = new Merge(
                text(""), Optional.of(text(anns)), Edits.untracked(editsOf("", anns)), new Authorship(List.of(), 0));
        assertThat(resultOf(onANewCluster)).isEqualTo(anns);
    }

    @Test
    void aWordingOfATableThatNeverWentLiveIsNoConflict() {
        String reworded = BASE.replace("v INT", "v INTEGER /* why */");
        String anns = reworded.replace("*/", "*/, w INT");
        Edits edits = Edits.tracked(editsOf(reworded, anns));
        assertThat(resultOf(merge(BASE, anns, edits))).isEqualTo(anns);
        assertThatThrownBy(() -> merge(BASE.replace("v INT", "v BIGINT"), anns, edits))
                .hasMessageContaining("both edited t");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
  id - v * 2 > 0  | (id - v) * 2 > 0
  v::text ~ '1'   | v::text ~~ '1'
  v::text = 'a b' | v::text = 'a  b'
  v::text = 'a,b' | v::text = 'a.b'
  """)
    void withoutABaseAColleaguesPunctuationMustStay(String was, String became) {
        String base = BASE.replace("id > 100", was);
        String bobs = BASE.replace("id > 100", became);
        var history = new Authorship(List.of(new PastMigration(2, "bob", 0, Optional.empty(), editsOf(base, bobs))), 0);
        Function<String, Merge> addingAColumn = from -> {
            String anns = from.replace("id FROM t WHERE", "id, abs(v) FROM t WHERE");
            return new Merge(text(bobs), Optional.of(text(anns)), Edits.untracked(editsOf(bobs, anns)), history);
        };

        assertThatThrownBy(() -> addingAColumn.apply(base).requireNoneUndoneBut("ann"))
                .hasMessageContaining("migration 2 by bob");
        addingAColumn.apply(bobs).requireNoneUndoneBut("ann");
    }

    private Merge tracked(String bobs, String anns, boolean overwrite) {
        return merge(bobs, anns, new Edits(editsOf(BASE, anns), true, overwrite, List.of()));
    }

    private Merge untracked(String bobs, String anns) {
        return merge(bobs, anns, Edits.untracked(editsOf(bobs, anns)));
    }

    private Merge merge(String bobs, String anns, Edits edits) {
        var past = new PastMigration(2, "bob", 0, Optional.of("Why"), editsOf(BASE, bobs));
        return new Merge(
                text(bobs),
                Optional.of(text(anns)),
                edits,
                new Authorship(List.of(past), Duration.ofDays(daysAgo).toMillis()));
    }

    private static String resultOf(Merge merge) {
        while (true) {
            try {
                new GraphReader().read(merge.sources());
                return merge.sources().getFirst().text();
            } catch (SqlException invalid) {
                merge.resolve(invalid);
            }
        }
    }

    private static List<DefinitionEdit> editsOf(String before, String after) {
        return text(before).editsTo(text(after));
    }

    private static GraphText text(String sql) {
        return new GraphText(List.of(new SourceFile("graph.sql", sql)));
    }
}
