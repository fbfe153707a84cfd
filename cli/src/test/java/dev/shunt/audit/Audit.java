package dev.shunt.audit;

import dev.shunt.audit.checks.Checker;
import dev.shunt.audit.clients.Load;
import dev.shunt.audit.clients.Pause;
import dev.shunt.audit.clients.Target;
import dev.shunt.audit.faults.Aim;
import dev.shunt.audit.faults.Fault;
import dev.shunt.audit.faults.Fleet;
import dev.shunt.audit.faults.Stage;
import dev.shunt.audit.history.Event;
import dev.shunt.audit.history.History;
import dev.shunt.audit.history.Recorder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The main class behind {@code scripts/audit}. */
@Command(
        name = "scripts/audit",
        description = "Records clients under faults and checks the record. Exits with 1 if a promise was broken.")
public final class Audit {
    public static void main(String[] arguments) {
        System.exit(new CommandLine(new Audit())
                .setCaseInsensitiveEnumValuesAllowed(true)
                .execute(arguments));
    }

    @Command(description = "Start a cluster on this machine, and inflict the faults in order.")
    int local(
            @Option(names = "--dir", required = true, description = "A new folder for the record, logs and disks.")
                    Path folder,
            @Option(names = "--nodes", defaultValue = "3") int nodes,
            @Option(names = "--hosts", description = "The default is one for each node.") Integer hosts,
            @Option(names = "--seed", required = true) long seed,
            @Option(
                            names = "--aim",
                            split = ",",
                            defaultValue = "migration",
                            description = "What each fault waits for, drawn from these: ${COMPLETION-CANDIDATES}")
                    List<Aim> aims,
            // Checks the promises for a source too; there is no gain to measure. Off, as it needs PostgreSQL's server.
            // Turn it on after a change to sources. journal/promise-audit.md has the runs.
            @Option(names = "--source", description = "Also follow a PostgreSQL server, which it starts.")
                    boolean source,
            @Parameters(paramLabel = "FAULT", arity = "1..*", description = "${COMPLETION-CANDIDATES}")
                    List<Fault> faults)
            throws IOException, SQLException {
        return check(recordLocally(folder, nodes, hosts == null ? nodes : hosts, seed, aims, source, faults));
    }

    @Command(
            description =
                    "Use an empty cluster that runs elsewhere, with the password in PGPASSWORD. Inflict faults yourself.")
    int remote(
            @Option(names = "--url", required = true, description = "Clients use every node that it names.") String url,
            @Option(names = "--seconds", required = true) int seconds,
            @Option(names = "--seed", required = true) long seed,
            @Option(names = "--record", required = true) Path record,
            @Option(
                            names = "--spared",
                            split = ",",
                            description = "Places in the URL, from 0, of nodes that must serve throughout.")
                    Set<Integer> spared)
            throws IOException {
        Target target = Target.parse(url);
        Set<Integer> excused = IntStream.range(0, target.size())
                .boxed()
                .filter(node -> spared == null || !spared.contains(node))
                .collect(Collectors.toSet());
        try (var recorder = new Recorder(record)) {
            recorder.add(new Event.Fault("from outside", 0, Long.MAX_VALUE, excused));
            new Load(target, recorder, seed, /* hugeCopies= */ true)
                    .during(Path.of(record + ".commands"), () -> Pause.seconds(seconds));
        }
        return check(record);
    }

    @Command(description = "Check a record again.")
    int check(@Parameters(paramLabel = "RECORD") Path record) throws IOException {
        var checker = new Checker(History.read(record));
        System.out.println(checker.report());
        return checker.violations().isEmpty() ? 0 : 1;
    }

    static Path recordLocally(
            Path folder, int nodes, int hosts, long seed, List<Aim> aims, boolean source, List<Fault> faults)
            throws IOException, SQLException {
        Files.createDirectories(folder.toAbsolutePath().getParent());
        Path record = Files.createDirectory(folder).resolve("record.jsonl");
        try (var recorder = new Recorder(record);
                var fleet = new Fleet(folder, nodes, hosts)) {
            var stage = new Stage(fleet, recorder, new Random(seed), aims);
            stage.startCluster(faults);
            var load = new Load(fleet.target(), recorder, seed, aims.contains(Aim.COPY));
            (source ? load.withSource() : load).during(folder.resolve("commands"), () -> stage.play(faults));
        }
        return record;
    }
}
