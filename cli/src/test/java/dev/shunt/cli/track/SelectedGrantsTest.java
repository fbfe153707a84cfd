package dev.shunt.cli.track;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunt.algebra.SourceFile;
import dev.shunt.cli.input.GraphInput;
import dev.shunt.merge.GrantSelection;
import dev.shunt.sql.text.DefinitionEdit;
import dev.shunt.sql.text.GraphText;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class SelectedGrantsTest {
    @Test
    void aNewRightOnWhatIsLeftOutWaits() {
        assertThat(selectA(graph("a, b TO x"), graph("a TO x", "b TO x", "b TO y")))
                .containsExactlyInAnyOrder(
                        "grant select on a, b to x", "grant select on a to x", "grant select on b to x");
    }

    @Test
    void itIsRefusedIfItsStatementIsNeeded() {
        assertThatThrownBy(() -> selectA(graph("a, b TO x"), graph("a TO x", "b TO x, y")))
                .hasMessageContaining("SELECT on b to y");
    }

    @Test
    void aRightDoesNotComeBeforeTheEditOfItsView() {
        String edited = graph("a, b TO x").files().getFirst().text().replace("SELECT 2", "SELECT 3");

        assertThatThrownBy(() -> selectA(graph(), text(edited))).hasMessageContaining("SELECT on b to x");
    }

    @Test
    void aStatementDoesNotGoWithoutItsSuccessor() {
        assertThat(excludeB(graph("a TO x", "b TO x"), graph("a, b TO x")))
                .containsExactlyInAnyOrder("grant select on a to x", "grant select on a, b to x");
    }

    @Test
    void aRevocationIsNotExcludedWithAnotherView() {
        assertThatThrownBy(() -> excludeB(graph("a, b TO x, y"), graph("a TO x", "b TO x, y")))
                .hasMessageContaining("SELECT on a to y");
    }

    @Test
    void withoutABaseAGrantMayWidenButNotNarrow() {
        GraphText live = graph("a TO x, y", "b TO z");

        sendWithoutBase(live, graph("a TO x, y, z"));
        assertThatThrownBy(() -> sendWithoutBase(live, graph("a TO x")))
                .hasMessageContainingAll("SELECT on a to y", "--base");
    }

    private static void sendWithoutBase(GraphText live, GraphText folder) {
        List<DefinitionEdit> edits = live.editsTo(folder).stream()
                .filter(edit -> edit.after().isPresent())
                .toList();
        new GrantSelection(folder, edits).requireNoneOnlyLive(live, edits);
    }

    private static List<String> selectA(GraphText base, GraphText folder) {
        return pick(base, folder, List.of("a"), List.of());
    }

    private static List<String> excludeB(GraphText base, GraphText folder) {
        return pick(base, folder, List.of(), List.of("b"));
    }

    private static List<String> pick(GraphText base, GraphText folder, List<String> select, List<String> exclude) {
        var selector = new Selector(new GraphInput(Path.of(""), folder.files()), folder, base.editsTo(folder));
        return selector.pick(select, exclude).stream().map(DefinitionEdit::name).toList();
    }

    private static GraphText graph(String... grants) {
        return text("CREATE VIEW a AS SELECT 1; CREATE VIEW b AS SELECT 2;"
                + Arrays.stream(grants)
                        .map(grant -> "GRANT SELECT ON " + grant + ";")
                        .collect(Collectors.joining()));
    }

    private static GraphText text(String sql) {
        return new GraphText(List.of(new SourceFile("g.sql", sql)));
    }
}
