package dev.shunt.sources.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import dev.shunt.admin.Json;
import dev.shunt.session.FakeDatabase;
import dev.shunt.sources.sink.Target;
import org.junit.jupiter.api.Test;

class AbsentFieldsTest {
    private static final String OPTIONAL = "{'fields': [{'field': 'v', 'optional': true}]}";
    private static final String DEFAULTED = "{'fields': [{'field': 'v', 'optional': true, 'default': 5}]}";

    private final Target target = new Target(new FakeDatabase("CREATE TABLE t (id INT PRIMARY KEY, v INT);")
            .recentCatalog()
            .tables()
            .get("t"));
    private final AbsentFields absent = new AbsentFields(target, "orders", true);

    @Test
    void aWholeRowThatLacksAColumnStopsARunThatBeganInTheMiddle() {
        assertThatThrownBy(() -> new AbsentFields(target, "orders", false).inWholeRow(json("{'id': 1}"), json("{}"), 1))
                .hasMessageContaining("topic orders has no v");
    }

    @Test
    void rowsFromBeforeAColumnWithNoDefaultAreExcusedInWhateverOrderTheirPartitionsAreRead() {
        whole("{'id': 1}", "{}", 1);
        assertThat(absent.isSettled()).isFalse();
        whole("{'id': 2, 'v': 2}", OPTIONAL, 3);
        whole("{'id': 3}", "{}", 2);
        assertThat(absent.isSettled()).isTrue();

        whole("{'id': 2}", "{}", 3);
        assertThatThrownBy(absent::requireSettled).hasMessageContaining("has no v");
    }

    @Test
    void thoseFromBeforeOneWithADefaultAreNotUntilTheyAreReplaced() {
        whole("{'id': 1}", "{}", 1);
        whole("{'id': 2, 'v': 2}", DEFAULTED, 2);
        assertThatThrownBy(absent::requireSettled).hasMessageContaining("added it with a default");

        absent.forgetRows();
        whole("{'id': 1, 'v': 5}", DEFAULTED, 3);
        assertThat(absent.isSettled()).isTrue();
    }

    @Test
    void aSourceThatFollowsTheOriginMustAskThatWhateverTheSchemasSay() {
        var strict = new AbsentFields(target, "orders", true, true);
        strict.inWholeRow(json("{'id': 3, 'v': 3}"), json(OPTIONAL), 3);
        assertThat(strict.doubt()).isEmpty();
        strict.inWholeRow(json("{'id': 1}"), MissingNode.getInstance(), 2);
        assertThat(strict.doubt()).containsInstanceOf(Doubt.OfNulls.class);

        strict.inWholeRow(json("{'id': 2}"), MissingNode.getInstance(), 4);
        assertThatThrownBy(strict::requireSettled).hasMessageContaining("has no v");
    }

    @Test
    void norAreThoseThatMayHaveItUnderAnotherName() {
        whole("{'id': 1, 'qty': 1}", "{}", 1);
        whole("{'id': 2, 'v': 2}", OPTIONAL, 2);
        assertThatThrownBy(absent::requireSettled).hasMessageContaining("columns.t.v = [\"v\", \"qty\"]");
    }

    @Test
    void plainJsonNeedsEachFieldInSomeRecord() {
        absent.inSparseRow(json("{'noise': 1}"), false);
        assertThat(absent.isSettled()).isTrue();
        absent.inSparseRow(json("{'id': 1}"), false);
        assertThatThrownBy(absent::requireSettled).hasMessageContaining("has no v");
        assertThat(absent.inSparseRow(json("{'id': 2, 'V': null}"), false).field(1))
                .isEqualTo("V");
        absent.inSparseRow(json("{'id': 3}"), false);
        assertThat(absent.isSettled()).isTrue();
    }

    private void whole(String row, String schema, long millis) {
        absent.inWholeRow(json(row), json(schema), millis);
    }

    private static JsonNode json(String text) {
        return Json.read(text.replace('\'', '"'), JsonNode.class);
    }
}
