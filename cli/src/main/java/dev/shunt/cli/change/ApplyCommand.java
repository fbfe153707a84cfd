package dev.shunt.cli.change;

import dev.shunt.admin.Problem;
import dev.shunt.cli.common.ClusterOptions;
import dev.shunt.cli.common.PlainOptions;
import dev.shunt.cli.input.GraphInput;
import dev.shunt.cli.input.SavedPlan;
import dev.shunt.client.AdminClient;
import dev.shunt.value.SqlException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "apply",
        description = {
            "Make definitions the live graph, and wait until they are fresh.",
            "If it overlaps a running migration, it queues.",
            "Ctrl-C does not stop the migration: wait, or the same apply, attaches to it again, and cancel rolls it back."
        },
        footerHeading = "%nExamples:%n",
        footer = {
            "  shunt apply graph",
            "  shunt apply graph --yes --window 5m",
            "  shunt apply graph --track -m 'Count refunds'",
            "  shunt apply graph --audit",
            "  shunt apply graph --select lane_daily+",
            "  shunt apply change.plan"
        })
public final class ApplyCommand implements Callable<Integer>, PlainOptions {
    static final String GRAPH =
            "A folder of .sql files, one such file, a dbt project or its manifest.json, or a saved plan.";

    @Parameters(paramLabel = "GRAPH", description = GRAPH)
    private Path graph;

    // Keeps later applies from undoing other people's changes; there is no gain to measure. Off, as it writes to your
    // folder, which then no longer stands for the whole graph. Turn it on once, when several people edit one graph. See
    // journal/merging-edits.md.
    @Option(
            names = "--track",
            description = "Remember this text in the folder, so that from now on only your own edits are applied.")
    private boolean track;

    // Keeps wrong rows from going live. Off, as the tests' queries add to the time to live, and a command that is cut
    // short
    // leaves a hold. Turn it on for a graph that has data tests. See journal/testing-a-graph.md.
    @Option(
            names = "--audit",
            description = "Run the graph's data tests on the built version, and swap only if none fails.")
    private boolean audit;

    @Mixin
    private MergeFlags merge = new MergeFlags();

    @Mixin
    private Applier applier = new Applier();

    @Mixin
    private ClusterOptions cluster = new ClusterOptions();

    @Override
    public Integer call() throws IOException {
        try (AdminClient client = cluster.connect().dialAhead()) {
            Optional<SavedPlan> saved = SavedPlan.at(graph);
            if (saved.isPresent()) {
                if (audit) {
                    throw new IllegalArgumentException("A saved plan holds no tests. Give --audit the graph itself.");
                } else if (track || merge.isAnyGiven()) {
                    throw PlanFlags.savedPlanHasItsOwn();
                }
                return applier.apply(saved.get(), client, cluster);
            }
            GraphInput desired = merge.read(graph, client);
            try {
                return applier.apply(desired, merge, track, audit, client, cluster);
            } catch (SqlException invalid) {
                return cluster.fail(new Problem(Problem.Kind.BAD_INPUT, invalid.getMessage()), desired);
            }
        }
    }

    @Override
    public boolean take(String option, Supplier<String> value) {
        switch (option) {
            case "--track" -> track = true;
            case PARAMETER -> graph = Path.of(value.get());
            default -> {
                return applier.take(option, value) || cluster.take(option, value);
            }
        }
        return true;
    }
}
