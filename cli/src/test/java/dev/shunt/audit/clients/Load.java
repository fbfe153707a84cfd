package dev.shunt.audit.clients;

import dev.shunt.audit.history.Event;
import dev.shunt.audit.history.Recorder;
import dev.shunt.audit.model.Graph;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;

/** Three writers and two readers on every node, one migration after another, and backups. The cluster must be empty. */
public final class Load {
    private static final int FIRST_ORDERS = 30_000;
    private static final int LAST_READ_PATIENCE_SECONDS = 120;

    private final Target target;
    private final Recorder recorder;
    private final long seed;
    private final boolean hugeCopies;
    private final Random seeds;
    private final AtomicInteger lanes = new AtomicInteger();
    private final List<Link> links = new ArrayList<>();
    private final List<CompletableFuture<Void>> clients = new ArrayList<>();
    private Optional<Origin> origin = Optional.empty();
    private volatile boolean running = true;

    public Load(Target target, Recorder recorder, long seed, boolean hugeCopies) {
        this.hugeCopies = hugeCopies;
        this.target = target;
        this.recorder = recorder;
        this.seed = seed;
        seeds = new Random(seed);
    }

    /** Adds a source, with a writer on its origin and a reader on every node. It draws nothing from the others' seeds. */
    public Load withSource() throws IOException, SQLException {
        origin = Optional.of(new Origin(recorder, new Random(seed)));
        return this;
    }

    /** Keeps the clients going for as long as the faults take, and then reads everything from every node. */
    public void during(Path scratch, Runnable faults) throws IOException {
        var launcher = new Launcher(target, Files.createDirectories(scratch), origin.isPresent() ? Origin.GRAPH : "");
        var migrator = new Migrator(launcher, recorder, random());
        try {
            migrator.create(this::loadFirstRows);
            if (origin.isPresent()) {
                startSource(origin.get(), launcher);
            }
            startClients(migrator);
            repeat(new Archivist(launcher, recorder, random())::backUp);
            long start = recorder.now();
            recorder.announce("the load is running");
            faults.run();
            recorder.add(new Event.Run(seed, target.size(), start, recorder.now()));
            running = false;
            clients.forEach(CompletableFuture::join);
            for (int node = 0; node < target.size(); node++) {
                var reader = new Reader(link(node), random());
                Pause.until(
                        LAST_READ_PATIENCE_SECONDS,
                        () -> reader.readEverything().call().done());
                Link link = link(node);
                origin.ifPresent(server -> Pause.until(LAST_READ_PATIENCE_SECONDS, () -> server.read(link, true)));
            }
            Launcher.Running history = launcher.start("history", "--json");
            history.exit();
            recorder.add(new Event.Journal(history.output()));
        } finally {
            running = false;
            links.forEach(Link::close);
            origin.ifPresent(Origin::close);
        }
    }

    private void startSource(Origin server, Launcher launcher) throws IOException {
        server.declare(launcher, Graph.FIRST.sql(), link(0));
        repeat(server::write);
        var random = new Random(seed);
        repeat(() -> Origin.sometimesReset(launcher, random));
        for (int node = 0; node < target.size(); node++) {
            Link link = link(node);
            repeat(() -> server.read(link, false));
        }
    }

    private void loadFirstRows() {
        Link link = link(0);
        var heads = new ArrayList<String>();
        link.call(() -> heads.addAll(link.run("SELECT lane FROM heads")));
        if (!heads.isEmpty()) {
            throw new IllegalStateException("The cluster holds the rows of an earlier audit");
        }
        new Writer(link, random(), lanes).load(FIRST_ORDERS);
    }

    private void startClients(Migrator migrator) {
        for (int node = 0; node < target.size(); node++) {
            repeat(new Writer(link(node), random(), lanes)::writeBlindly);
            repeat(new Writer(link(node), random(), lanes)::contend);
            repeat(new Reader(link(node), random())::readBriskly);
            repeat(new Reader(link(node), random())::readSlowly);
        }
        for (int node = 0; node < target.size(); node++) {
            var writer = new Writer(link(node), random(), lanes);
            repeat(() -> writer.copy(hugeCopies));
        }
        repeat(migrator::migrate);
    }

    private void repeat(Runnable step) {
        Runnable loop = () -> {
            while (running) {
                step.run();
            }
        };
        clients.add(CompletableFuture.runAsync(loop, Thread.ofPlatform().daemon()::start));
    }

    private Link link(int node) {
        links.add(new Link(target, node, recorder));
        return links.getLast();
    }

    private Random random() {
        return new Random(seeds.nextLong());
    }
}
