package dev.shunt.referee;

import com.google.gson.GsonBuilder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "referee",
        mixinStandardHelpOptions = true,
        showDefaultValues = true,
        sortOptions = false,
        description = "Plays a workload against Shunt as a client would, and checks what it reads against PostgreSQL.")
public final class Referee implements Callable<Integer> {
    @Parameters(description = "A workload's folder.")
    Path folder;

    @Option(names = "--rows", description = "Base rows loaded first.")
    long rows = 200_000;

    @Option(names = "--rate", description = "Changes a second.")
    int rate = 2_000;

    @Option(names = "--nodes")
    int nodes = 5;

    @Option(names = "--port")
    int port = 15_400;

    @Option(names = "--seed", description = "A new one each run if absent.")
    long seed = System.currentTimeMillis() % 1_000_000;

    @Option(names = "--checks", description = "Reads checked during each change; 0 checks only the end.")
    int checks = 2;

    @Option(names = "--changes", description = "Stop after this many changes.")
    int changes = Integer.MAX_VALUE;

    @Option(names = "--settle", description = "Seconds of plain traffic between changes.")
    int settle = 2;

    // Checks the promises while nodes fail. Off, as it needs three nodes, and faults spoil the timings. Turn it on
    // after a change to the log or to failover. journal/fault-runs.md has each run's findings and lag.
    @Option(names = "--faults", description = "Kill, pause or wipe nodes, one fault a change.")
    boolean faults;

    // Times the naive walk, to compare with. Off, as it is slower. Turn it on to see what reuse saves: 291 rows written
    // rather than 29,368 in change 11. See journal/baseline.md and journal/patches-and-roll-ups.md.
    @Option(names = "--full-refresh", description = "Recompute all that a naive walk would.")
    boolean fullRefresh;

    // Saves the replay in PostgreSQL; that time was not measured. Off, as wrong rows would go unseen. Turn it on for
    // sizes beyond PostgreSQL, or to repeat a timing that was verified once, as in journal/baseline.md.
    @Option(names = "--no-verify", description = "For sizes beyond PostgreSQL: compare no contents.")
    boolean noVerify;

    @Option(names = "--attach", split = ",", description = "HOST:PORT of each node of an empty, running cluster.")
    List<String> attach;

    @Option(names = "--launcher")
    String launcher = "./shunt";

    @Option(names = "--lint", description = "Only evaluate the workload in PostgreSQL and describe it.")
    boolean lint;

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new Referee()).execute(arguments));
    }

    @Override
    public Integer call() throws Exception {
        Workload workload = Workload.read(folder, rows, seed).firstChanges(changes);
        if (lint) {
            Lint.run(workload);
            return 0;
        }
        Path scratch = Files.createTempDirectory("referee");
        Cluster cluster = attach == null
                ? Cluster.local(launcher, nodes, port, scratch.resolve("cluster"))
                : new Cluster(launcher, attach, null);
        var settings = new Match.Settings(rate, noVerify ? 0 : checks, faults, fullRefresh, !noVerify, settle, seed);
        var match = new Match(cluster, workload, settings, scratch);
        System.out.printf(
                "%s: %,d rows, %,d changes/s, %d nodes, seed %d%n",
                folder.getFileName(), rows, rate, cluster.size(), seed);
        var stop = new Thread(() -> stop(cluster));
        Runtime.getRuntime().addShutdownHook(stop);
        try {
            cluster.up();
            match.play();
        } catch (Exception e) {
            match.findings.shortfall("the run did not finish: " + e);
        }
        Runtime.getRuntime().removeShutdownHook(stop);
        stop(cluster);
        int wrong = match.findings.wrong.size();
        int shortfalls = match.findings.shortfalls.size();
        if (wrong + shortfalls == 0) Shell.require(List.of("rm", "-rf", scratch.toString()));
        else System.out.println("graphs and node folders kept in " + scratch);
        System.out.println(new GsonBuilder().create().toJson(match.report));
        System.out.printf(
                "%d wrong, %d short%s%n",
                wrong, shortfalls, match.report.containsKey("tables_compared") ? "" : ", contents not compared");
        return wrong > 0 ? 2 : shortfalls > 0 ? 1 : 0;
    }

    private static void stop(Cluster cluster) {
        try {
            cluster.down();
        } catch (Exception e) {
            System.out.println("the cluster could not be stopped: " + e);
        }
    }
}
