package dev.shunt.referee;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** PostgreSQL, given the same writes: it says what each view must hold at any point. */
final class Oracle {
    private interface Work<T> {
        T on(Statement sql) throws Exception;
    }

    private static final int CONNECTIONS = Math.min(16, Runtime.getRuntime().availableProcessors());

    private final BlockingQueue<Connection> idle = new ArrayBlockingQueue<>(CONNECTIONS);
    private final List<Lane> lanes = new ArrayList<>();

    Oracle(Postgres postgres, Workload workload, Graph graph, int changesPerTransaction) throws Exception {
        for (int i = 0; i < CONNECTIONS; i++) idle.add(postgres.connect());
        for (int id = 0; id < Lane.COUNT; id++) lanes.add(new Lane(id, workload.tables(), changesPerTransaction));
        for (String table : graph.tables()) use(sql -> sql.execute(graph.sql(table)));
        inParallel(
                CONNECTIONS,
                part -> use(sql -> {
                    workload.load(sql.getConnection(), part, CONNECTIONS);
                    return null;
                }));
    }

    interface Part {
        Object run(int index) throws Exception;
    }

    static void inParallel(int parts, Part part) throws Exception {
        var tasks = new ArrayList<Callable<Object>>();
        for (int i = 0; i < parts; i++) {
            int index = i;
            tasks.add(() -> part.run(index));
        }
        try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
            for (Future<Object> done : threads.invokeAll(tasks)) done.get();
        }
    }

    /** False if the point lies behind one already reached, in any lane. */
    boolean advanceTo(long[] point) throws Exception {
        if (!Snapshot.covers(point, lanes.stream().mapToLong(Lane::issued).toArray())) return false;
        inParallel(
                Lane.COUNT,
                id -> use(sql -> {
                    while (lanes.get(id).issued() < point[id])
                        sql.execute(lanes.get(id).next());
                    return null;
                }));
        use(sql -> sql.execute("ANALYZE"));
        return true;
    }

    Map<String, Snapshot.Digest> evaluate(Graph graph, Collection<String> names) throws Exception {
        var built = new HashMap<String, Future<?>>();
        var digests = new HashMap<String, Future<Snapshot.Digest>>();
        try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
            for (String view : graph.viewsNeededFor(names)) {
                List<Future<?>> inputs = graph.inputs(view).stream()
                        .filter(graph::isView)
                        .<Future<?>>map(built::get)
                        .toList();
                built.put(view, threads.submit(() -> {
                    for (Future<?> input : inputs) input.get();
                    return use(sql -> build(sql, graph, view));
                }));
            }
            for (Future<?> view : built.values()) view.get();
            for (String name : names) digests.put(name, threads.submit(() -> use(sql -> Snapshot.digest(sql, name))));
        }
        for (String view : built.keySet()) use(sql -> sql.execute("DROP TABLE " + view));
        var result = new HashMap<String, Snapshot.Digest>();
        for (String name : names) result.put(name, digests.get(name).get());
        return result;
    }

    private static boolean build(Statement sql, Graph graph, String view) throws SQLException {
        sql.execute(graph.sqlAs("UNLOGGED TABLE", view));
        return sql.execute("ANALYZE " + view);
    }

    private <T> T use(Work<T> work) throws Exception {
        Connection connection = idle.take();
        try (Statement sql = connection.createStatement()) {
            return work.on(sql);
        } finally {
            idle.add(connection);
        }
    }
}
