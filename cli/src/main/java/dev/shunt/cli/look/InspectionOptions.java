package dev.shunt.cli.look;

import dev.shunt.admin.Procedure;
import dev.shunt.cli.show.RowTable;
import dev.shunt.client.AdminClient;
import dev.shunt.client.Inspections;
import dev.shunt.inspect.Inspection.Finding;
import dev.shunt.inspect.Inspection.Request;
import dev.shunt.inspect.Inspection.RowCounts;
import dev.shunt.inspect.Inspection.Verdict;
import dev.shunt.sql.bind.Suggestions;
import java.util.List;
import java.util.Locale;
import java.util.StringJoiner;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** What {@code verify} and {@code diff} share: which rows to compare, and how to show those that differ. */
final class InspectionOptions {
    @Parameters(paramLabel = "VIEW", description = "Only these. Default: all.")
    private List<String> names = List.of();

    // A sample is quicker: 34 s at 1% against 73 s, for Larkspur's views over 20M rows. Off, as it can miss a wrong
    // row. Turn it on when comparing all rows takes too long. See journal/verify-and-diff.md.
    @Option(
            names = "--sample",
            paramLabel = "PERCENT",
            description = "Compare only this share of each view's rows, such as 1%%, and others each time.")
    private String sample = "100%";

    @Option(
            names = "--rows",
            paramLabel = "COUNT",
            description = "Show up to this many differing rows of each view. Default: ${DEFAULT-VALUE}.")
    private int examples = 10;

    @Option(
            names = "--jobs",
            paramLabel = "COUNT",
            description = "Views that each node works on at once. Default: ${DEFAULT-VALUE}.")
    private int jobs = 1;

    void requireAmong(List<String> views) {
        for (String name : names) {
            if (!views.contains(name)) {
                throw new IllegalArgumentException(
                        "view \"%s\" does not exist%s".formatted(name, Suggestions.hint(name, views)));
            }
        }
    }

    /** Runs the command for the named views, or else for {@code all}. */
    List<Finding> run(
            AdminClient client, Procedure<Request, Finding> command, List<String> all, Consumer<Finding> progress) {
        double share = sample.matches("\\d*\\.?\\d+%") ? Double.parseDouble(sample.replace("%", "")) / 100 : 0;
        if (share <= 0 || share > 1 || jobs < 1) {
            throw new IllegalArgumentException(
                    "--sample takes a share above 0% and up to 100%, with the sign, and --jobs at least 1.");
        }
        long seed = ThreadLocalRandom.current().nextLong();
        return Inspections.run(
                client,
                command,
                (names.isEmpty() ? all : names)
                        .stream()
                                .map(name -> new Request(name, share, seed, examples))
                                .toList(),
                jobs,
                progress);
    }

    /** {@code counts} takes the rows that only the first side has, those that only the second has, and those of the first. */
    static String describe(Finding finding, String counts) {
        RowCounts rows = finding.rows();
        var summary = new StringJoiner("; ", finding.name() + ": ", ".");
        if (rows.share() > 0) {
            summary.add(String.format(Locale.ROOT, counts, rows.onlyInFirst(), rows.onlyInSecond(), rows.compared())
                    + (rows.share() < 1 ? " in the sample" : "") + ", at point " + finding.point());
        }
        if (!finding.note().isEmpty()) {
            summary.add((finding.verdict() == Verdict.UNDECIDED ? "undecided: " : "") + finding.note());
        }
        return summary + RowTable.of(rows.columns(), rows.examples());
    }

    static long count(List<Finding> findings, Verdict verdict) {
        return findings.stream().filter(finding -> finding.verdict() == verdict).count();
    }
}
