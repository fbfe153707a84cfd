package dev.shunt.cli.look;

import dev.shunt.admin.InspectionApi;
import dev.shunt.cli.common.ClusterOptions;
import dev.shunt.cli.common.Exit;
import dev.shunt.client.AdminClient;
import dev.shunt.inspect.Inspection.Finding;
import dev.shunt.inspect.Inspection.Verdict;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "verify",
        description =
                "Recompute each view from its inputs, and compare. Both are read at one committed point, while writes go on. Exits with 6 if a view is wrong, and with 7 if one could not be judged.")
public final class VerifyCommand implements Callable<Integer> {
    @Mixin
    private InspectionOptions options;

    @Mixin
    private ClusterOptions cluster;

    @Override
    public Integer call() {
        try (AdminClient client = cluster.connect()) {
            List<String> views = client.subjects().views();
            options.requireAmong(views);
            List<Finding> findings = options.run(client, InspectionApi.VERIFY, views, this::show);
            long wrong = InspectionOptions.count(findings, Verdict.DIFFERENT);
            long undecided = InspectionOptions.count(findings, Verdict.UNDECIDED);
            cluster.result(
                    Map.of("views", findings),
                    () -> String.format(
                            Locale.ROOT,
                            "%d right, %d wrong, %d undecided; %,d rows compared.",
                            findings.size() - wrong - undecided,
                            wrong,
                            undecided,
                            findings.stream()
                                    .mapToLong(finding -> finding.rows().compared())
                                    .sum()));
            if (wrong > 0) {
                System.err.println(findings.stream()
                        .filter(finding -> finding.verdict() == Verdict.DIFFERENT)
                        .map(finding -> asArgument(finding.name()))
                        .collect(Collectors.joining(" ", "To mend that, run: shunt rebuild ", cluster.asArguments())));
            }
            return wrong > 0 ? Exit.WRONG_ANSWER : undecided > 0 ? Exit.UNDECIDED : Exit.DONE;
        }
    }

    /** The advice may be pasted into a shell, and a view can have any name. */
    private static String asArgument(String view) {
        return view.matches("[\\w.]+") ? view : "'" + view.replace("'", "'\\''") + "'";
    }

    private void show(Finding finding) {
        cluster.say(InspectionOptions.describe(
                finding,
                finding.rows().differs()
                        ? "%,d rows are missing (-) and %,d should not be there (+), of %,d"
                        : "right, with %3$,d rows"));
    }
}
