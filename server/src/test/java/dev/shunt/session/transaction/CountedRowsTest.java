package dev.shunt.session.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.database.Database;
import dev.shunt.database.Database.FoundKeys;
import dev.shunt.database.Database.Outcome;
import dev.shunt.database.Write;
import dev.shunt.dataflow.RowChange;
import dev.shunt.dataflow.Store;
import dev.shunt.pgwire.ServerRig;
import dev.shunt.session.FakeDatabase;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** A counted row is written before each of ten commits. */
class CountedRowsTest {
    private static final byte[] KEY = {1};

    private final FakeDatabase database = new FakeDatabase(ServerRig.TABLES);
    private final Store.Table table =
            database.recentCatalog().tables().get("item").store();
    private int rivalWrites;
    private List<RowChange> changes = List.of(new RowChange(table.id(), KEY, KEY));

    @Test
    void itIsCountedAgainUntilItCommits() {
        database.doubtCounts(10);
        assertThat(delete()).isInstanceOf(Outcome.Committed.class);
    }

    @Test
    void butNotIfItWasDeletedFirst() {
        changes = List.of(RowChange.delete(table.id(), KEY), changes.getFirst());
        assertThat(delete()).isInstanceOf(Outcome.Conflict.class);
    }

    private Outcome delete() {
        writeAgain();
        var counted = new CountedRows(database, new Cancellation(), _ -> {});
        List<Database.TableKeys> keys = List.of(new Database.TableKeys(table, List.of(KEY)));
        FoundKeys found = counted.lockAndFind(keys, keys);
        counted.add(new CountedRows.Count(0, table, KEY, found.point()));
        database.beforeCommit(this::writeAgain);
        try (var buffer = new WriteBuffer(database, _ -> {}, 1 << 20)) {
            buffer.add(RowChange.delete(table.id(), KEY));
            return counted.commit(buffer, List.of());
        }
    }

    private void writeAgain() {
        database.beforeCommit(() -> {});
        var _ = database.commit(new Write(List.of(), changes, List.of(), Optional.empty()));
        if (rivalWrites++ < 10) {
            database.beforeCommit(this::writeAgain);
        }
    }
}
