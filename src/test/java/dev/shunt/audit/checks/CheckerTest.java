package dev.shunt.audit.checks;

import static dev.shunt.audit.history.History.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.audit.checks.Violation.Promise;
import dev.shunt.audit.history.Call;
import dev.shunt.audit.history.Call.Outcome;
import dev.shunt.audit.history.Event;
import dev.shunt.audit.history.Event.Command;
import dev.shunt.audit.history.Event.Migration;
import dev.shunt.audit.history.Event.Migration.Kind;
import dev.shunt.audit.history.Event.Point;
import dev.shunt.audit.history.Event.Read;
import dev.shunt.audit.history.Event.Ticket;
import dev.shunt.audit.history.Event.Write;
import dev.shunt.audit.history.History;
import dev.shunt.audit.model.Answer;
import dev.shunt.audit.model.Change;
import dev.shunt.audit.model.Edit;
import dev.shunt.audit.model.Graph;
import dev.shunt.audit.model.Oracle;
import dev.shunt.audit.model.Probe;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Doctors an honest history, one lie at a time. In it, write n of the only lane ends at second n and is read a moment
 * later, and a migration narrows the filter between seconds 10 and 12.
 */
class CheckerTest {
    private static final int WRITES = 30;
    private static final int WRITER = 1;
    private static final int READER = 2;
    private static final Graph OLD = Graph.FIRST;
    private static final Graph NEW = OLD.toggled(Edit.NARROWER_FILTER, 2);

    private final List<Event> events = new ArrayList<>();

    @BeforeEach
    void recordHonestly() {
        events.add(migration(Kind.APPLY, OLD, 0, 0));
        events.add(migration(Kind.APPLY, NEW, 10, 0));
        for (int seq = 1; seq <= WRITES; seq++) {
            events.add(write(seq, Outcome.DONE, ""));
            events.add(read(seq + 0.1, seq, seq < 11 ? OLD : NEW));
        }
        events.add(flushed(read(WRITES + 1, WRITES, NEW)));
        events.add(new Ticket(call(READER, 1), 1));
        events.add(new Event.Run(0, 1, 0, WRITES * SECOND));
    }

    @Test
    void acceptsTheHonestHistory() {
        assertThat(broken()).isEmpty();
    }

    @Test
    void acceptsEitherFateOfAnUnknownWriteAndEitherVersionDuringAMigration() {
        replaceWrite(write(WRITES, Outcome.UNKNOWN, "40003"));
        events.add(new Write(call(WRITER, 5, Outcome.UNKNOWN, "40003"), 1, 1, changes(1)));
        events.add(read(10.5, 10, NEW));
        assertThat(broken()).isEmpty();
    }

    @Test
    void findsAWriteLostAtTheEnd() {
        events.add(write(WRITES + 1, Outcome.DONE, ""));
        events.add(flushed(read(WRITES + 2, WRITES, NEW)));
        assertThat(broken()).containsExactly(Promise.DURABLE);
    }

    @Test
    void findsAWriteLostAmongLaterOnes() {
        events.add(new Write(call(3, WRITES - 3), 1, 1, changes(1)));
        events.replaceAll(
                event -> event instanceof Read read && read.flushed() ? read(WRITES + 1, WRITES, NEW) : event);
        assertThat(violations()).anyMatch(violation -> violation.evidence().contains("has a write that began later"));
    }

    @Test
    void insistsOnALastRead() {
        events.removeIf(event -> event instanceof Read read && read.flushed());
        assertThat(broken()).containsExactly(Promise.DURABLE);
    }

    @Test
    void findsAFailedWriteThatWasCommitted() {
        replaceWrite(write(5, Outcome.FAILED, "40001"));
        assertThat(broken()).contains(Promise.FAILED_MEANS_NOT_COMMITTED);
    }

