package dev.shunt.cli.change;

import dev.shunt.admin.Expectation;
import dev.shunt.admin.MigrationApi;
import dev.shunt.admin.Problem;
import dev.shunt.admin.SourceApi.MergedDeclarations;
import dev.shunt.change.Budget;
import dev.shunt.change.Edits;
import dev.shunt.change.MigrationReport;
import dev.shunt.change.Phase;
import dev.shunt.change.PlanOptions;
import dev.shunt.cli.common.ClusterOptions;
import dev.shunt.cli.common.Exit;
import dev.shunt.cli.common.PlainOptions;
import dev.shunt.cli.input.GraphInput;
import dev.shunt.cli.input.SavedPlan;
import dev.shunt.cli.show.Palette;
import dev.shunt.cli.show.PlanText;
import dev.shunt.cli.track.BaseFile;
import dev.shunt.cli.track.Declared;
import dev.shunt.cli.track.GitCommit;
import dev.shunt.cli.track.Tracker;
import dev.shunt.client.AdminClient;
import dev.shunt.sql.text.GraphText;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Plans, asks, migrates and waits: what {@code apply}, {@code revert} and {@code rebuild} share. */
final class Applier implements PlainOptions {
    // Lets apply run unattended; the time saved was not measured. Off, so that a person sees the plan first. Turn it on
    // in scripts. No journal entry covers it; see docs/contract.md.
    @Option(
            names = {"-y", "--yes"},
            description = "Do not show the plan and ask first.")
    private boolean yes;

    @Mixin
    private PlanFlags flags = new PlanFlags();

    @Option(
            names = {"-m", "--message"},
            paramLabel = "TEXT",
            description = "Why, for the history.")
    private Optional<String> message = Optional.empty();

    @Option(
            names = "--commit",
            paramLabel = "HASH",
            description = "For the history. The default is the folder's, from git.")
    private Optional<String> commit = Optional.empty();

    @Mixin
    private AuthorFlag author = new AuthorFlag();

    // Gives a refusal in place of a wait; there is no gain to measure. Off, as a queued change goes live with no
    // further command. Turn it on where a late change is worse than none. journal/migrations-side-by-side.md has the
    // queue, and docs/teams.md this flag.
    @Option(names = "--no-wait", description = "Be refused, rather than queue behind another migration.")
    private boolean noWait;

    /** {@code track} gives the folder a base, if it has none. */
    int apply(
            GraphInput input,
            MergeFlags merge,
            boolean track,
            boolean audits,
            AdminClient client,
            ClusterOptions cluster)
            throws IOException {
        CompletableFuture<Optional<String>> head = GitCommit.of(input.folder());
        ShuntToml settings = ShuntToml.beside(input.folder());
        Optional<Audit> audit = audits ? Optional.of(new Audit(input, flags.holds(), author.name())) : Optional.empty();
        MergeFlags.Scope scope = merge.scopeOf(input, settings, client);
        if (track && scope.tracker().isEmpty() && merge.narrows()) {
            throw new IllegalArgumentException(
                    "--track makes the whole folder its base, so the first time it cannot go with --select or --base.");
        }
        if (track || scope.tracker().isPresent()) {
            BaseFile.checkWritableIn(input.folder());
        }
        MergedDeclarations merged = scope.declarations().merge(merge.overwrites(), author.name(), client);
        if (merged.problem().isPresent()) {
            return cluster.fail(merged.problem().get());
        }
        FolderDeclarations.wordOfKept(merged).ifPresent(cluster::say);
        var change = new PreparedChange(
                input,
                flags.request(input.sources(), scope.edits(), settings.budget(), audits || flags.holds())
                        .overwriting(merge.overwrites())
                        .declaring(merged.edits()),
                settings,
                false,
                Optional.empty(),
                head,
                () -> scope.tracker().or(() -> track ? Tracker.start(input, client) : Optional.empty()),
                () -> scope.edits()
                        .map(Edits::definitions)
                        .orElseGet(() -> new GraphText(List.of()).editsTo(new GraphText(input.sources()))),
                scope.declarations().ownEdits(merged),
                audit);
        return confirmAndRun(change, client, cluster);
    }

    /** It was reviewed when it was saved, so nothing is asked. */
    int apply(SavedPlan saved, AdminClient client, ClusterOptions cluster) {
        flags.refuseAny();
        Optional<BaseFile> baseFile = saved.baseFile().map(path -> new BaseFile(Path.of(path)));
        if (baseFile.isPresent()
                && client.graphId()
                        .filter(id -> baseFile.get().isFor(id, saved.request().sources()))
                        .isEmpty()) {
            return cluster.fail(new Problem(
                    Problem.Kind.REFUSED, "The plan was made for another cluster.\nNothing was changed. Plan again."));
        }
        Optional<Tracker> tracker = baseFile.filter(
                        file -> file.exists() && saved.request().edits().isPresent())
                .map(file -> new Tracker(file, client));
        tracker.ifPresent(base -> base.file().checkWritable());
        if (!saved.request().declarationEdits().isEmpty()) {
            tracker.ifPresent(Tracker::outdateFeeds);
        }
        return run(
                withoutFolder(saved.request(), false, Optional.empty(), tracker),
                Optional.of(saved.plan().expectation().orElseThrow()),
                client,
                cluster);
    }

    /** {@code oneVersion} if no migration was named. */
    int revert(MigrationApi.Undo undo, Edits edits, boolean oneVersion, AdminClient client, ClusterOptions cluster) {
        MigrationApi.PlanRequest request = flags.request(List.of(), Optional.of(edits), Budget.UNLIMITED);
        return confirmAndRun(
                withoutFolder(request, oneVersion, Optional.of(undo.message()), Optional.empty()), client, cluster);
    }

