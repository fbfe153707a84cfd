package dev.shunt.coordinator.command;

import dev.shunt.admin.Backup;
import dev.shunt.admin.DeclarationEdit;
import dev.shunt.admin.ExpiryApi;
import dev.shunt.admin.Initiator;
import dev.shunt.admin.Json;
import dev.shunt.admin.MembershipApi;
import dev.shunt.admin.MigrationApi;
import dev.shunt.admin.Milestone;
import dev.shunt.admin.Procedure;
import dev.shunt.admin.Requests;
import dev.shunt.admin.SourceApi;
import dev.shunt.admin.SourceSpec;
import dev.shunt.admin.StatusApi;
import dev.shunt.admin.UserApi;
import dev.shunt.algebra.SourceFile;
import dev.shunt.change.Budget;
import dev.shunt.coordinator.migration.Explanations;
import dev.shunt.coordinator.migration.MigrationIntake;
import dev.shunt.coordinator.migration.Migrations;
import dev.shunt.coordinator.migration.Reversals;
import dev.shunt.coordinator.term.Faults;
import dev.shunt.coordinator.term.LeaderTerm;
import dev.shunt.loop.Futures;
import dev.shunt.protocol.ToCoordinator;
import dev.shunt.protocol.ToCoordinator.Answer;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Answers the command line. Each command but {@code vitals} first has the log confirm this coordinator, so no answer is stale. */
public final class Administration {
    private static final Logger LOG = LoggerFactory.getLogger(Administration.class);

    private final LeaderTerm term;
    private final Map<String, Function<String, CompletableFuture<?>>> handlers = new HashMap<>();

    public Administration(
            LeaderTerm term,
            MigrationIntake intake,
            Migrations migrations,
            Explanations explanations,
            Membership membership,
            Upgrades upgrades,
            Monitor monitor) {
        this.term = term;
        serveMigrations(intake, migrations, explanations, upgrades);
        serveSources();
        serveAtOnce(StatusApi.STATUS, _ -> monitor.status());
        serveAtOnce(StatusApi.VITALS, monitor::vitals);
        serve(StatusApi.SIZES, request -> explanations.sizes(request.relation()));
        serve(StatusApi.STORES, new CostReporter(term)::report);
        serve(MembershipApi.ADD_NODE, membership::add);
        serve(MembershipApi.DRAIN, request -> membership.drain(request.node()));
        serve(MembershipApi.UPGRADE, upgrades::run);
        var accounts = new Accounts(term);
        serveAtOnce(UserApi.USERS, _ -> accounts.list());
        serve(UserApi.CHANGE_USER, accounts::change);
        serve(UserApi.CHANGE_OWN_PASSWORD, accounts::changeOwnPassword);
    }

    public CompletableFuture<Answer> run(ToCoordinator.Command command, BooleanSupplier isLeased) {
        // A confirmation is a flush on every voter, which is too much to pay for being watched.
        CompletableFuture<Void> confirmed = command.name().equals(StatusApi.VITALS.name())
                ? CompletableFuture.completedFuture(null)
                : term.confirm();
        return confirmed
                .thenComposeAsync(
                        _ -> isLeased.getAsBoolean()
                                ? dispatch(command.name(), command.json())
                                        .thenApply(reply -> new Answer(Json.write(reply)))
                                : CompletableFuture.completedFuture(Answer.LAPSED),
                        term.loop())
                .exceptionallyCompose(
                        failure -> CompletableFuture.failedFuture(explain(command, Futures.cause(failure))));
    }

    /** A gateway takes any failure but a {@code SqlException} for our loss, and asks again. So only those that may pass stay as they are. */
    static Throwable explain(ToCoordinator.Command command, Throwable failure) {
        if (failure instanceof SqlException || Faults.mayPass(failure)) {
            return failure;
        }
        LOG.warn("shunt.{} failed", command.name(), failure);
        // A request whose parts do not go together fails where they are used.
        return failure instanceof NullPointerException || failure instanceof IllegalArgumentException
                ? new SqlException(
                        SqlState.INVALID_PARAMETER_VALUE,
                        "shunt.%s cannot use this request: %s".formatted(command.name(), failure))
                : new SqlException(
                        SqlState.INTERNAL_ERROR,
                        "shunt.%s failed: %s. The coordinator's log has more; please report it"
                                .formatted(command.name(), failure));
    }

    private CompletableFuture<?> dispatch(String name, String json) {
        if (term.hasEnded()) {
            throw LeaderTerm.notCoordinator();
        }
        if (!handlers.containsKey(name)) {
            throw new SqlException(SqlState.UNDEFINED_FUNCTION, "there is no procedure shunt." + name);
        }
        return handlers.get(name).apply(json);
    }

