package dev.shunt.audit.clients;

import dev.shunt.audit.history.Event;
import dev.shunt.audit.history.Recorder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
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
    private volatile boolean running = true;

    public Load(Target target, Recorder recorder, long seed, boolean hugeCopies) {
        this.hugeCopies = hugeCopies;
        this.target = target;
        this.recorder = recorder;
        this.seed = seed;
        seeds = new Random(seed);
    }

    /** Keeps the clients going for as long as the faults take, and then reads everything from every node. */
    public void during(Path scratch, Runnable faults) throws IOException {
        var launcher = new Launcher(target, Files.createDirectories(scratch));
        var migrator = new Migrator(launcher, recorder, random());
        try {
            migrator.create(this::loadFirstRows);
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
            }
            Launcher.Running history = launcher.start("history", "--json");
            history.exit();
            recorder.add(new Event.Journal(history.output()));
        } finally {
            running = false;
            links.forEach(Link::close);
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
