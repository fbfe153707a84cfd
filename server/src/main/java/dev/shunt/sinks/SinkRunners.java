package dev.shunt.sinks;

import dev.shunt.admin.SinkHost;
import dev.shunt.admin.SinkStatus;
import dev.shunt.database.Database;
import dev.shunt.ledger.DeclaredSink;
import dev.shunt.ledger.Ledger;
import dev.shunt.subscription.Feeds;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Keeps a {@link SinkRunner} going for each sink in the ledger. For the coordinator's thread. */
public final class SinkRunners implements SinkHost {
    private final Database database;
    private final Ledger ledger;
    private final Feeds feeds;
    private final Map<String, SinkRunner> runners = new TreeMap<>();
    private volatile SinkBuffers buffers = SinkBuffers.amongSinks(0);

    public SinkRunners(Database database, Ledger ledger) {
        this.database = database;
        this.ledger = ledger;
        feeds = new Feeds(database);
    }

    @Override
    public void review() {
        runOnly(ledger.sinks());
    }

    @Override
    public void stop() {
        runOnly(Map.of());
    }

    @Override
    public List<SinkStatus> status() {
        review();
        return runners.values().stream().map(SinkRunner::status).toList();
    }

    private void runOnly(Map<String, DeclaredSink> wanted) {
        int before = buffers.bytes();
        buffers = SinkBuffers.amongSinks(wanted.size());
        for (String name : List.copyOf(runners.keySet())) {
            if (buffers.bytes() < before || !runners.get(name).sink().equals(wanted.get(name))) {
                runners.remove(name).stop();
            }
        }
        // A sink may come with its view, which cannot be read until the swap has been published.
        if (ledger.state().journal().swapping().isEmpty()) {
            wanted.forEach((name, sink) -> runners.computeIfAbsent(name, _ -> start(name, sink)));
        }
    }

    private SinkRunner start(String name, DeclaredSink sink) {
        var ownership = new Ownership(
                ledger.state().journal().graphId().orElseThrow(),
                name,
                sink.resetAtMillis(),
                System.currentTimeMillis());
        return SinkRunner.start(name, sink, runner -> {
            try (var topic = new SinkTopic(sink.spec().kafka(), buffers)) {
                new SinkRun(database, feeds, () -> ledger.state().journal(), runner, topic, ownership).run();
            }
        });
    }
}
