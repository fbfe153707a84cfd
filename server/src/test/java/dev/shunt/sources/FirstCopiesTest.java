package dev.shunt.sources;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.shunt.admin.Json;
import dev.shunt.admin.SourceSpec;
import dev.shunt.database.UncopiedTable;
import dev.shunt.session.FakeDatabase;
import dev.shunt.sources.sink.Register;
import dev.shunt.sources.sink.SourceRecord;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

class FirstCopiesTest {
    private static final SourceSpec SPEC = Json.read("""
            {"tables": {"a": "a", "b": "b"}, "postgres": {"url": "postgresql://localhost:1/db", "user": "u", "publication": "p"}}""", SourceSpec.class);

    private final FakeDatabase database =
            new FakeDatabase("CREATE TABLE a (id INT PRIMARY KEY); CREATE TABLE b (id INT PRIMARY KEY);");
    private final Register register = new Register(database, database::sourceOffsets);

    @Test
    void aSecondCopyThatAnEarlierReleaseBeganIsNoFirst() {
        save(standingAt(9, "5", "null", record -> record.without("copied")).reset(database.recentCatalog()));
        assertThat(unfinished()).containsExactly("b");

        FirstCopies.note("shop", register, database);

        assertThat(register.records().get("shop").copied().orElseThrow().values())
                .containsExactly("a");
    }

    @Test
    void aCopyIsWholeThoughItsSourceStoppedBeforeItStreamed() {
        save(standingAt(3, "5", "5", record -> record));
        assertThat(unfinished()).containsExactly("a", "b");

        FirstCopies.note("shop", register, database);

        assertThat(unfinished()).isEmpty();
    }

    @Test
    void aCopyThatIsAheadOfTheOtherTablesIsNot() {
        save(standingAt(3, "2", "5", record -> record));

        FirstCopies.note("shop", register, database);

        assertThat(unfinished()).contains("b");
    }

    /** With the stream, and the copies of a and b, at these places of the server's log. */
    private static SourceRecord standingAt(long stream, String a, String b, UnaryOperator<ObjectNode> edit) {
        String copy = """
                {"oid": 1, "columns": ["id"], "lsn": %s, "coverage": {"membership": "", "files": {}, "columns": {}}}""";
        String position = """
                {"slot": "s", "lsn": %d, "tables": {"0": %s, "1": %s}}""".formatted(stream, copy.formatted(a), copy.formatted(b));
        ObjectNode record = Json.read(Json.write(SourceRecord.of(SPEC)), ObjectNode.class);
        return Json.read(Json.write(edit.apply(record.put("position", position))), SourceRecord.class);
    }

    private void save(SourceRecord record) {
        register.update("shop", _ -> Optional.of(record));
    }

    private List<String> unfinished() {
        return FirstCopies.unfinished(register.records(), database.recentCatalog()).stream()
                .map(UncopiedTable::name)
                .toList();
    }
}
