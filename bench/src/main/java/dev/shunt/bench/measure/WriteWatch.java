package dev.shunt.bench.measure;

import dev.shunt.workload.Marks;
import dev.shunt.workload.Traffic.Commit;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Times each transaction from when it was due until its acknowledgement, and from then until a view shows it. */
final class WriteWatch {
    final Samples acknowledgements = new Samples();
    final Samples lags = new Samples();

    final HeldRate rate = new HeldRate();
    private final List<Commit> unseen = new ArrayList<>();
    private final Findings findings;
    private Map<Integer, Long> shown = Map.of();

    WriteWatch(Findings findings) {
        this.findings = findings;
    }

    synchronized void acknowledged(Commit commit) {
        rate.add(commit);
        unseen.add(commit);
        acknowledgements.add(new TimeSpan(commit.dueNanos(), commit.acknowledgedNanos()));
    }

    /** For a connection that never writes, since one that does is always shown its own commits. */
    void probe(Connection connection) throws SQLException {
        var progress = new HashMap<Integer, Long>();
        try (Statement statement = connection.createStatement();
                ResultSet rows = statement.executeQuery(Marks.PROGRESS_QUERY)) {
            while (rows.next()) {
                progress.put(rows.getInt(1), rows.getLong(2));
            }
        }
        saw(progress);
    }

    synchronized int unseen() {
        return unseen.size();
    }

    private synchronized void saw(Map<Integer, Long> progress) {
        if (shown.entrySet().stream().anyMatch(last -> progress.getOrDefault(last.getKey(), -1L) < last.getValue())) {
            findings.wrong("a later read showed fewer writes: " + progress + " after " + shown);
        }
        shown = progress;
        for (var waiting = unseen.iterator(); waiting.hasNext(); ) {
            Commit commit = waiting.next();
            if (commit.number() <= progress.getOrDefault(commit.writer(), -1L)) {
                lags.add(TimeSpan.since(commit.acknowledgedNanos()));
                waiting.remove();
            }
        }
    }
}