    int rebuild(List<String> views, AdminClient client, ClusterOptions cluster) {
        String why = "Rebuild " + String.join(", ", views);
        return confirmAndRun(
                withoutFolder(rebuilding(views), false, Optional.of(why), Optional.empty()), client, cluster);
    }

    MigrationApi.PlanRequest rebuilding(List<String> views) {
        PlanOptions options =
                flags.request(List.of(), Optional.empty(), Budget.UNLIMITED).options();
        return new MigrationApi.PlanRequest(List.of(), options.rebuilding(views)).with(Edits.tracked(List.of()));
    }

    private static PreparedChange withoutFolder(
            MigrationApi.PlanRequest request, boolean revert, Optional<String> message, Optional<Tracker> tracker) {
        return new PreparedChange(
                new GraphInput(Path.of(""), request.sources()),
                request,
                ShuntToml.ABSENT,
                revert,
                message,
                CompletableFuture.completedFuture(Optional.empty()),
                () -> tracker,
                () -> request.edits().orElseThrow().definitions(),
                // A base that took only these would say that the folder has no others.
                request.declarationEdits().stream()
                        .filter(_ -> tracker.filter(Tracker::knowsDeclarations).isPresent())
                        .map(Declared::of)
                        .toList(),
                Optional.empty());
    }

    private int confirmAndRun(PreparedChange change, AdminClient client, ClusterOptions cluster) {
        if (yes) {
            return run(change, Optional.empty(), client, cluster);
        }
        MigrationApi.Explanation shown = client.explain(change.request().by(author.name()));
        if (shown.plan().problem().isPresent()) {
            return cluster.fail(shown.plan().problem().get(), change.input());
        }
        if (!shown.plan().tables().isEmpty() && !confirmed(shown, cluster)) {
            return cluster.fail(
                    new Problem(Problem.Kind.REFUSED, "Not confirmed. Nothing was changed. In a script, pass --yes."));
        }
        return run(change, shown.expectation(), client, cluster);
    }

    private int run(PreparedChange change, Optional<Expectation> expected, AdminClient client, ClusterOptions cluster) {
        Optional<Problem> tooSoon = OlderCoordinator.objectionTo(change.request(), client);
        if (tooSoon.isPresent()) {
            return cluster.fail(tooSoon.get());
        }
        change.settings().checkSources(change.request(), client);
        String token = UUID.randomUUID().toString();
        Optional<Tracker> tracker = change.tracker().get();
        tracker.ifPresent(base -> base.sending(token, change.ownEdits().get(), change.ownDeclarations()));
        try (var watching = new Watching(cluster)) {
            MigrationApi.ApplyReply reply = client.apply(new MigrationApi.ApplyRequest(
                    change.request(),
                    token,
                    author.name(),
                    expected,
                    change.revert(),
                    Optional.empty(),
                    message.or(change::message),
                    commit.or(change.commit()::join),
                    noWait,
                    Optional.empty()));
            if (reply.migration().isEmpty()) {
                tracker.ifPresent(base -> base.nothingBegan(token));
            }
            if (reply.problem().isPresent()) {
                return cluster.fail(reply.problem().get(), change.input());
            }
            return reply.migration()
                    .map(begun ->
                            Aftermath.of(begun.id(), () -> finish(change, token, begun, watching, client, cluster)))
                    .orElseGet(() -> finishWithoutMigration(change, client, cluster));
        }
    }

    private static int finish(
            PreparedChange change,
            String token,
            MigrationReport begun,
            Watching watching,
            AdminClient client,
            ClusterOptions cluster) {
        Optional<Tracker> tracker = change.tracker().get();
        tracker.ifPresent(
                base -> base.began(begun.id(), token, change.ownEdits().get(), change.ownDeclarations()));
        tracker.ifPresent(base -> base.noteSourcesOf(change.input()));
        MigrationReport atRest = watching.follow(begun, client);
        Audit.Decision decision = change.audit()
                .map(audit -> audit.decide(atRest, change.request(), client, cluster))
                .orElseGet(() -> Audit.Decision.of(atRest));
        MigrationReport outcome = watching.report(decision.migration());
        tracker.ifPresent(base -> base.ended(outcome));
        if (outcome.phase() == Phase.DONE) {
            change.request().declarationEdits().forEach(edit -> cluster.say(edit.sentence()));
            SourceColumns.await(outcome, client, cluster);
        }
        return decision.exit();
    }

    private static int finishWithoutMigration(PreparedChange change, AdminClient client, ClusterOptions cluster) {
        Optional<Tracker> tracker = change.tracker().get();
        tracker.ifPresent(base -> base.foundLive(change.ownEdits().get(), change.ownDeclarations()));
        tracker.ifPresent(base -> base.noteSourcesOf(change.input()));
        cluster.result(Map.of("tables", List.of()), () -> "No changes.");
        return Exit.DONE;
    }

    private static boolean confirmed(MigrationApi.Explanation plan, ClusterOptions cluster) {
        cluster.commentary().print(PlanText.of(plan, Palette.ofTerminal()) + "\n\nApply this? Type yes: ");
        cluster.commentary().flush();
        String answer = IO.readln();
        if (answer == null) {
            cluster.say("");
        }
        return "yes".equals(Objects.requireNonNullElse(answer, "").strip());
    }

    @Override
    public boolean take(String option, Supplier<String> value) {
        switch (option) {
            case "--yes" -> yes = true;
            case "--message" -> message = Optional.of(value.get());
            case "--commit" -> commit = Optional.of(value.get());
            case "--no-wait" -> noWait = true;
            default -> {
                return flags.take(option, value);
            }
        }
        return true;
    }
}
