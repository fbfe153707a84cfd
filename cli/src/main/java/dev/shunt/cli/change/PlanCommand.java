package dev.shunt.cli.change;

import dev.shunt.admin.MigrationApi.Explanation;
import dev.shunt.admin.MigrationApi.PlanRequest;
import dev.shunt.admin.Problem;
import dev.shunt.admin.SourceApi.MergedDeclarations;
import dev.shunt.cli.common.ClusterOptions;
import dev.shunt.cli.common.Exit;
import dev.shunt.cli.input.GraphInput;
import dev.shunt.cli.input.SavedPlan;
import dev.shunt.cli.show.ErrorText;
import dev.shunt.cli.show.Palette;
import dev.shunt.cli.show.PlanMarkdown;
import dev.shunt.cli.show.PlanText;
import dev.shunt.client.AdminClient;
import dev.shunt.value.SqlException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "plan",
        description = "Show what a change would do, and what it would cost. Changes nothing.",
        footerHeading = "%nExamples:%n",
        footer = {
            "  shunt plan graph",
            "  shunt plan graph --out change.plan && shunt apply change.plan",
            "  shunt plan graph --from ../main/graph --format markdown",
            "  dbt compile && shunt plan target/manifest.json"
        })
public final class PlanCommand implements Callable<Integer> {
    private enum Format {
        TEXT,
        MARKDOWN
    }

    @Parameters(paramLabel = "GRAPH", description = ApplyCommand.GRAPH)
    private Path graph;

    @Option(names = "--out", paramLabel = "FILE", description = "Save the plan, for apply FILE to run exactly that.")
    private Optional<Path> out = Optional.empty();

    @Option(
            names = "--from",
            paramLabel = "OLD_GRAPH",
            description = "Compare with these definitions, and not with a cluster. Gives classes, but no costs.")
    private Optional<Path> from = Optional.empty();

    @Option(names = "--format", paramLabel = "FORMAT", description = "text, or markdown for a pull request.")
    private Format format = Format.TEXT;

    @Option(names = "--detailed-exitcode", description = "Exit with 2 if there are changes.")
    private boolean detailedExitCode;

    @Mixin
    private MergeFlags merge;

    @Mixin
    private PlanFlags flags;

    @Mixin
    private AuthorFlag author;

    @Mixin
    private ClusterOptions cluster;

    @Override
    public Integer call() throws IOException {
        try {
            return plan();
        } catch (IOException | RuntimeException failure) {
            if (format == Format.MARKDOWN) {
                cluster.say(
                        PlanMarkdown.ofProblem(Objects.requireNonNullElse(failure.getMessage(), failure.toString())));
            }
            throw failure;
        }
    }

    private int plan() throws IOException {
        Optional<SavedPlan> saved = SavedPlan.at(graph);
        if (out.isPresent() && (from.isPresent() || saved.isPresent())) {
            throw new IllegalArgumentException("--out saves only a plan that a cluster has just made.");
        }
        if (merge.isAnyGiven() && (from.isPresent() || saved.isPresent())) {
            throw new IllegalArgumentException(
                    "--select, --exclude, --base and --overwrite need a cluster to plan on.");
        }
        if (saved.isPresent()) {
            flags.refuseAny();
            return show(saved.get().plan());
        }
        return from.isPresent() ? planFrom(from.get()) : planOnCluster();
    }

    private int planOnCluster() throws IOException {
        try (AdminClient client = cluster.connect()) {
            GraphInput desired = merge.read(graph, client);
            ShuntToml settings = ShuntToml.beside(desired.folder());
            MergeFlags.Scope scope;
            try {
                scope = merge.scopeOf(desired, settings, client);
            } catch (SqlException invalid) {
                return fail(new Problem(Problem.Kind.BAD_INPUT, invalid.getMessage()), desired);
            }
            MergedDeclarations merged = scope.declarations().merge(merge.overwrites(), author.name(), client);
            if (merged.problem().isPresent()) {
                return fail(merged.problem().get(), desired);
            }
            PlanRequest request = flags.request(desired.sources(), scope.edits(), settings.budget())
                    .overwriting(merge.overwrites())
                    .declaring(merged.edits())
                    .by(author.name());
            Explanation plan = client.explain(request);
            if (plan.plan().problem().isPresent()) {
                return fail(plan.plan().problem().get(), desired);
            }
            settings.checkSourcesIfAllowed(request, client);
            if (out.isPresent()) {
                SavedPlan.write(
                        out.get(),
                        plan,
                        request,
                        scope.tracker().map(tracker -> tracker.file().path()));
            }
            int exit = show(plan);
            merged.edits().forEach(edit -> cluster.say(edit.sentence()));
            FolderDeclarations.wordOfKept(merged).ifPresent(cluster::say);
            out.ifPresent(file -> System.err.println("\nSaved. To run exactly this: shunt apply " + file));
            return exit;
        }
    }

    private int planFrom(Path oldGraph) throws IOException {
        GraphInput old = GraphInput.readEarlier(oldGraph, List::of);
        GraphInput desired = GraphInput.read(graph, old::sources, GraphInput.Bases.NONE);
        EditedPart part = EditedPart.of(old.sources(), desired.sources());
        CompletableFuture<Optional<Problem>> elsewhere = CompletableFuture.supplyAsync(
                () -> part.leftOut() == 0 ? Optional.empty() : OfflinePlanner.mistakeIn(desired.sources()));
        var offline = new OfflinePlanner(part.leftOut());
        Optional<Problem> problem = offline.assumeLive(part.old());
        if (problem.isPresent()) {
            return fail(problem.get(), old);
        }
        Explanation plan = offline.explain(flags.request(
                part.desired(),
                Optional.empty(),
                ShuntToml.beside(desired.folder()).budget()));
        return elsewhere
                .join()
                .or(plan.plan()::problem)
                .map(refusal -> fail(refusal, desired))
                .orElseGet(() -> show(plan));
    }

    private int show(Explanation plan) {
        cluster.result(plan, () -> switch (format) {
            case TEXT -> PlanText.of(plan, Palette.ofTerminal());
            case MARKDOWN -> PlanMarkdown.of(plan);
        });
        return detailedExitCode && !plan.plan().tables().isEmpty() ? Exit.CHANGES_PLANNED : Exit.DONE;
    }

    private int fail(Problem problem, GraphInput input) {
        if (format == Format.MARKDOWN) {
            cluster.say(PlanMarkdown.ofProblem(
                    ErrorText.of(problem.message(), input.folder(), input.sources(), Palette.PLAIN)));
        }
        return cluster.fail(problem, input);
    }
}
