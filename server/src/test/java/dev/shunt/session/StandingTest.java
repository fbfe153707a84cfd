package dev.shunt.session;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.algebra.SourceFile;
import dev.shunt.algebra.ViewDefinition;
import dev.shunt.database.CommitPoint;
import dev.shunt.database.Freeze;
import dev.shunt.database.SetAside;
import dev.shunt.database.Snapshot;
import dev.shunt.database.StaleTable;
import dev.shunt.database.StaleTable.Outlook;
import dev.shunt.database.UncopiedTable;
import dev.shunt.dataflow.StoreId;
import dev.shunt.inspect.Inspection;
import dev.shunt.inspect.Verifier;
import dev.shunt.inspect.VersionDiff;
import dev.shunt.pgwire.ServerRig;
import dev.shunt.query.QueryRunner;
import dev.shunt.sql.GraphReader;
import dev.shunt.testing.Postgres;
import dev.shunt.value.SqlException;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What each consumer makes of a view in each state. */
class StandingTest {
    private static final String COPY = "INSERT INTO pair SELECT id, name, 'b' FROM item_view";
    private static final Inspection.Request REQUEST = new Inspection.Request("item_view", 1, 0, 1);

    enum State {
        CURRENT,
        RESUMING,
        INTERRUPTED,
        STOPPED,
        COPYING,
        STOPPED_IN_ITS_COPY,
        BEHIND,
        REBUILDING,
        FAILED
    }

    private final ServerRig rig = new ServerRig();
    private final FakeDatabase database = rig.database();
    private final StoreId item =
            database.recentCatalog().tables().get("item").store().id();

    @BeforeEach
    void fill() {
        assertThat(outcomeOf("INSERT INTO item (id) VALUES (1); FLUSH")).isEqualTo("ok");
    }

    @AfterEach
    void close() {
        rig.close();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            # state             | read  | write | in a snapshot | FLUSH | verify    | diff
            CURRENT             | ok    | ok    | ok            | ok    | SAME      | DIFFERENT
            RESUMING            | ok    | waits | 40001         | ok    | UNDECIDED | UNDECIDED
            INTERRUPTED         | 01U01 | waits | 40001         | ok    | UNDECIDED | UNDECIDED
            STOPPED             | 01U01 | 55000 | 55000         | ok    | UNDECIDED | UNDECIDED
            COPYING             | 01U01 | waits | 40001         | 01U01 | UNDECIDED | UNDECIDED
            STOPPED_IN_ITS_COPY | 01U01 | 55000 | 55000         | 01U01 | UNDECIDED | UNDECIDED
            BEHIND              | 01U01 | waits | 40001         | waits | UNDECIDED | UNDECIDED
            REBUILDING          | 01U01 | 55000 | 55000         | 01U01 | UNDECIDED | UNDECIDED
            FAILED              | 53100 | 53100 | 53100         | ok    | 53100     | 53100
            """)
    void eachConsumerAnswersEachState(
            State state, String read, String write, String inASnapshot, String flush, String verify, String diff) {
        enter(state);
        ViewDefinition view = new GraphReader()
                .read(List.of(
                        new SourceFile("graph.sql", ServerRig.TABLES + "CREATE VIEW item_view AS SELECT * FROM item;")))
                .views()
                .getFirst();
        var runner = new QueryRunner();

        assertThat(List.of(
                        outcomeOf("TABLE item_view"),
                        write.equals("waits") ? outcomeWithin300Ms(COPY) : outcomeOf(COPY),
                        outcomeOf("BEGIN ISOLATION LEVEL REPEATABLE READ; " + COPY + "; COMMIT"),
                        flush.equals("waits") ? outcomeWithin300Ms("FLUSH") : outcomeOf("FLUSH"),
                        verdictOf(snapshot -> new Verifier(runner, snapshot).verify(view, REQUEST)),
                        verdictOf(snapshot -> new VersionDiff(runner, snapshot).compare(REQUEST))))
                .containsExactly(read, write, inASnapshot, flush, verify, diff);
        assertThat(outcomeOf("INSERT INTO every (id) SELECT count(*) FROM pair"))
                .as("other tables")
                .isEqualTo("ok");
    }

    @Test
    void aWriteThatHasWaitedReadsTheRowsThatCameMeanwhile() throws Exception {
        enter(State.INTERRUPTED);
        CompletableFuture<String> write =
                CompletableFuture.supplyAsync(() -> outcomeOf(COPY), Thread::startVirtualThread);
        assertThat(outcomeWithin300Ms(COPY)).isEqualTo("waits");

        assertThat(outcomeOf("INSERT INTO item (id) VALUES (2)")).isEqualTo("ok");
        database.catchUp();

        assertThat(write.get(20, TimeUnit.SECONDS)).isEqualTo("ok");
        try (Connection connection = rig.connect()) {
            Postgres.execute(connection, "FLUSH");
            assertThat(Postgres.query(connection, "SELECT count(*) FROM pair")).containsExactly(List.of("2"));
        }
    }

    @Test
    void aReadThatLacksAnOverdueWriteSaysSo() {
        database.stall(12);

        assertThat(outcomeOf("TABLE item_view")).isEqualTo("01U01");
        assertThat(outcomeOf("SELECT 1")).isEqualTo("ok");
    }

    private void enter(State state) {
        var freeze =
                new Freeze(new CommitPoint(database.publishedCommits()), List.of("item", "item_view"), Map.of(), 0);
        switch (state) {
            case CURRENT -> {}
            case RESUMING -> stale(Outlook.RESUMING);
            case INTERRUPTED -> stale(Outlook.PASSING);
            case STOPPED -> stale(Outlook.LASTING);
            case COPYING, STOPPED_IN_ITS_COPY -> {
                stale(state == State.COPYING ? Outlook.PASSING : Outlook.LASTING);
                database.uncopied(new UncopiedTable(item, "item", "shop"));
            }
            case BEHIND ->
                database.setAside(new SetAside(List.of(item), SetAside.Cause.HEAVY_WRITE, "", 0, Optional.of(freeze))
                        .in(Optional.of(new SetAside.Round(1, List.of(item), Optional.empty()))));
            case REBUILDING -> database.rebuild(freeze);
            case FAILED ->
                database.setAside(new SetAside(List.of(item), SetAside.Cause.TOO_LARGE, "", 0, Optional.empty()));
        }
    }

    private void stale(Outlook outlook) {
        database.stale(new StaleTable(item, "item", "shop", outlook, "has trouble"));
    }

    private String verdictOf(Function<Snapshot, Inspection.Finding> comparison) {
        try (Snapshot snapshot = database.flushedSnapshot()) {
            return comparison.apply(snapshot).verdict().name();
        } catch (SqlException failure) {
            return failure.state().code();
        }
    }

    private String outcomeWithin300Ms(String sql) {
        return outcomeOf("SET statement_timeout = 300; " + sql).replace("57014", "waits");
    }

    /** The SQLSTATE of its error or its first warning. */
    private String outcomeOf(String sql) {
        try (Connection connection = rig.connect();
                Statement statement = connection.createStatement()) {
            statement.execute(sql);
            return statement.getWarnings() == null
                    ? "ok"
                    : statement.getWarnings().getSQLState();
        } catch (SQLException failure) {
            return failure.getSQLState();
        }
    }
}
