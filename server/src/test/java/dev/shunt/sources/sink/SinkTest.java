package dev.shunt.sources.sink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunt.admin.Backup;
import dev.shunt.admin.SourceSpec;
import dev.shunt.database.Database;
import dev.shunt.database.Snapshot;
import dev.shunt.dataflow.Catalog;
import dev.shunt.session.FakeDatabase;
import dev.shunt.sources.Sources;
import dev.shunt.value.RowCursor;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The interleavings that a frozen node meets only by chance. */
class SinkTest {
    private static final String TABLE = "CREATE TABLE counts (id INT PRIMARY KEY, amount INT);";

    private final FakeDatabase database = new FakeDatabase(TABLE);
    private final Register register = new Register(database, database::sourceOffsets);

    @BeforeEach
    void declare() {
        var kafka =
                new SourceSpec.Kafka("", SourceSpec.Format.JSON, Optional.empty(), Optional.empty(), Optional.empty());
        var spec = new SourceSpec(Map.of("counts", "counts"), Optional.empty(), Optional.empty(), Optional.of(kafka));
        register.update("feed", _ -> Optional.of(SourceRecord.of(spec)));
    }

    @Test
    void aResetThatWasUnderWayAtABackupGivesUpNoRestoredRow() {
        SourceRecord saved = register.read("feed").record().orElseThrow().reset(Catalog.EMPTY);

        assertThat(saved.restoredInto(Map.of()).wasReset()).isFalse();
    }

    @Test
    void aReaderThatHasGivenUpItsFillsDoesNotKeepTheNextFromBeingCurrent() {
        Sink sink = claim(register.read("feed"));
        long begun = sink.currentAtMillis();
        sink.noteEnd(begun, () -> false);

        sink.abandonFills();
        long later = System.currentTimeMillis() + 1;
        sink.noteEnd(later, () -> true);

        assertThat(List.of(sink.currentAtMillis(), sink.originCurrentAtMillis()))
                .allMatch(millis -> millis > begun);
    }

    @Test
    void aRunThatWasTakenOverCommitsNothingEvenBeforeItsSuccessorHas() {
        Sink zombie = claim(register.read("feed"));
        put(zombie, 1, 10);
        Sink successor = claim(register.read("feed"));
        assertThatThrownBy(() -> zombie.commit(1)).isInstanceOf(Halt.class);

        put(successor, 1, 20);
        successor.commit(2);
        assertThatThrownBy(() -> zombie.commit(1)).isInstanceOf(Halt.class);
        assertThat(amounts()).containsExactly(20L);
        assertThat(position()).contains(2);
    }

    /** After a restart of all, reads are served only once the shards have recovered. */
    @Test
    void aRunBeginsWhileTheShardsRecover() {
        var recovering = (Database) Proxy.newProxyInstance(
                Database.class.getClassLoader(), new Class<?>[] {Database.class}, (_, method, arguments) -> {
                    assertThat(method.getReturnType())
                            .as("it would wait for the shards")
                            .isNotEqualTo(Snapshot.class);
                    return method.invoke(database, arguments);
                });

        new Sink(recovering, register, register.read("feed"), List::of, _ -> {}).claim();
    }

    @Test
    void theWaitForARowThatIsLookedUpDoesNotEndItsBatch() {
        var slow = (Database) Proxy.newProxyInstance(
                Database.class.getClassLoader(), new Class<?>[] {Database.class}, (_, method, arguments) -> {
                    Thread.sleep(method.getReturnType() == Snapshot.class ? 500 : 0);
                    return method.invoke(database, arguments);
                });
        var sink = new Sink(slow, register, register.read("feed"), List::of, _ -> {});
        put(sink, 1, 10);
        assertThat(sink.holdsRows(sink.target("counts"))).isFalse();
        assertThat(sink.isDue()).isFalse();
    }

    @Test
    void aRunCannotStartFromAPositionThatHasMoved() {
        Sink first = claim(register.read("feed"));
        Register.Entry stale = register.read("feed");
        first.commit(1);
        assertThatThrownBy(() -> claim(stale)).isInstanceOf(Halt.class);
        assertThat(position()).contains(1);
    }

