package dev.shunt.audit.checks;

import static dev.shunt.audit.history.History.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.audit.checks.Violation.Promise;
import dev.shunt.audit.history.Call.Outcome;
import dev.shunt.audit.history.Event.Command;
import dev.shunt.audit.history.Event.HeldRead;
import dev.shunt.audit.history.Event.Journal;
import dev.shunt.audit.history.Event.Migration;
import dev.shunt.audit.history.Event.Migration.Kind;
import dev.shunt.audit.history.Event.Point;
import dev.shunt.audit.history.Event.Read;
import dev.shunt.audit.history.Event.StoppedRead;
import dev.shunt.audit.history.Event.Write;
import dev.shunt.audit.model.Answer;
import dev.shunt.audit.model.Change;
import dev.shunt.audit.model.Edit;
import dev.shunt.audit.model.Graph;
import dev.shunt.audit.model.Probe;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Here the history's migration is a rebuild that stops {@code daily} after write 10, and a version is held from second 20. */
class RebuildAndHoldChecksTest extends HonestHistory {
    private static final String LISTED = "{\"name\":\"daily\",\"action\":\"alter\",\"class\":\"rebuild\"}";
    private static final String REMEDY = "It would be admitted with --window 9s.";
    private static final Graph HELD = NEW.toggled(Edit.OTHER_JOIN_KEY, 3);
    private static final Change COPY = new Change.CopyOrders(1000, 0, 1, 0);
    private static final long NAMED = 77;

    @BeforeEach
    void rebuildAndHold() {
        events.set(1, rebuild(0, NEW, 2));
        events.add(stopped(10.5, 10, NAMED));
        events.add(command(Kind.OVER_BUDGET, 15, 3, REMEDY, NEW, 2));
        events.add(command(Kind.HOLD, 20, 0, "", NEW, 3));
        events.add(held(25, 25, HELD));
    }

    @Test
    void acceptsTheHonestHistory() {
        events.add(refusedRead(10.6));
        assertThat(broken()).isEmpty();
    }

    @Test
    void findsAStoppedViewWithRowsOfAnotherPointOrDefinition() {
        for (Read other : List.of(read(10.6, 8, OLD), read(10.6, 10, NEW))) {
            StoppedRead read = stopped(10.6, 10, NAMED);
            read.answers().put(Probe.DAILY, other.answers().get(Probe.DAILY));
            events.add(read);
            assertThat(broken()).containsExactly(Promise.ONE_POINT_AND_ONE_VERSION);
            events.removeLast();
        }
    }

    @Test
    void findsAViewThatStandsStillWithoutAWarning() {
        events.add(new Read(
                call(READER, 10.6),
                false,
                List.of(point(10.6, 10, OLD), point(10.6, 9, OLD), point(10.6, 10, OLD)),
                Map.of()));
        assertThat(broken()).containsExactly(Promise.REPEATABLE_READ);
    }

    @Test
    void findsAWarningOutsideARebuild() {
        events.add(stopped(5.5, 5, 5));
        assertStopped("while no rebuild ran");
    }

    @Test
    void findsAMixRefusedOutsideARebuild() {
        events.add(refusedRead(16));
        assertThat(broken()).containsExactly(Promise.CLEAR_ERRORS);
    }

    @Test
    void findsAStoppedViewThatThePlanDidNotList() {
        StoppedRead read = stopped(10.6, 10, NAMED);
        read.answers().put(Probe.PROGRESS, read(10.6, 10, OLD).answers().get(Probe.PROGRESS));
        events.add(read);
        assertStopped("not listed as a rebuild");
    }

    @Test
    void findsStoppedViewsThatMove() {
        events.add(stopped(10.6, 10, NAMED + 1));
        assertStopped("and an earlier read of");
    }

    @Test
    void findsStoppedViewsThatWentBack() {
        events.add(stopped(10.6, 8, NAMED));
        assertStopped("found other writes at point");
        assertStopped("from before the rebuild");
        assertStopped("saw less than");
    }

    @Test
    void findsStoppedViewsAtTwoPointsOrUnderTheNewDefinition() {
        events.add(new StoppedRead(
                call(READER, 10.6), point(10.6, 10, OLD), point(10.6, 10, NEW), Set.of(NAMED, NAMED + 1), Map.of()));
        assertStopped("several points");
        assertStopped("and fresh ones at");
    }

