package dev.shunt.cli.look;

import dev.shunt.admin.InspectionApi;
import dev.shunt.admin.Problem;
import dev.shunt.change.MigrationReport;
import dev.shunt.change.Phase;
import dev.shunt.cli.common.ClusterOptions;
import dev.shunt.cli.common.Exit;
import dev.shunt.client.AdminClient;
import dev.shunt.client.Inspections;
import dev.shunt.inspect.Inspection;
import dev.shunt.inspect.Inspection.Finding;
import dev.shunt.inspect.Inspection.Verdict;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "diff", description = "Show the rows that promoting a held version would change.")
public final class DiffCommand implements Callable<Integer> {
    @Option(names = "--migration", paramLabel = "N", description = "Which one, if several are held.")
    private Optional<Long> migration = Optional.empty();

    @Mixin
    private InspectionOptions options;

    @Mixin
    private ClusterOptions cluster;

    @Override
    public Integer call() {
        try (AdminClient client = cluster.connect()) {
            Inspection.Subjects subjects = client.subjects();
            List<Long> holds = holdsThatHaveBegun(client);
            if (holds.isEmpty()) {
                return refuse("No version is held yet. Build one with shunt apply --hold.");
            }
            long held = migration.orElse(holds.getFirst());
            if (!holds.contains(held) || (migration.isEmpty() && holds.size() > 1)) {
                return refuse(
                        "The migrations that are held are %s. Name one of them with --migration.".formatted(holds));
            }
            if (!subjects.holds().contains(held)) {
                return refuseUnready(held);
            }
            List<Finding> findings =
                    options.run(client, InspectionApi.DIFF, Inspections.changedBy(held, subjects, client), this::show);
            if (!client.subjects().holds().contains(held)) {
                return holdsThatHaveBegun(client).contains(held)
                        ? refuseUnready(held)
                        : refuse("Migration " + held + " was promoted or cancelled meanwhile.");
            }
            long undecided = InspectionOptions.count(findings, Verdict.UNDECIDED);
            cluster.result(
                    Map.of("migration", held, "tables", findings),
                    () -> "%d would change, and %d could not be compared. Run shunt promote %d, or shunt cancel %<d."
                            .formatted(InspectionOptions.count(findings, Verdict.DIFFERENT), undecided, held));
            return undecided > 0 ? Exit.UNDECIDED : Exit.DONE;
        }
    }

    private static List<Long> holdsThatHaveBegun(AdminClient client) {
        return client.status().migrations().stream()
                .filter(report -> report.hold() && (report.phase() == Phase.HELD || report.phase() == Phase.FILLING))
                .map(MigrationReport::id)
                .toList();
    }

    private int refuseUnready(long held) {
        return refuse("Migration " + held
                + " is being built, is catching up or has been freed, and cannot be compared yet. See shunt status.");
    }

    private void show(Finding finding) {
        if (finding.verdict() != Verdict.SAME) {
            cluster.say(InspectionOptions.describe(finding, "%,d rows would go (-) and %,d would come (+), of %,d"));
        }
    }

    private int refuse(String reason) {
        return cluster.fail(new Problem(Problem.Kind.REFUSED, reason));
    }
}
