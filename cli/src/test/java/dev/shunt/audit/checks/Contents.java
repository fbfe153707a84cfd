package dev.shunt.audit.checks;

import static dev.shunt.audit.checks.Violation.Promise.NO_LOST_UPDATE;
import static dev.shunt.audit.checks.Violation.Promise.ONE_POINT_AND_ONE_VERSION;

import dev.shunt.audit.history.Call;
import dev.shunt.audit.history.Claim;
import dev.shunt.audit.history.Event.Point;
import dev.shunt.audit.history.Event.Write;
import dev.shunt.audit.history.History;
import dev.shunt.audit.model.Answer;
import dev.shunt.audit.model.Graph;
import dev.shunt.audit.model.Oracle;
import dev.shunt.audit.model.Probe;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;

/**
 * Whether every answer is the oracle's, for the point and the edition that the same snapshot showed. That also catches
 * half of a transaction, and a failed one whose head has been overwritten: its receipt stays.
 */
final class Contents {
    private final Lanes lanes;
    private final Findings findings;
    private final Oracle oracle = new Oracle();
    private final Map<Question, Answer> answersAtPoint = new HashMap<>();
    private Point reached = new Point(0, 0, Map.of());

    private record Question(Probe probe, Graph graph) {}

    Contents(Lanes lanes, Findings findings) {
        this.lanes = lanes;
        this.findings = findings;
    }

    void check(History history, Map<Integer, Graph> editions) {
        var reads = history.claims().stream()
                .sorted(Comparator.comparingLong(read -> read.point().size()))
                .toList();
        for (Claim read : reads) {
            Graph graph = editions.get(read.point().edition());
            if (!read.point().includes(reached)) {
                findings.add(
                        ONE_POINT_AND_ONE_VERSION,
                        "no order of commits gives both " + reached + " and " + read.point());
            } else if (graph != null) {
                advanceTo(read.point());
                read.answers().forEach((probe, answer) -> compare(read, new Question(probe, graph), answer));
            }
        }
    }

    private void advanceTo(Point point) {
        point.heads().forEach((lane, head) -> {
            for (Write write : lanes.between(lane, reached.head(lane), head)) {
                if (write.call().outcome() != Call.Outcome.FAILED) {
                    oracle.commit(lane, write.seq(), write.changes());
                    answersAtPoint.clear();
                }
            }
        });
        reached = point;
    }

    private void compare(Claim read, Question question, Answer answer) {
        Answer expected = answersAtPoint.computeIfAbsent(question, _ -> oracle.answer(question.probe, question.graph));
        if (!answer.equals(expected)) {
            findings.add(
                    question.probe == Probe.COUNTERS ? NO_LOST_UPDATE : ONE_POINT_AND_ONE_VERSION,
                    "the read %s gave %s for %s, not %s".formatted(read.call(), answer, question, expected));
        }
    }
}