    @Test
    void findsAFailedWriteThatNoReadSawAsTheHead() {
        replaceWrite(write(5, Outcome.FAILED, "40001"));
        events.removeIf(event -> event instanceof Read read && read.point().head(0) == 5);
        assertThat(broken()).contains(Promise.ONE_POINT_AND_ONE_VERSION);
    }

    @Test
    void findsHalfOfATransaction() {
        events.add(mixed(read(5.5, 5, OLD), Probe.ORDERS, read(5.5, 4, OLD)));
        assertThat(broken()).containsExactly(Promise.ONE_POINT_AND_ONE_VERSION);
    }

    @Test
    void findsAMixOfVersions() {
        events.add(mixed(read(11.5, 11, NEW), Probe.LEADERS, read(11.5, 11, OLD)));
        assertThat(broken()).containsExactly(Promise.ONE_POINT_AND_ONE_VERSION);
    }

    @Test
    void findsAWriteReadBeforeItWasSent() {
        events.add(read(WRITES - 0.5, WRITES, NEW));
        assertThat(broken()).containsExactly(Promise.ONE_POINT_AND_ONE_VERSION);
    }

    @Test
    void findsALostIncrement() {
        events.add(mixed(read(5.5, 5, OLD), Probe.COUNTERS, read(5.5, 4, OLD)));
        assertThat(broken()).containsExactly(Promise.NO_LOST_UPDATE);
    }

    @Test
    void findsATicketDrawnTwice() {
        events.add(new Ticket(call(READER, 2), 1));
        assertThat(broken()).containsExactly(Promise.NO_LOST_UPDATE);
    }

    @Test
    void findsATicketThatAFailedCallDrew() {
        events.add(new Ticket(call(READER, 2, Outcome.FAILED, "40001"), 0));
        events.add(new Ticket(call(READER, 3), 3));
        assertThat(broken()).containsExactly(Promise.FAILED_MEANS_NOT_COMMITTED);
    }

    @Test
    void findsAReadThatGoesBackInTime() {
        events.add(read(5.5, 4, OLD));
        assertThat(broken()).containsExactly(Promise.NEVER_BACKWARDS);
    }

    @Test
    void findsAReadThatGoesBackInVersion() {
        events.add(read(11.5, 11, OLD));
        assertThat(broken()).containsExactly(Promise.NEVER_BACKWARDS);
    }

    @Test
    void findsAConnectionThatMissesItsOwnWrite() {
        Read stale = read(5.05, 4, OLD);
        events.add(
                events.indexOf(write(5, Outcome.DONE, "")) + 1,
                new Read(call(WRITER, 5.05), false, stale.points(), stale.answers()));
        assertThat(broken()).containsExactly(Promise.READ_YOUR_WRITES);
    }

    @Test
    void findsASnapshotThatMoves() {
        events.add(new Read(
                call(READER, 5.5),
                false,
                List.of(read(5.5, 5, OLD).point(), read(6.5, 6, OLD).point()),
                Map.of()));
        assertThat(broken()).containsExactly(Promise.REPEATABLE_READ);
    }

    @Test
    void findsASnapshotLostWithAnotherError() {
        events.add(new Read(
                call(READER, 5.5, Outcome.FAILED, "XX000"),
                false,
                read(5.5, 5, OLD).points(),
                Map.of()));
        assertThat(broken()).containsExactly(Promise.CLEAR_ERRORS, Promise.REPEATABLE_READ);
    }

    @Test
    void findsAStaleRead() {
        events.removeIf(event -> event instanceof Read read
                && read.point().head(0) >= 14
                && read.point().head(0) <= 25);
        events.add(new Event.Fault("excuses the silence only", 0, WRITES * SECOND, Set.of(0)));
        events.add(read(25.5, 13, NEW));
        assertThat(broken()).containsExactly(Promise.FRESH);
    }

