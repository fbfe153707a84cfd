package dev.shunt.cli.look;

import dev.shunt.admin.InspectionApi;
import dev.shunt.admin.Problem;
import dev.shunt.cli.common.ClusterOptions;
import dev.shunt.cli.common.Exit;
import dev.shunt.client.AdminClient;
import dev.shunt.inspect.Inspection;
import dev.shunt.inspect.Inspection.Finding;
import dev.shunt.inspect.Inspection.Verdict;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "diff", description = "Show the rows that promoting the held version would change.")
public final class DiffCommand implements Callable<Integer> {
    @Mixin
    private InspectionOptions options;

    @Mixin
    private ClusterOptions cluster;

    @Override
    public Integer call() {
        try (AdminClient client = cluster.connect()) {
            Inspection.Subjects subjects = client.subjects();
            if (subjects.held().isEmpty()) {
                return refuse("No version is held yet. Build one with shunt apply --hold.");
            }
            List<Finding> findings = options.run(client, InspectionApi.DIFF, subjects.changed(), this::show);
            if (!client.subjects().held().equals(subjects.held())) {
                return refuse("Migration " + subjects.held().get() + " was promoted or cancelled meanwhile.");
            }
            long undecided = InspectionOptions.count(findings, Verdict.UNDECIDED);
            cluster.result(
                    Map.of("migration", subjects.held().get(), "tables", findings),
                    () -> "%d would change, and %d could not be compared. Run shunt promote %d, or shunt cancel."
                            .formatted(
                                    InspectionOptions.count(findings, Verdict.DIFFERENT),
                                    undecided,
                                    subjects.held().get()));
            return undecided > 0 ? Exit.UNDECIDED : Exit.DONE;
        }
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
