package dev.shunt.audit.checks;

import static dev.shunt.audit.history.History.SECOND;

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
import org.junit.jupiter.api.BeforeEach;

/**
 * A history for tests to doctor, one lie at a time. In it, write n of the only lane ends at second n and is read a moment
 * later, and a migration narrows the filter between seconds 10 and 12.
 */
abstract class HonestHistory {
    static final int WRITES = 30;
    static final int WRITER = 1;
    static final int READER = 2;
    static final Graph OLD = Graph.FIRST;
    static final Graph NEW = OLD.toggled(Edit.NARROWER_FILTER, 2);

    final List<Event> events = new ArrayList<>();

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

    List<Violation> violations() {
        return new Checker(new History(events)).violations();
    }

    List<Promise> broken() {
        return violations().stream()
                .map(Violation::promise)
                .distinct()
                .sorted((a, b) -> a.name().compareTo(b.name()))
                .toList();
    }

    void replaceWrite(Write write) {
        events.set(events.indexOf(write(write.seq(), Outcome.DONE, "")), write);
    }

    static List<Change> changes(int seq) {
        return List.of(
                new Change.PutAccount(1, "north", 0),
                new Change.PutOrder(seq, 1, 0, "open", seq % 5, 7L),
                new Change.Increment(0));
    }

    static Write write(int seq, Outcome outcome, String sqlState) {
        return new Write(call(WRITER, seq, outcome, sqlState), 0, seq, changes(seq));
    }

    static Oracle oracleAt(int head) {
        var oracle = new Oracle();
        for (int seq = 1; seq <= head; seq++) {
            oracle.commit(0, seq, changes(seq));
        }
        return oracle;
    }

    static Read read(double second, int head, Graph graph) {
        return read(second, head, graph, oracleAt(head));
    }

    static Read read(double second, int head, Graph graph, Oracle oracle) {
        var answers = new EnumMap<Probe, Answer>(Probe.class);
        for (Probe probe : Probe.values()) {
            answers.put(probe, oracle.answer(probe, graph));
        }
        Call call = call(READER, second);
        return new Read(call, false, List.of(new Point(call.end(), graph.edition(), Map.of(0, head))), answers);
    }

    static Read flushed(Read read) {
        return new Read(read.call(), true, read.points(), read.answers());
    }

    static Read mixed(Read read, Probe probe, Read other) {
        read.answers().put(probe, other.answers().get(probe));
        return read;
    }

    static Migration migration(Kind kind, Graph graph, int second, int exit) {
        return new Migration(
                kind,
                List.of(new Command(graph, second * SECOND, (second + 2) * SECOND, 1, exit, "")),
                graph.edition(),
                graph.edition());
    }

    static Call call(int connection, double second) {
        return call(connection, second, Outcome.DONE, "");
    }

    static Call call(int connection, double second, Outcome outcome, String sqlState) {
        long end = (long) (second * SECOND);
        return new Call(0, connection, end - 1000, end, outcome, sqlState, "");
    }
}