    @Test
    void findsAStallUnlessTheNodeHasAFault() {
        events.removeIf(event -> event instanceof Read read
                && read.point().head(0) >= 14
                && read.point().head(0) <= 25);
        events.add(new Event.Fault("another node's", 13 * SECOND, 26 * SECOND, Set.of(1)));
        assertThat(broken()).containsExactly(Promise.FRESH);
        events.add(new Event.Fault("its own", 13 * SECOND, 26 * SECOND, Set.of(0)));
        assertThat(broken()).isEmpty();
    }

    @Test
    void findsThatWritesStopped() {
        events.replaceAll(event -> event instanceof Event.Run ? new Event.Run(0, 1, 0, (WRITES + 11) * SECOND) : event);
        assertThat(broken()).containsExactly(Promise.AVAILABLE);
    }

    @Test
    void findsAMinorityThatServes() {
        events.add(new Event.Minority(3 * SECOND, 8 * SECOND, Set.of(0)));
        assertThat(broken()).containsExactly(Promise.CLEAR_ERRORS, Promise.DURABLE);
    }

    @Test
    void findsTheOldVersionAfterApplyHasReturned() {
        events.add(migration(Kind.APPLY, NEW.toggled(Edit.OUTER_JOIN, 3), 20, 0));
        assertThat(broken()).containsExactly(Promise.ONE_POINT_AND_ONE_VERSION);
    }

    @Test
    void findsAVersionThatWasRolledBack() {
        events.set(1, migration(Kind.CANCEL, NEW, 10, 4));
        assertThat(broken()).containsExactly(Promise.ONE_POINT_AND_ONE_VERSION);
    }

    @Test
    void findsAWrongExitCode() {
        events.add(migration(Kind.DATA_LOSS, NEW, 20, 1));
        assertThat(broken()).containsExactly(Promise.COMMANDS);
    }

    @Test
    void findsARollbackThatNamesNoRow() {
        events.add(migration(Kind.FAILING_ROW, NEW, 20, 4));
        assertThat(broken()).containsExactly(Promise.COMMANDS);
    }

    private List<Violation> violations() {
        return new Checker(new History(events)).violations();
    }

    private List<Promise> broken() {
        return violations().stream()
                .map(Violation::promise)
                .distinct()
                .sorted((a, b) -> a.name().compareTo(b.name()))
                .toList();
    }

    private void replaceWrite(Write write) {
        events.set(events.indexOf(write(write.seq(), Outcome.DONE, "")), write);
    }

    private static List<Change> changes(int seq) {
        return List.of(
                new Change.PutAccount(1, "north", 0),
                new Change.PutOrder(seq, 1, 0, "open", seq % 5, 7L),
                new Change.Increment(0));
    }

    private static Write write(int seq, Outcome outcome, String sqlState) {
        return new Write(call(WRITER, seq, outcome, sqlState), 0, seq, changes(seq));
    }

    private static Read read(double second, int head, Graph graph) {
        var oracle = new Oracle();
        for (int seq = 1; seq <= head; seq++) {
            oracle.commit(0, seq, changes(seq));
        }
        var answers = new EnumMap<Probe, Answer>(Probe.class);
        for (Probe probe : Probe.values()) {
            answers.put(probe, oracle.answer(probe, graph));
        }
        Call call = call(READER, second);
        return new Read(call, false, List.of(new Point(call.end(), graph.edition(), Map.of(0, head))), answers);
    }

    private static Read flushed(Read read) {
        return new Read(read.call(), true, read.points(), read.answers());
    }

    private static Read mixed(Read read, Probe probe, Read other) {
        read.answers().put(probe, other.answers().get(probe));
        return read;
    }

    private static Migration migration(Kind kind, Graph graph, int second, int exit) {
        return new Migration(
                kind,
                List.of(new Command(graph, second * SECOND, (second + 2) * SECOND, 1, exit, "")),
                graph.edition());
    }

    private static Call call(int connection, double second) {
        return call(connection, second, Outcome.DONE, "");
    }

    private static Call call(int connection, double second, Outcome outcome, String sqlState) {
        long end = (long) (second * SECOND);
        return new Call(0, connection, end - 1000, end, outcome, sqlState, "");
    }
}
