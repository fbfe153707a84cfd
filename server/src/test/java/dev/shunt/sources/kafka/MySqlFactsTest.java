package dev.shunt.sources.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.MissingNode;
import dev.shunt.sources.sink.TableFacts;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class MySqlFactsTest {
    private final TableFacts added = after(TableFacts.NONE, "ADD x INT", 1000);

    @Test
    void aRenamedColumnWasAbsentOnlyBeforeItWasAdded() {
        assertThat(after(added, "RENAME COLUMN x TO w", 2000).addedAtMillis()).containsEntry("w", 999L);
    }

    @Test
    void oneThatTheSnapshotHadNeverWas() {
        assertThat(after(added, "RENAME COLUMN v TO w", 2000).addedAtMillis()).containsOnlyKeys("x");
    }

    private static TableFacts after(TableFacts earlier, String clause, long sentMillis) {
        return MySqlFacts.after(
                Optional.of(earlier), new MySqlDdl("ALTER TABLE t " + clause), MissingNode.getInstance(), sentMillis);
    }
}
