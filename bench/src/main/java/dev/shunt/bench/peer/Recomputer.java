package dev.shunt.bench.peer;

import dev.shunt.algebra.Graph;
import dev.shunt.algebra.SourceFile;
import dev.shunt.algebra.TableDefinition;
import dev.shunt.algebra.ViewDefinition;
import dev.shunt.bench.measure.TimeSpan;
import dev.shunt.bench.report.Report.Times;
import dev.shunt.sql.GraphReader;
import dev.shunt.workload.Loader;
import dev.shunt.workload.Marks;
import dev.shunt.workload.Traffic;
import dev.shunt.workload.Workload;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Has a peer compute a workload's views from its rows, one view at a time. */
public final class Recomputer {
    private static final Pattern UP_TO_NAME = Pattern.compile("(?is)^.*?\\bCREATE\\s+MATERIALIZED\\s+VIEW\\s+");
    private static final Pattern SPREAD = Pattern.compile("(?i)WITH\\s*\\(\\s*spread[^)]*\\)");
    private static final int LOADERS = 8;

    private final PeerDatabase peer;
    private final Workload workload;
    private final GraphReader reader = new GraphReader();

    public Recomputer(PeerDatabase peer, Workload workload) {
        this.peer = peer;
        this.workload = workload;
    }

    /** Loads the first rows, and times the build of all views and each change's naive walk. */
    public Times timeChanges() throws SQLException {
        try (Connection connection = peer.open(0);
                Statement statement = connection.createStatement()) {
            for (SourceFile file : Marks.addTo(workload.baseTables(), workload)) {
                if (!UP_TO_NAME.matcher(file.text()).find()) {
                    statement.execute(peer.createTable(file.text()));
                }
            }
            Loader.load(peer, workload.tables(), LOADERS, peer);
            Graph live = read(workload.graph());
            analyze(statement, live);
            double firstBuild = medianSeconds(statement, live.readableViews());
            var seconds = new ArrayList<Double>();
            for (Workload.Change change : workload.changes()) {
                Graph next = read(change.graph());
                seconds.add(medianSeconds(statement, Walk.naive(live, next)));
                live = next;
            }
            return Times.of(peer.name(), firstBuild, seconds);
        }
    }

    /** After {@link #timeChanges}, applies the writes that the cluster took, and computes the last graph afresh. */
    public void catchUp(Traffic traffic) throws SQLException {
        traffic.replay(peer);
        try (Connection connection = peer.open(0);
                Statement statement = connection.createStatement()) {
            Graph last = read(workload.lastGraph());
            analyze(statement, last);
            recompute(statement, last.readableViews());
        }
    }

    /** Readies PostgreSQL for reads: it builds the indexes, and vacuums so that they can answer alone. */
    public void index(List<String> indexes) throws SQLException {
        try (Connection connection = peer.open(0);
                Statement statement = connection.createStatement()) {
            for (String index : indexes) {
                statement.execute(SPREAD.matcher(index).replaceFirst(""));
            }
            Graph last = read(workload.lastGraph());
            statement.execute(Stream.concat(
                            last.tables().stream().map(TableDefinition::name),
                            last.readableViews().stream().map(ViewDefinition::name))
                    .collect(Collectors.joining(", ", "VACUUM ANALYZE ", "")));
        }
    }

    private Graph read(List<SourceFile> graph) {
        return reader.read(Marks.addTo(graph, workload));
    }

    private static void analyze(Statement statement, Graph graph) throws SQLException {
        for (TableDefinition table : graph.tables()) {
            statement.execute("ANALYZE " + table.name());
        }
    }

    private double medianSeconds(Statement statement, List<ViewDefinition> views) throws SQLException {
        var seconds = new double[peer.repeats()];
        for (int i = 0; i < seconds.length; i++) {
            long start = System.nanoTime();
            recompute(statement, views);
            seconds[i] = TimeSpan.since(start).seconds();
        }
        Arrays.sort(seconds);
        return seconds[seconds.length / 2];
    }

    private void recompute(Statement statement, List<ViewDefinition> views) throws SQLException {
        for (ViewDefinition view : views) {
            statement.execute(
                    peer.recompute(view.name(), UP_TO_NAME.matcher(view.sql()).replaceFirst("")));
        }
    }
}
