package dev.shunt.merge;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunt.algebra.SourceFile;
import dev.shunt.change.Edits;
import dev.shunt.planner.Refusal;
import dev.shunt.sql.text.GraphText;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A comment names the table that some values come from, and that table is not as its author takes it to be. */
class MissingTablesTest {
    private static final String USERS = "CREATE TABLE users (id INT PRIMARY KEY, name TEXT);";
    private static final String PROFILES = "CREATE TABLE profiles (id INT PRIMARY KEY, bio TEXT, age INT);";
    private static final String MERGED =
            "CREATE TABLE users /* merged with profiles */ (id INT PRIMARY KEY, name TEXT, bio TEXT, age INT);";
    private static final String SPLIT =
            "CREATE TABLE bios /* split from profiles */ (id INT PRIMARY KEY, bio TEXT, age INT);";
    private static final String EVENTS = """
            CREATE TABLE events (id INT PRIMARY KEY, at TIMESTAMPTZ NOT NULL, kind TEXT NOT NULL)
              WITH (retention = '2 days', retention_column = at);
            CREATE TABLE %s (kind TEXT PRIMARY KEY, n BIGINT) ON EXPIRY ADD SELECT kind, count(*) FROM events GROUP BY kind;
            """;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "CREATE TABLE about /* renamed from profiles */ (id INT PRIMARY KEY, bio TEXT, age INT);",
                "CREATE TABLE profiles (id INT PRIMARY KEY, story /* renamed from bio */ TEXT, age INT);",
                ""
            })
    void aMoveIsRefusedIfAColleagueHasTakenItsValuesAway(String bobs) {
        for (String anns : List.of(MERGED + PROFILES, USERS + PROFILES + SPLIT)) {
            assertThatThrownBy(() -> tracked(USERS + PROFILES, USERS + bobs, anns))
                    .isInstanceOf(Refusal.class)
                    .hasMessageContainingAll("bio", "migration 2 by bob", "Nothing was changed");
            assertThat(tracked(USERS + PROFILES, USERS + PROFILES, anns).edits())
                    .hasSize(1);
        }
    }

    @Test
    void alsoIfTheFolderDropsThatTableAndHadTheCommentBefore() {
        String users = USERS.replace("users", "users /* merged with profiles */");

        assertThatThrownBy(() -> tracked(users + PROFILES, users, MERGED)).hasMessageContaining("bio");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "CREATE TABLE b /* renamed from a */ (id INT PRIMARY KEY, v INT); CREATE TABLE c /* split from b */ (id INT PRIMARY KEY, v INT)",
                "CREATE TABLE a (id INT PRIMARY KEY, w /* renamed from v */ INT); CREATE TABLE c /* split from a */ (id INT PRIMARY KEY, w INT)",
                "CREATE TABLE a (id INT PRIMARY KEY, v INT); CREATE TABLE c /* split from a */ (id INT PRIMARY KEY, w /* renamed from v */ INT)",
                "CREATE TABLE a (id INT PRIMARY KEY, v INT); CREATE TABLE c /* split from a table */ (id INT PRIMARY KEY, v INT)",
                "CREATE TABLE a (id INT PRIMARY KEY, v INT); CREATE TABLE c /* split from aa */ (id INT PRIMARY KEY, v INT)"
            })
    void aNewCommentMustHaveTheLiveNames(String folder) {
        assertThatThrownBy(() -> untracked("CREATE TABLE a (id INT PRIMARY KEY, v INT)", folder))
                .isInstanceOf(Refusal.class)
                .hasMessageContaining("c would have no values");
        assertThat(untracked("", folder).edits()).hasSize(2);
        assertThat(untracked(USERS, USERS + folder).edits()).hasSize(2);
    }

    @Test
    void aCommentThatHasDoneItsWorkOrWasProseMayStay() {
        String prose = USERS.replace("users", "users /* merged with the old clients */");

        assertThat(untracked(prose + PROFILES, prose.replace("TEXT", "TEXT, age INT") + PROFILES)
                        .edits())
                .hasSize(1);
        assertThat(tracked(MERGED, MERGED, MERGED.replace("age INT", "age INT, more INT"))
                        .edits())
                .hasSize(1);
        String other = PROFILES.replace("profiles", "other");
        assertThat(untracked(other, other + PROFILES + SPLIT).edits()).hasSize(2);
    }

    @Test
    void aTableOfTotalsIsRenamedOnlyOnce() {
        assertThatThrownBy(() -> tracked(
                        EVENTS.formatted("totals"),
                        EVENTS.formatted("bobs /* renamed from totals */"),
                        EVENTS.formatted("anns /* renamed from totals */")))
                .hasMessageContaining("anns would be empty");
    }

    @Test
    void andAWordingOfItThatNeverWentLiveIsNoConflict() {
        String live = EVENTS.formatted("totals");
        String reworded = EVENTS.formatted("totals /* by kind */");
        String anns = reworded.replace("BIGINT", "NUMERIC");

        assertThat(tracked(reworded, live, anns, List.of()).edits()).hasSize(1);
    }

    private static Merge tracked(String base, String live, String anns) {
        return tracked(
                base,
                live,
                anns,
                List.of(new PastMigration(
                        2, "bob", 0, Optional.empty(), text(base).editsTo(text(live)))));
    }

    private static Merge tracked(String base, String live, String anns, List<PastMigration> history) {
        return new Merge(
                text(live),
                Optional.of(text(anns)),
                Edits.tracked(text(base).editsTo(text(anns))),
                new Authorship(history, 0));
    }

    private static Merge untracked(String live, String anns) {
        return new Merge(
                text(live),
                Optional.of(text(anns)),
                Edits.untracked(text(live).editsTo(text(anns))),
                new Authorship(List.of(), 0));
    }

    private static GraphText text(String sql) {
        return new GraphText(List.of(new SourceFile("graph.sql", sql)));
    }
}
