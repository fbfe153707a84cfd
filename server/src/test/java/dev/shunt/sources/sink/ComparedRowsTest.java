package dev.shunt.sources.sink;

import static dev.shunt.testing.BrokenPromise.promised;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.shunt.admin.Json;
import dev.shunt.admin.SourceSpec;
import dev.shunt.database.ScratchMap;
import dev.shunt.session.FakeDatabase;
import dev.shunt.sources.compare.BytesAs;
import dev.shunt.sources.compare.LogEnd;
import dev.shunt.sources.compare.OriginTables;
import dev.shunt.sources.compare.Pace;
import dev.shunt.sources.compare.Place;
import dev.shunt.sources.compare.StreamProgress;
import dev.shunt.testing.Postgres;
import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Compares rows with a real PostgreSQL's. The stream is played by hand: it brings changes only while the comparison waits for it. */
class ComparedRowsTest {
    private static final String TABLE = "CREATE TABLE t (id INT PRIMARY KEY, v INT);";

    private final FakeDatabase database = new FakeDatabase(TABLE);
    private final Target target = new Target(database.recentCatalog().tables().get("t"));
    private final Map<Object, Object[]> here = new HashMap<>();
    private final List<KeyWatch> watches = new ArrayList<>();
    private final Deque<Object[]> backlog = new ArrayDeque<>();
    private final Map<String, Place> places = new HashMap<>();
    private OriginTables.Need need = OriginTables.Need.NOTHING;
    private StaleRows stale = StaleRows.NONE;
    private int restsLeft = Integer.MAX_VALUE;
    private String url;
    private Connection origin;
    private Runnable duringEachWait = () -> {};
    private boolean isOriginBehind;
    private int waits;
    private int version;

    @BeforeEach
    void fillBoth() throws SQLException {
        url = Postgres.shared().freshUrl();
        origin = DriverManager.getConnection(url);
        unlogged(TABLE + "INSERT INTO t SELECT generate_series(1, 2500), 0");
        for (int id = 1; id <= 2500; id++) {
            land(row(id, 0));
        }
    }

    @AfterEach
    void disconnect() throws SQLException {
        origin.close();
    }

    @Test
    void aRowThatIsOnlyLateStopsNothing() throws InterruptedException {
        logged(7, 1);
        compare();
        assertThat(backlog).isEmpty();
    }

    @Test
    void norDoesOneThatHasChangedAgainWheneverTheStreamHasCaughtUp() throws InterruptedException {
        logged(7, -1);
        duringEachWait = () -> logged(7, ++version);
        compare();
        assertThat(waits).isPositive();
    }

    @Test
    void thatHidesNoOther() {
        logged(7, -1);
        duringEachWait = () -> logged(7, ++version);
        unlogged("UPDATE t SET v = 1 WHERE id = 2499");
        assertThatThrownBy(this::compare).hasMessageContaining("row (2499) of t has other values at the origin");
    }

    @Test
    void norAValueOfItsOwnThatEachChangeLeavesOut() {
        unlogged("UPDATE t SET v = 1 WHERE id = 7");
        duringEachWait = () -> watches.forEach(watch -> watch.note(target.upsert(row(7, 0)), List.of(1)));
        assertThatThrownBy(this::compare).hasMessageContaining("row (7) of t has other values at the origin");
    }

    @Test
    void aRowThatOnlyOneSideHasIsFound() {
        unlogged("DELETE FROM t WHERE id = 1001");
        assertThatThrownBy(this::compare).hasMessageContaining("row (1001) of t is not at the origin");
        unlogged("INSERT INTO t VALUES (1001, 0), (0, 0)");
        assertThatThrownBy(this::compare).hasMessageContaining("row (0) of t is at the origin, but was never sent");
    }

    @Test
    void aChangeThatHasLandedBeforeTheOriginsQueriesSeeItStopsNothing() throws InterruptedException {
        land(row(7, 1));
        duringEachWait = () -> unlogged("UPDATE t SET v = 1 WHERE id = 7");
        compare();
        assertThat(waits).isPositive();
    }

    @Test
    void aServerThatIsBehindTheConnectorsProvesNothing() {
        land(row(7, 1));
        isOriginBehind = true;
        assertThatThrownBy(this::compare).hasMessageContaining("lacks transactions that the connector has sent");
    }

    @Test
    void aTableInDoubtDoesNotPassForHavingTooManyRejects() {
        for (int id = 1; id <= 500; id++) {
            stale = stale.with(target.delete(row(id, 0)));
        }
        need = OriginTables.Need.VALUES;
        unlogged("UPDATE t SET v = 1 WHERE id = 2499");
        assertThatThrownBy(this::compare).hasMessageContaining("too many rows of t were rejected");
    }

    @Test
    void soManyExcuseOnlyTheRowsThatWouldStillBeRejected() throws InterruptedException {
        for (int id = 1; id <= 500; id++) {
            stale = stale.with(target.delete(row(id, 0)));
        }
        unlogged("ALTER TABLE t ALTER v TYPE BIGINT; UPDATE t SET v = 1e10 WHERE id <= 600");
        compare();

        unlogged("UPDATE t SET v = 1 WHERE id = 2499");
        assertThatThrownBy(this::compare)
                .hasMessageContainingAll("row (2499) of t has other values", "too many rows were rejected");
    }