    @Test
    void findsARefusalThatBeganAMigration() {
        events.add(command(Kind.BLOCKED, 26, 3, "", NEW, 4));
        assertThat(broken()).containsExactly(Promise.REFUSED_MEANS_UNCHANGED);
    }

    @Test
    void letsARefusalHaveANumberOnlyIfItDidNothingButWait() {
        String waited = "\"id\":4,\"phase\":\"refused\",\"work\":[],\"unsavedWork\":[],\"diskBytes\":0";
        copyInWrite(WRITES);
        events.add(command(Kind.OVER_BUDGET, 29, 3, REMEDY, NEW, 4));
        events.add(journal(waited));
        assertThat(broken()).isEmpty();
        for (String report : List.of(
                waited.replace("refused", "rolled_back"),
                waited.replace("\"work\":[]", "\"work\":[{}]"),
                waited.replace("Work\":[]", "Work\":[{}]"),
                waited.replace(":0", ":1"),
                waited.replace(":4", ":3"))) {
            events.set(events.size() - 1, journal(report));
            assertThat(broken()).containsExactly(Promise.REFUSED_MEANS_UNCHANGED);
        }
    }

    @Test
    void findsAQueuedRefusalThatHadNoLoadToWaitFor() {
        events.add(journal("\"id\":4,\"phase\":\"refused\""));
        events.add(command(Kind.OVER_BUDGET, 29, 3, REMEDY, NEW, 4));
        assertThat(broken()).containsExactly(Promise.REFUSED_MEANS_UNCHANGED);
        copyInWrite(20);
        events.add(new Write(call(WRITER, 29, Outcome.UNKNOWN, "40003"), 1, 1, List.of(COPY)));
        assertThat(broken()).containsExactly(Promise.REFUSED_MEANS_UNCHANGED);
    }

    @Test
    void findsAQueuedRefusalThatChangedSomethingOrWasNotToWait() {
        copyInWrite(WRITES);
        events.add(journal("\"id\":4,\"phase\":\"refused\""));
        events.add(journal("\"id\":5,\"phase\":\"refused\""));
        for (Migration refusal : List.of(
                command(Kind.OVER_BUDGET, 29, 3, REMEDY, HELD, 4),
                command(Kind.OVER_BUDGET, 29, 3, REMEDY, NEW, 5),
                command(Kind.DATA_LOSS, 29, 3, "", NEW, 4),
                command(Kind.BLOCKED, 29, 3, "", NEW, 4))) {
            events.add(refusal);
            assertThat(broken()).containsExactly(Promise.REFUSED_MEANS_UNCHANGED);
            events.removeLast();
        }
    }

    @Test
    void takesThePlanFromTheHistoryOnlyIfTheCommandWasRunAgainTooLate() {
        events.add(journal("\"id\":2,\"tables\":[" + LISTED + "]"));
        events.set(1, rebuildWithNothingToChange(2));
        assertThat(broken()).isEmpty();
        events.set(1, rebuildWithNothingToChange(1));
        assertStopped("not listed as a rebuild");

        events.set(1, rebuildWithNothingToChange(2));
        for (String report : List.of(
                "\"id\":2,\"tables\":[" + LISTED.replace("rebuild", "green") + "]",
                "\"id\":1,\"tables\":[" + LISTED + "]")) {
            events.set(events.size() - 1, journal(report));
            assertStopped("not listed as a rebuild");
        }
    }

    @Test
    void letsAViewOfAnotherClassStopOnlyIfItsOwnReasonSaysSo() {
        String entry = "{\"name\":\"%s\",\"class\":\"metadata\",\"reason\":\"%s\"}";
        String stops = "it stops meanwhile, with the view above it that is rebuilt";
        events.set(1, rebuildWithNothingToChange(2));
        events.add(journal("\"id\":2,\"tables\":[" + entry.formatted("daily", stops) + "]"));
        assertThat(broken()).isEmpty();

        String ofAnother = entry.formatted("daily", "it has the same rows") + "," + entry.formatted("leaders", stops);
        events.set(events.size() - 1, journal("\"id\":2,\"tables\":[" + ofAnother + "]"));
        assertStopped("not listed as a rebuild");
    }

    @Test
    void findsARefusalThatStoppedViews() {
        events.set(1, rebuild(3, OLD, 1));
        assertThat(broken()).contains(Promise.STOPPED_VIEWS);
    }

    @Test
    void findsARefusalWithoutARemedy() {
        events.add(command(Kind.OVER_BUDGET, 26, 3, "No.", NEW, 3));
        assertThat(broken()).containsExactly(Promise.COMMANDS);
    }

