package dev.shunt.referee;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;

/** Writes at a steady rate, and times how long each acknowledged transaction takes to become readable. */
final class Traffic {
    /** {@code seen} is when a read first showed the transaction. */
    record Write(long seq, long sent, long acked, long seen) {}

    private static final int WRITERS = 16;
    private static final int PROBES = 3;
    private static final int TIMEOUT_SECONDS = 15;
    private static final String CERTAINLY_NOT_COMMITTED = "40001";

    final int changesPerTransaction;
    final Queue<Write> writes = new ConcurrentLinkedQueue<>();
    final Queue<String> unknownOutcomes = new ConcurrentLinkedQueue<>();

    private final Cluster cluster;
    private final Findings findings;
    private final long intervalNanos;
    private final List<Lane> lanes = new ArrayList<>();
    private final List<Queue<Write>> unseen = new ArrayList<>();
    private final List<Thread> writers = new ArrayList<>();
    private final AtomicReference<long[]> latestSeen = new AtomicReference<>(new long[Lane.COUNT]);
    private volatile boolean writing = true;
    private volatile boolean probing = true;

    Traffic(Cluster cluster, Workload workload, int rate, Findings findings) {
        this.cluster = cluster;
        this.findings = findings;
        changesPerTransaction = Math.max(5, rate / WRITERS / 10);
        intervalNanos = 1_000_000_000L * changesPerTransaction * WRITERS / rate;
        for (int id = 0; id < Lane.COUNT; id++) {
            lanes.add(new Lane(id, workload.tables(), changesPerTransaction));
            unseen.add(new ArrayDeque<>());
        }
        for (int i = 0; i < WRITERS; i++) {
            int writer = i;
            writers.add(findings.start(() -> write(writer)));
        }
        for (int i = 0; i < PROBES; i++) {
            int node = i * cluster.size() / PROBES;
            findings.start(() -> probe(node));
        }
    }

    /** Stops writing, then waits a minute at most for every acknowledged write to be seen. */
    void finish() throws InterruptedException {
        writing = false;
        for (Thread writer : writers) writer.join();
        for (int waited = 0; waited < 600 && unseenCount() > 0; waited++) Thread.sleep(100);
        probing = false;
        if (unseenCount() > 0) findings.wrong(unseenCount() + " acknowledged transactions never became readable");
    }

    /** A transaction of unknown outcome may still commit at any time, so its lane is never used again. */
    private void write(int writer) {
        var mine = new ArrayDeque<>(
                lanes.stream().filter(lane -> lane.id() % WRITERS == writer).toList());
        var link = new Link(cluster, writer, 0, TIMEOUT_SECONDS);
        long due = System.nanoTime() + intervalNanos * writer / WRITERS;
        for (; writing && !mine.isEmpty(); due += intervalNanos) {
            Lane lane = mine.remove();
            String sql = lane.next();
            LockSupport.parkNanos(due - System.nanoTime());
            while (writing && link.tryConnect() == null) Thread.onSpinWait();
            long sent = System.nanoTime();
            if (!commit(link, sql)) continue;
            synchronized (unseen) {
                unseen.get(lane.id()).add(new Write(lane.issued(), sent, System.nanoTime(), 0));
            }
            mine.add(lane);
        }
        if (mine.isEmpty()) findings.shortfall("writer " + writer + " met an error on every one of its lanes");
    }

    private boolean commit(Link link, String sql) {
        while (writing) {
            Connection connection = link.tryConnect();
            if (connection == null) continue;
            try (var statement = connection.createStatement()) {
                statement.execute(sql);
                return true;
            } catch (SQLException e) {
                link.moveOn();
                if (CERTAINLY_NOT_COMMITTED.equals(e.getSQLState())) continue;
                unknownOutcomes.add(e.getSQLState() + " " + e.getMessage());
                return false;
            }
        }
        return false;
    }

    /** Each probe keeps to its own node, so that one frozen node cannot blind them all. */
    private void probe(int node) throws InterruptedException {
        var link = new Link(cluster, node, 0, TIMEOUT_SECONDS);
        for (; probing; Thread.sleep(100)) {
            Connection connection = link.tryConnect();
            if (connection == null) continue;
            try {
                long[] previous = latestSeen.get();
                long[] point = Snapshot.take(connection, List.of()).point();
                if (!Snapshot.covers(point, previous)) findings.wrong("a later read showed an earlier point");
                latestSeen.updateAndGet(latest -> Snapshot.covers(point, latest) ? point : latest);
                markSeen(point, System.nanoTime());
            } catch (SQLException e) {
                link.moveOn();
            }
        }
    }

    private void markSeen(long[] point, long now) {
        synchronized (unseen) {
            for (int lane = 0; lane < Lane.COUNT; lane++) {
                Queue<Write> waiting = unseen.get(lane);
                while (!waiting.isEmpty() && waiting.peek().seq <= point[lane]) {
                    Write write = waiting.remove();
                    writes.add(new Write(write.seq, write.sent, write.acked, now));
                }
            }
        }
    }

    private int unseenCount() {
        synchronized (unseen) {
            return unseen.stream().mapToInt(Queue::size).sum();
        }
    }
}