    @Test
    void aCommandFencesTheRunThatStartedBeforeIt() {
        Sink sink = claim(register.read("feed"));
        put(sink, 1, 10);
        register.update("feed", record -> record.map(SourceRecord::remove));
        assertThatThrownBy(() -> sink.commit(1)).isInstanceOf(Halt.class);
        assertThat(amounts()).isEmpty();
    }

    @Test
    void aTransactionThatHasNotEndedIsLeftOut() {
        Sink sink = claim(register.read("feed"));
        put(sink, 1, 10);
        sink.add(sink.target("counts").upsert(new Object[] {2L, 20L}));
        sink.commit(1);
        assertThat(amounts()).containsExactly(10L);
    }

    @Test
    void aColumnThatIsRenamedHereStopsTheSourceUntilItIsRenamedBackOrTheSourceIsReset() {
        String renamed = TABLE.replace("amount", "total");
        Sink sink = claim(register.read("feed"));
        put(sink, 1, 10);
        sink.commit(1);

        database.define(renamed);
        assertThatThrownBy(() -> claim(register.read("feed")).target("counts"))
                .hasMessageContaining("column total of counts came from amount");

        database.define(TABLE.replace(")", ", added INT)"));
        assertThat(claim(register.read("feed")).target("counts").columnNames()).contains("amount", "added");

        database.define(renamed);
        register.update("feed", record -> record.map(found -> found.reset(database.recentCatalog())));
        assertThat(claim(register.read("feed")).target("counts").columnNames()).contains("total");
    }

    @Test
    void aScaleThatWasAssumedChangesOnlyWithAReset() {
        Sink sink = claim(register.read("feed"));
        sink.target("counts").assumeScale(1, 2);
        sink.commit(1);

        assertThat(claim(register.read("feed")).target("counts").assumeScale(1, 2))
                .isEqualTo(2);
        assertThatThrownBy(() -> claim(register.read("feed")).target("counts").assumeScale(1, 4))
                .hasMessageContaining("was taken to be 2 and is now 4");

        register.update("feed", record -> record.map(found -> found.reset(database.recentCatalog())));
        assertThat(claim(register.read("feed")).target("counts").assumeScale(1, 4))
                .isEqualTo(4);
    }

    @Test
    void aRestoredSourceKnowsWhichColumnsItHadRead() {
        Sink sink = claim(register.read("feed"));
        int id = sink.target("counts").id();
        sink.commit(Map.of("tables", Map.of()));

        Sink wider = restoreInto(TABLE.replace("amount", "added INT, amount"), id);
        assertThat(wider.addedColumns(wider.target("counts"))).containsExactly("added");
        assertThatThrownBy(
                        () -> restoreInto(TABLE.replace("amount", "total"), id).target("counts"))
                .hasMessageContaining("came from amount");
    }

    private Sink restoreInto(String table, int formerId) {
        var other = new FakeDatabase("CREATE TABLE before (id INT PRIMARY KEY);");
        other.define(table);
        new Sources(other, other::sourceOffsets, other::recentCatalog, List::of)
                .restore(new Backup.RestoreSources(
                        Map.of("feed", database.sourceOffsets().getFirst().text()),
                        Map.of("counts", formerId),
                        new Backup.Slots(Map.of())));
        var restored = new Register(other, other::sourceOffsets);
        return new Sink(other, restored, restored.read("feed"), List::of, _ -> {});
    }

    private Sink claim(Register.Entry entry) {
        var sink = new Sink(database, register, entry, List::of, _ -> {});
        sink.claim();
        return sink;
    }

    private static void put(Sink sink, long id, long amount) {
        sink.add(sink.target("counts").upsert(new Object[] {id, amount}));
        sink.endTransaction();
    }

    private Optional<Integer> position() {
        return register.read("feed").record().orElseThrow().positionAs(Integer.class);
    }

    private List<Object> amounts() {
        var amounts = new ArrayList<>();
        try (var snapshot = database.flushedSnapshot();
                RowCursor rows = new Target(snapshot.catalog().tables().get("counts")).scanAll(snapshot)) {
            for (Object[] row = rows.next(); row != null; row = rows.next()) {
                amounts.add(row[1]);
            }
        }
        return amounts;
    }
}