    @Test
    void findsAChangeOverItsBudgetThatWasNotRefused() {
        events.add(command(Kind.OVER_BUDGET, 26, 4, REMEDY, NEW, 4));
        assertThat(broken()).containsExactly(Promise.COMMANDS);
    }

    @Test
    void letsOnlyAChangeThatTouchesNoRowPassALimit() {
        String noWork = "{\"class\":\"metadata\"},\"work\":[]";
        events.add(command(Kind.OVER_BUDGET, 40, 0, noWork, HELD, 4));
        assertThat(broken()).isEmpty();
        for (String output : List.of(LISTED + noWork, noWork.replace("[]", "[{}]"))) {
            events.set(events.size() - 1, command(Kind.OVER_BUDGET, 40, 0, output, HELD, 4));
            assertThat(broken()).containsExactly(Promise.COMMANDS);
        }
    }

    @Test
    void findsARebuildThatWasAbandonedOrBegunAgain() {
        for (Migration rebuild : List.of(rebuild(4, OLD, 2), rebuild(0, NEW, 3))) {
            events.set(1, rebuild);
            assertThat(broken()).contains(Promise.ADMITTED_MEANS_FINISHED);
        }
    }

    @Test
    void findsAHeldVersionThatLagsOrIsAnother() {
        for (HeldRead read : List.of(held(26, 25, HELD), held(26, 26, NEW))) {
            events.add(read);
            assertThat(broken()).containsExactly(Promise.HELD_VERSION);
            events.removeLast();
        }
    }

    @Test
    void findsAHeldVersionWithTheRowsOfTheLiveOne() {
        HeldRead read = held(26, 26, HELD);
        read.answers().putAll(read(26.5, 26, NEW).answers());
        events.add(read);
        assertThat(broken()).containsExactly(Promise.ONE_POINT_AND_ONE_VERSION);
    }

    @Test
    void findsAHeldVersionThatWentLiveByItself() {
        events.add(read(26.5, 26, HELD));
        assertThat(broken()).containsExactly(Promise.ONE_POINT_AND_ONE_VERSION);
    }

    private void assertStopped(String evidence) {
        assertThat(broken()).containsExactly(Promise.STOPPED_VIEWS);
        assertThat(violations()).anyMatch(violation -> violation.evidence().contains(evidence));
    }

    private static Migration rebuild(int exit, Graph liveAfter, int newest) {
        var command = new Command(NEW, 10 * SECOND, 12 * SECOND, 1, exit, LISTED);
        return new Migration(Kind.REBUILD, List.of(command), liveAfter.edition(), newest);
    }

    private static Migration rebuildWithNothingToChange(int runs) {
        var command = new Command(NEW, 10 * SECOND, 12 * SECOND, runs, 0, "{\"tables\":[]}");
        return new Migration(Kind.REBUILD, List.of(command), NEW.edition(), 2);
    }

    private void copyInWrite(int seq) {
        replaceWrite(new Write(
                call(WRITER, seq),
                0,
                seq,
                Stream.concat(changes(seq).stream(), Stream.of(COPY)).toList()));
    }

    private static Journal journal(String report) {
        return new Journal("{\"migrations\":[{" + report + "}]}");
    }

    private static Migration command(Kind kind, int second, int exit, String output, Graph liveAfter, int newest) {
        var command = new Command(HELD, second * SECOND, (second + 2) * SECOND, 1, exit, output);
        return new Migration(kind, List.of(command), liveAfter.edition(), newest);
    }

    private static StoppedRead stopped(double second, int head, long named) {
        var answers = new EnumMap<Probe, Answer>(Probe.class);
        answers.put(Probe.DAILY, read(second, head, OLD).answers().get(Probe.DAILY));
        return new StoppedRead(
                call(READER, second),
                point(second, (int) second, OLD),
                point(second, head, OLD),
                Set.of(named),
                answers);
    }

    private static HeldRead held(int second, int head, Graph graph) {
        Read read = read(second + 0.5, head, graph);
        return new HeldRead(read.call(), point(second + 0.5, second, NEW), read.point(), read.answers());
    }

    private static Read refusedRead(double second) {
        return new Read(call(READER, second, Outcome.FAILED, "55000"), false, List.of(), Map.of());
    }

    private static Point point(double second, int head, Graph graph) {
        return read(second, head, graph).point();
    }
}
