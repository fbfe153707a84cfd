package dev.shunt.cli.track;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunt.algebra.SourceFile;
import dev.shunt.cli.input.GraphInput;
import dev.shunt.sql.text.DefinitionEdit;
import dev.shunt.sql.text.GraphText;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SelectorTest {
    private static final List<SourceFile> FILES = List.of(
            new SourceFile("base/t.sql", "CREATE TABLE t (id INT PRIMARY KEY); CREATE TABLE u (id INT PRIMARY KEY)"),
            view("staging/stg", "TABLE t"),
            view("marts/finance/mid", "TABLE stg"),
            view("marts/finance/top", "SELECT * FROM mid JOIN u USING (id)"),
            view("marts/side", "TABLE stg"));
    private static final List<SourceFile> BASE =
            List.of(view("marts/finance/mid", "TABLE t"), view("marts/gone", "TABLE t"));

    @Test
    void aGrantThatIsSplitIsPickedWhole() {
        var base = List.of(new SourceFile(
                "g.sql", "CREATE TABLE a (id INT); CREATE TABLE b (id INT); GRANT SELECT ON a, b TO x;"));
        var split =
                List.of(new SourceFile("g.sql", base.getFirst().text().replace("a, b", "a TO x; GRANT SELECT ON b")));
        var selector = new Selector(
                new GraphInput(Path.of(""), split), new GraphText(split), GraphText.editsBetween(base, split));

        assertThat(selector.pick(List.of("a"), List.of()))
                .extracting(DefinitionEdit::name)
                .contains("grant select on b to x");
    }

    @Test
    void aRetentionGoesOnlyWithItsTotalsAndItsZone() {
        String plain = "CREATE TABLE events (id INT PRIMARY KEY, at TIMESTAMP)";
        String kept = plain + """
                 WITH (retention = '1 day', retention_column = at);
                CREATE TABLE gone (k INT PRIMARY KEY, n BIGINT) ON EXPIRY ADD SELECT 1, count(*) FROM events GROUP BY 1;
                CREATE VIEW other AS SELECT 1;""";
        Selector selector = between(plain, kept);

        assertThat(selector.pick(List.of("events"), List.of()))
                .extracting(DefinitionEdit::name)
                .containsExactly("events", "gone");
        assertThatThrownBy(() -> selector.pick(List.of(), List.of("gone")))
                .hasMessageContaining("changes events, and leaves out the change of its totals gone");

        Selector inTokyo = between(plain, "SET timezone = 'Asia/Tokyo';" + kept);
        assertThatThrownBy(() -> inTokyo.pick(List.of("events"), List.of())).hasMessageContaining("time zone");
        assertThat(inTokyo.pick(List.of("other"), List.of())).hasSize(1);
    }

    private static Selector between(String base, String folder) {
        List<SourceFile> files = List.of(new SourceFile("g.sql", folder));
        return new Selector(
                new GraphInput(Path.of(""), files),
                new GraphText(files),
                GraphText.editsBetween(List.of(new SourceFile("g.sql", base)), files));
    }

    @Test
    void aGrantComesAndGoesWithItsView() {
        String views = "CREATE VIEW a AS SELECT 1; CREATE VIEW b AS SELECT 2;";
        var before = new GraphText(List.of(new SourceFile("g.sql", views + "GRANT SELECT ON a TO x")));
        List<SourceFile> files =
                List.of(new SourceFile("g.sql", views + "GRANT SELECT ON a TO y; GRANT SELECT ON b TO y"));
        var after = new GraphText(files);
        var selector = new Selector(null, after, before.editsTo(after));

        assertThat(selector.pick(List.of("a"), List.of()))
                .extracting(DefinitionEdit::name)
                .containsExactly("grant select on a to x", "grant select on a to y");
        assertThat(selector.pick(List.of(), List.of("a")))
                .extracting(DefinitionEdit::name)
                .containsExactly("grant select on b to y");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            mid                 | mid
            +mid                | mid stg t
            1+mid               | mid stg
            stg+                | mid side stg top
            stg+1               | mid side stg
            +mid+               | mid stg t top
            @mid                | mid stg t top u
            s*                  | side stg
            mid side            | mid side
            stg+,+top           | mid stg top
            finance             | mid top
            marts.finance.*     | mid top
            path:marts          | gone mid side top
            graph/marts/finance | mid top
            side.sql            | side
            tag:nightly+        | mid top
            source:shop.u+      | top u
            state:new,marts     | side top
            gone                | gone
            """)
    void itPicksAsDbtDoes(String selector, String names) {
        assertThat(pick(List.of(selector), List.of())).isEqualTo(names);
    }

    @Test
    void whatIsExcludedIsLeftOut() {
        assertThat(pick(List.of(), List.of("stg+"))).isEqualTo("gone t u");
    }

    @Test
    void aSelectorThatMatchesNothingIsAMistake() {
        assertThatThrownBy(() -> pick(List.of("mud"), List.of())).hasMessageContaining("matches nothing");
        assertThatThrownBy(() -> pick(List.of("exposure:x"), List.of())).hasMessageContaining("not supported");
    }

    private static String pick(List<String> select, List<String> exclude) {
        var folder = new GraphText(FILES);
        var input = new GraphInput(Path.of("graph"), FILES, Optional.empty(), Map.of("mid", List.of("nightly")));
        return String.join(
                " ",
                new Selector(input, folder, new GraphText(BASE).editsTo(folder))
                        .pick(select, exclude).stream()
                                .map(DefinitionEdit::name)
                                .toList());
    }

    private static SourceFile view(String path, String query) {
        return new SourceFile(
                path + ".sql",
                "CREATE MATERIALIZED VIEW %s AS %s".formatted(Path.of(path).getFileName(), query));
    }
}
