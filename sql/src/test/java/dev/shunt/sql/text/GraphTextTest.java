package dev.shunt.sql.text;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunt.algebra.SourceFile;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class GraphTextTest {
    private static final String FILE = """
            -- The table.
            CREATE TABLE t (id INT PRIMARY KEY); -- Still the table.

            -- CREATE MATERIALIZED VIEW a AS SELECT ';' FROM t
            CREATE MATERIALIZED VIEW a AS SELECT ';' FROM t;; CREATE MATERIALIZED VIEW b AS SELECT * FROM a -- No semicolon""";

    private final GraphText graph = text("all.sql", FILE);

    /** Whatever stands beside a comment, and in whichever file, some of the edits give just their own comments. */
    @Test
    void commentsFollowTheirOwnEditsAlone() {
        var random = new Random(1);
        for (int round = 0; round < 2000; round++) {
            var before = new GraphText(randomFiles(random));
            var after = new GraphText(randomFiles(random));
            List<DefinitionEdit> taken = before.editsTo(after).stream()
                    .filter(_ -> random.nextBoolean())
                    .toList();

            var merged = new GraphText(before.with(taken));

            assertThat(before.editsTo(merged).stream().map(edit -> edit.name() + edit.sqlAfter()))
                    .as("%s to %s", before.files(), after.files())
                    .containsExactlyElementsOf(taken.stream()
                            .map(edit -> edit.name() + edit.sqlAfter())
                            .toList());
        }
    }

    private static List<SourceFile> randomFiles(Random random) {
        var statements = new ArrayList<String>();
        for (String name : List.of("a", "b", "c")) {
            statements.add("CREATE VIEW %s AS SELECT %d".formatted(name, random.nextInt(2)));
            statements.add("COMMENT ON VIEW %s IS ';%d'".formatted(name, random.nextInt(2)));
            statements.add("comment on view %s is null".formatted(name));
        }
        Collections.shuffle(statements, random);
        return Stream.of("x.sql", "y.sql")
                .map(path -> new SourceFile(
                        path,
                        Stream.generate(statements::removeLast)
                                        .limit(random.nextInt(5))
                                        .collect(Collectors.joining(random.nextBoolean() ? ";\n" : " /* */ ; "))
                                + List.of("", ";\n", " -- end").get(random.nextInt(3))))
                .toList();
    }

    @Test
    void aStatementMovesWithItsCommentsAndTheRestOfItsFileStays() {
        GraphText edited =
                text("all.sql", FILE.replace("-- CREATE", "-- Was: CREATE").replace("';' FROM t;", "id FROM t;"));

        assertThat(graph.editsTo(edited)).extracting(DefinitionEdit::name).containsExactly("a");
        assertThat(graph.with(graph.editsTo(edited)))
                .singleElement()
                .extracting(SourceFile::text)
                .isEqualTo("""
                -- The table.
                CREATE TABLE t (id INT PRIMARY KEY); -- Still the table.

                -- Was: CREATE MATERIALIZED VIEW a AS SELECT ';' FROM t
                CREATE MATERIALIZED VIEW a AS SELECT id FROM t;
                ; CREATE MATERIALIZED VIEW b AS SELECT * FROM a; -- No semicolon""");
    }

    @Test
    void whatIsAddedAfterAnOpenCommentIsNotSwallowedByIt() {
        List<DefinitionEdit> edits =
                new GraphText(List.of()).editsTo(text("all.sql", "\uFEFFCREATE MATERIALIZED VIEW c AS TABLE b"));

        assertThat(new GraphText(graph.with(edits)).names()).containsExactly("t", "a", "b", "c");
    }

    @Test
    void movingAStatementIsNoEditAndAFileThatIsEmptiedGoes() {
        assertThat(graph.editsTo(text("elsewhere.sql", "/* New. */" + FILE))).isEmpty();
        assertThat(graph.with(graph.editsTo(new GraphText(List.of())))).isEmpty();
    }

    @Test
    void aNameThatIsDefinedTwiceIsRefusedWithBothPlaces() {
        assertThatThrownBy(() -> new GraphText(List.of(new SourceFile("a.sql", FILE), new SourceFile("b.sql", FILE))))
                .hasMessageStartingWith("b.sql:2:14: relation \"t\" is already defined at a.sql:2:14");
    }

    @Test
    void filesThatAreNotAffectedAreNotEvenParsed() {
        var other = new SourceFile("other.sql", "%");
        List<SourceFile> before = List.of(other, new SourceFile("all.sql", FILE));
        List<SourceFile> after = List.of(other, new SourceFile("moved.sql", FILE.replace("* FROM a", "1 FROM a")));

        List<DefinitionEdit> edits = GraphText.editsBetween(before, after);
        assertThat(edits).extracting(DefinitionEdit::name).containsExactly("b");
        assertThat(GraphText.editsBetween(GraphText.edited(before, edits), after))
                .isEmpty();
    }

    @Test
    void anErrorIsTracedToItsDefinition() {
        assertThat(graph.definitionWith("all.sql:5:38: no")).contains("a");
        assertThat(graph.definitionWith("all.sql:5:80: no")).contains("b");
        assertThat(graph.definitionWith("no place")).isEmpty();
    }

    private static GraphText text(String path, String text) {
        return new GraphText(List.of(new SourceFile(path, text)));
    }
}