    @Test
    void aRoundThatIsCutShortGoesOnWhereItWas() {
        unlogged("INSERT INTO t SELECT generate_series(2501, 70000), 0; UPDATE t SET v = 1 WHERE id = 69999");
        for (int id = 2501; id <= 70_000; id++) {
            land(row(id, 0));
        }
        restsLeft = 60;
        assertThatThrownBy(this::compare).hasMessage("cut short");
        restsLeft = 60;
        assertThatThrownBy(this::compare).hasMessageContaining("row (69999) of t has other values");
    }

    @Test
    void andStillFindsARowThatTheOriginLacks() {
        unlogged("INSERT INTO t SELECT generate_series(2501, 130000), 0; DELETE FROM t WHERE id = 99999");
        for (int id = 2501; id <= 130_000; id++) {
            land(row(id, 0));
        }
        Throwable end;
        int runs = 0;
        do {
            restsLeft = 60;
            end = catchThrowable(this::compare);
        } while (end != null && end.getMessage().equals("cut short") && ++runs < 6);
        assertThat(end).hasMessageContaining("row (99999) of t is not at the origin");
    }

    @Test
    void aTypeThatCannotBeComparedIsRefused() {
        unlogged("ALTER TABLE t ALTER v TYPE CIRCLE USING NULL");
        assertThatThrownBy(this::compare)
                .hasMessageContainingAll(
                        "column v of t cannot be compared with the origin's circle", "local-columns.t");
        unlogged("ALTER TABLE t ALTER id TYPE INTERVAL USING id * interval '1 s'");
        assertThatThrownBy(this::compare).hasMessageContainingAll("column id of t", "make it interval here");
    }

    @Test
    void aValueOfARareTypeIsComparedToo() {
        unlogged("ALTER TABLE t ALTER v TYPE OID; UPDATE t SET v = 1 WHERE id = 7");
        Throwable stop = catchThrowable(this::compare);
        promised(() -> assertThat(stop).isNotNull());
        assertThat(stop).hasMessageContaining("row (7) of t has other values");
    }

    private void compare() throws InterruptedException {
        SourceSpec.Login login = Json.read(
                Json.write(Map.of("url", url.substring("jdbc:".length(), url.indexOf('?')), "user", "postgres")),
                SourceSpec.Login.class);
        var table = new OriginTables.Table(new Rows(), "public.t", Optional.of("it is in doubt"), need, Halt::stopped);
        new OriginTables(
                        new OriginTables.Connector(login, name -> name, BytesAs.BASE64, "start over"),
                        List.of(table),
                        places)
                .prove(new Stream(), false);
    }

    private void logged(int id, int v) {
        unlogged("UPDATE t SET v = %d WHERE id = %d".formatted(v, id));
        backlog.add(row(id, v));
    }

    private void unlogged(String sql) {
        try {
            Postgres.execute(origin, sql);
        } catch (SQLException e) {
            throw new IllegalStateException(e);
        }
    }

    private void land(Object[] row) {
        watches.forEach(watch -> watch.note(target.upsert(row), List.of()));
        here.put(row[0], row);
    }

    private Object[] row(int id, int v) {
        return new Object[] {target.parse(0, "" + id), target.parse(1, "" + v)};
    }

    private final class Stream implements Pace, StreamProgress {
        private boolean hasCaughtUp;

        @Override
        public void rest() {
            if (--restsLeft == 0) {
                throw Halt.restarting("cut short");
            }
            hasCaughtUp = false;
        }

        @Override
        public void awaitMore() {
            waits++;
            duringEachWait.run();
            backlog.forEach(ComparedRowsTest.this::land);
            backlog.clear();
            duringEachWait.run();
            hasCaughtUp = true;
        }

        @Override
        public StreamProgress progress() {
            return this;
        }

        @Override
        public boolean hasReached(LogEnd end) {
            return hasCaughtUp;
        }

        @Override
        public boolean isBeyond(LogEnd end) {
            return isOriginBehind;
        }
    }

    private final class Rows implements TableRows {
        @Override
        public Target target() {
            return target;
        }

        @Override
        public void forEach(Consumer<Object[]> action) {
            here.values().forEach(action);
        }

        @Override
        public void find(List<Object[]> keyRows, Consumer<Object[]> action) {
            keyRows.forEach(key -> Optional.ofNullable(here.get(key[0])).ifPresent(action));
        }

        @Override
        public StaleRows stale() {
            return stale;
        }

        @Override
        public KeyWatch watch(Collection<ByteBuffer> keys) {
            watches.add(new KeyWatch(target.table().store().id(), keys, watches::remove));
            return watches.getLast();
        }

        @Override
        public ScratchMap scratchMap() {
            return database.scratchMap(_ -> {});
        }
    }
}
