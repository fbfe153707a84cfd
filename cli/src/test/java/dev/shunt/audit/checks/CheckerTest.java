package dev.shunt.audit.checks;

import static dev.shunt.audit.history.History.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.audit.checks.Violation.Promise;
import dev.shunt.audit.history.Call.Outcome;
import dev.shunt.audit.history.Event;
import dev.shunt.audit.history.Event.Migration.Kind;
import dev.shunt.audit.history.Event.Read;
import dev.shunt.audit.history.Event.Ticket;
import dev.shunt.audit.history.Event.Write;
import dev.shunt.audit.model.Change;
import dev.shunt.audit.model.Edit;
import dev.shunt.audit.model.Oracle;
import dev.shunt.audit.model.Probe;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Shows that the checks of reads, writes and commands can fail. */
class CheckerTest extends HonestHistory {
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

    @Test
    void findsALargeCopyThatIsCutShort() {
        var copy = new Change.CopyOrders(100, 5000, 2, 7);
        replaceWrite(new Write(call(WRITER, WRITES), 0, WRITES, List.of(copy)));
        events.removeIf(event -> event instanceof Read read && read.point().head(0) == WRITES);
        events.add(flushed(readAfter(copy)));
        assertThat(broken()).isEmpty();

        events.add(readAfter(new Change.CopyOrders(100, 4999, 2, 7)));
        assertThat(broken()).containsExactly(Promise.ONE_POINT_AND_ONE_VERSION);
    }

    private static Read readAfter(Change last) {
        Oracle oracle = oracleAt(WRITES - 1);
        oracle.commit(0, WRITES, List.of(last));
        return read(WRITES + 1, WRITES, NEW, oracle);
    }
}
