package dev.shunt.demo;

import dev.shunt.admin.InspectionApi;
import dev.shunt.client.AdminClient;
import dev.shunt.client.Inspections;
import dev.shunt.inspect.Inspection;
import dev.shunt.inspect.Inspection.Finding;
import dev.shunt.inspect.Inspection.Verdict;
import dev.shunt.workload.Marks;
import dev.shunt.workload.Traffic;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;

/** The demo's checks. Each throws if the cluster is wrong, and otherwise says what it has found. */
final class Answers {
    private final AdminClient admin;
    private final LongAdder changes = new LongAdder();
    private final Map<Integer, Long> lastByWriter = new ConcurrentHashMap<>();

    Answers(AdminClient admin) {
        this.admin = admin;
    }

    void acknowledged(Traffic.Commit commit) {
        changes.add(commit.changes());
        lastByWriter.put(commit.writer(), commit.number());
    }

    String verified(List<String> views) {
        List<Finding> findings = Inspections.run(
                admin,
                InspectionApi.VERIFY,
                views.stream()
                        .map(view -> new Inspection.Request(view, 1, 0, 0))
                        .toList(),
                1,
                _ -> {});
        List<String> doubtful = findings.stream()
                .filter(finding -> finding.verdict() != Verdict.SAME)
                .map(finding -> finding.name() + " " + finding.verdict() + " " + finding.note())
                .toList();
        if (!doubtful.isEmpty()) {
            throw new IllegalStateException("views were not found equal to their definitions: " + doubtful);
        }
        return String.format(
                Locale.ROOT,
                "Checked: %s recomputed from the inputs, and all %,d rows are equal.",
                views.size() == 1 ? views.getFirst() : views.size() + " views",
                findings.stream()
                        .mapToLong(finding -> finding.rows().compared())
                        .sum());
    }

    /** Call it once the writers have stopped. */
    String writesKept(Connection connection) throws SQLException {
        var shown = new HashMap<Integer, Long>();
        try (Statement statement = connection.createStatement()) {
            statement.execute("FLUSH");
            try (ResultSet rows = statement.executeQuery(Marks.PROGRESS_QUERY)) {
                while (rows.next()) {
                    shown.put(rows.getInt(1), rows.getLong(2));
                }
            }
        }
        if (!shown.equals(lastByWriter)) {
            throw new IllegalStateException(
                    "the writers' last acknowledged transactions are " + lastByWriter + ", but views show " + shown);
        }
        return String.format(
                Locale.ROOT,
                "Checked: after %,d changes, the views show each writer's last acknowledged transaction.",
                changes.sum());
    }
}
