package dev.shunt.demo;

import dev.shunt.admin.PlanOptions;
import dev.shunt.admin.Protocol;
import dev.shunt.admin.Protocol.MigrationReport;
import dev.shunt.algebra.SourceFile;
import dev.shunt.client.AdminClient;
import dev.shunt.client.ClusterUrl;
import dev.shunt.workload.Connections;
import dev.shunt.workload.Loader;
import dev.shunt.workload.Marks;
import dev.shunt.workload.Routines;
import dev.shunt.workload.Traffic;
import dev.shunt.workload.Workload;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.atomic.LongAdder;

/** Loads Larkspur into a running cluster, and applies its changes under traffic, checking an answer after each. */
public final class Demo {
    /** How the demo's progress is shown. */
    public interface Narrator {
        void say(String text);

        void show(Protocol.Explanation plan);

        void show(MigrationReport migration);
    }

    private static final PlanOptions OPTIONS = new PlanOptions(false, false, false, Optional.empty());
    private static final Duration LOGIN_TIMEOUT = Duration.ofSeconds(30);
    private static final int LOADERS = 3;
    private static final String CHECK = """
            SELECT (SELECT count(*) FROM scan_events), (SELECT sum(scan_count) FROM lane_monthly)
            """;

    private final ClusterUrl url;
    private final Workload workload;
    private final Narrator narrator;

    public Demo(ClusterUrl url, Workload workload, Narrator narrator) {
        this.url = url;
        this.workload = workload;
        this.narrator = narrator;
    }

    public void play(int changesPerSecond, long seed) throws SQLException {
        Connections connections = number -> url.connect(number % url.addresses().size(), LOGIN_TIMEOUT);
        try (var admin = new AdminClient(url);
                Connection reader = url.connect(url.addresses().size() - 1, LOGIN_TIMEOUT)) {
            narrator.say("Loading %,d rows into %d tables."
                    .formatted(workload.rows(), workload.tables().size()));
            apply(admin, workload.baseTables());
            Loader.load(connections, workload.tables(), LOADERS, Loader::copy);
            narrator.say("Building %d views."
                    .formatted(workload.graph().size() - workload.tables().size()));
            narrator.show(apply(admin, workload.graph()));
            narrator.say("Writing %,d changes a second from here on.".formatted(changesPerSecond));
            var acknowledged = new LongAdder();
            try (var routines = new Routines(connections)) {
                new Traffic(workload, seed, changesPerSecond)
                        .start(routines, commit -> acknowledged.add(commit.changes()));
                for (Workload.Change change : workload.changes()) {
                    narrator.say("\n== " + change.name() + ": " + change.title());
                    narrator.show(
                            admin.explain(new Protocol.PlanRequest(Marks.addTo(change.graph(), workload), OPTIONS)));
                    narrator.show(apply(admin, change.graph()));
                    routines.check();
                    narrator.say("%,d changes written so far; lane_monthly counts all %,d scans."
                            .formatted(acknowledged.sum(), checkedScans(reader)));
                }
            }
        }
    }

    private MigrationReport apply(AdminClient admin, List<SourceFile> graph) {
        Protocol.ApplyReply reply = admin.apply(Protocol.ApplyRequest.of(
                new Protocol.PlanRequest(Marks.addTo(graph, workload), OPTIONS),
                UUID.randomUUID().toString(),
                "demo"));
        MigrationReport started = reply.migration()
                .orElseThrow(() -> new IllegalStateException(
                        reply.problem().map(Protocol.Problem::message).orElse("there was nothing to change")));
        MigrationReport outcome = admin.follow(started, _ -> {});
        if (outcome.phase() != Protocol.Phase.DONE) {
            throw new IllegalStateException("the migration was rolled back: " + outcome.detail());
        }
        return outcome;
    }

    private static long checkedScans(Connection reader) throws SQLException {
        try (Statement statement = reader.createStatement();
                ResultSet row = statement.executeQuery(CHECK)) {
            row.next();
            if (row.getLong(1) != row.getLong(2)) {
                throw new IllegalStateException("scan_events has %d rows, but lane_monthly counts %d"
                        .formatted(row.getLong(1), row.getLong(2)));
            }
            return row.getLong(1);
        }
    }
}