    private void serveMigrations(
            MigrationIntake intake, Migrations migrations, Explanations explanations, Upgrades upgrades) {
        serve(MigrationApi.PLAN, request -> explanations.plan(checked(request)));
        serve(MigrationApi.EXPLAIN, request -> explanations.explain(checked(request)));
        serve(MigrationApi.APPLY, request -> {
            var valid = checked(request);
            return upgrades.settled().thenCompose(_ -> intake.apply(valid));
        });
        serve(MigrationApi.WATCH, request -> migrations.watch(request.migration()));
        serve(MigrationApi.CANCEL, migrations::cancel);
        serve(MigrationApi.PROMOTE, migrations::promote);
        serve(MigrationApi.PROSPECT, _ -> explanations.prospect());
        serve(MigrationApi.LINEAGE, _ -> explanations.lineage());
        serveAtOnce(MigrationApi.HISTORY, _ -> new MigrationApi.History(migrations.history()));
        serve(
                MigrationApi.WITHDRAW,
                request -> intake.withdraw(request.author()).thenApply(MigrationApi.History::new));
        serve(
                MigrationApi.LATEST,
                _ -> intake.allAnswered()
                        .thenApply(_ ->
                                new MigrationApi.Watch(term.state().journal().lastMigration())));
        serveAtOnce(
                MigrationApi.JOURNAL,
                request -> new Milestone.Steps(term.ledger().chronicle().of(request.migration())));
        serveAtOnce(
                MigrationApi.EXPORT,
                _ -> new MigrationApi.Sources(
                        Optional.of(term.state().journal().live().sources())));
        serveAtOnce(MigrationApi.REVISION, _ -> migrations.fence().revision());
        serveAtOnce(
                MigrationApi.GRAPH_ID,
                _ -> new MigrationApi.GraphId(term.state().journal().graphId()));
        serveInBackground(MigrationApi.UNDO, this::undo);
        serveAtOnce(
                MigrationApi.PRIOR,
                _ -> new MigrationApi.Sources(term.state().journal().revertSources()));
    }

    /** Blocks while it asks the origins of the tables that would change, as an {@code apply} does. */
    private MigrationApi.Undo undo(MigrationApi.UndoRequest request) {
        Collection<SourceSpec> sources = term.sources().declared().values();
        MigrationApi.Undo undo = Reversals.of(term.state().journal(), request.migration(), sources);
        List<SourceFile> followed = undo.edits().stream()
                .filter(edit ->
                        sources.stream().anyMatch(source -> source.tables().containsKey(edit.name())))
                .flatMap(edit -> edit.fileAfter().stream())
                .toList();
        try {
            if (!followed.isEmpty()) {
                var _ = term.sources().check(new SourceApi.CheckSources(Optional.empty(), followed));
            }
            return undo;
        } catch (SqlException refusal) {
            if (refusal.state() != SqlState.INVALID_PARAMETER_VALUE) {
                throw refusal;
            }
            return MigrationApi.Undo.refused(
                    "Cannot revert that: %s. Nothing was changed.".formatted(refusal.getMessage()));
        }
    }

    private static MigrationApi.ApplyRequest checked(MigrationApi.ApplyRequest request) {
        Requests.require(!request.token().isEmpty(), "the token is empty");
        Requests.require(
                !Initiator.of(request.token()).isTheCluster(),
                "tokens that start with " + Initiator.SET_ASIDE.token("") + " are the cluster's own");
        var _ = checked(request.plan());
        return request;
    }

    private static MigrationApi.PlanRequest checked(MigrationApi.PlanRequest request) {
        Budget budget = request.options().budget().orElse(Budget.UNLIMITED);
        Requests.require(
                budget.cpuShare().map(share -> share > 0 && share <= 1).orElse(true),
                "cpu_share must be above 0 and at most 1");
        Requests.require(
                request.options().rebuilt().isEmpty()
                        || (request.sources().isEmpty()
                                && request.edits()
                                        .filter(edits -> edits.definitions().isEmpty())
                                        .isPresent()),
                "a request to build views again takes no sources, and an empty list of edits");
        Requests.require(
                request.options().retainMillis() >= 0
                        && Stream.of(budget.windowMillis(), budget.diskBytes(), budget.memoryBytes())
                                .allMatch(limit -> limit.orElse(0L) >= 0),
                "a duration or a size is negative");
        Requests.require(
                request.declarationEdits().stream()
                                .map(DeclarationEdit::label)
                                .distinct()
                                .count()
                        == request.declarationEdits().size(),
                "a source or a sink is declared twice");
        return request;
    }

    private void serveSources() {
        var declarations = new DeclarationCommands(term);
        serveInBackground(SourceApi.MERGE_DECLARATIONS, declarations::merge);
        serveInBackground(SourceApi.CHECK_DECLARATIONS, declarations::check);
        serveInBackground(SourceApi.RESET_SINK, request -> declarations.resetSink(request.name()));
        serveInBackground(SourceApi.PLAN_SOURCES, request -> declarations.declareAtLevelFour(request, true));
        serveInBackground(
                SourceApi.DECLARE_SOURCES, request -> declarations.declareAtLevelFour(request, request.dryRun()));
        serveInBackground(SourceApi.CHECK_SOURCES, request -> term.sources().check(request));
        serveInBackground(
                SourceApi.CHECK_FOLLOWED_TABLES,
                request -> term.sources().check(new SourceApi.CheckSources(Optional.empty(), request.definitions())));
        serveInBackground(SourceApi.RESET_SOURCE, request -> term.sources().reset(request.name()));
        serveInBackground(ExpiryApi.CONFIRM, _ -> term.sources().confirmExpiry());
        serveInBackground(Backup.KEEP_SLOTS, request -> term.sources().keepSlots(request));
        serveInBackground(Backup.RESTORE_SOURCES, request -> term.sources().restore(request));
    }

    private <Q, R> void serve(Procedure<Q, R> procedure, Function<Q, CompletableFuture<R>> handler) {
        handlers.put(procedure.name(), json -> handler.apply(Requests.read(json, procedure.request())));
    }

    private <Q, R> void serveAtOnce(Procedure<Q, R> procedure, Function<Q, R> handler) {
        serve(procedure, request -> CompletableFuture.completedFuture(handler.apply(request)));
    }

    /** For a handler that blocks, and so may not run on the event loop. */
    private <Q, R> void serveInBackground(Procedure<Q, R> procedure, Function<Q, R> handler) {
        serve(procedure, request -> term.inBackground(() -> handler.apply(request)));
    }
}
