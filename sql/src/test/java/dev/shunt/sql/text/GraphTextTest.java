package dev.shunt.sql.text;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunt.algebra.SourceFile;
import java.util.List;
import org.junit.jupiter.api.Test;

class GraphTextTest {
    private static final String FILE = """
            -- The table.
            CREATE TABLE t (id INT PRIMARY KEY); -- Still the table.

            -- CREATE MATERIALIZED VIEW a AS SELECT ';' FROM t
            CREATE MATERIALIZED VIEW a AS SELECT ';' FROM t;; CREATE MATERIALIZED VIEW b AS SELECT * FROM a -- No semicolon""";

    private final GraphText graph = text("all.sql", FILE);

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
