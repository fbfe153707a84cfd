package dev.shunt.coordinator.command;

import dev.shunt.admin.Backup;
import dev.shunt.admin.Json;
import dev.shunt.admin.Milestone;
import dev.shunt.admin.Protocol;
import dev.shunt.admin.Vitals;
import dev.shunt.coordinator.migration.Explanations;
import dev.shunt.coordinator.migration.Migrations;
import dev.shunt.coordinator.term.LeaderTerm;
import dev.shunt.loop.Futures;
import dev.shunt.protocol.ToCoordinator;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Answers the command line. Each command but {@code vitals} first has the log confirm this coordinator, so no answer is stale. */
public final class Administration {
    private final LeaderTerm term;
    private final Migrations migrations;
    private final Explanations explanations;
    private final Membership membership;
    private final Monitor monitor;
    private final Accounts accounts;

    public Administration(
            LeaderTerm term, Migrations migrations, Explanations explanations, Membership membership, Monitor monitor) {
        this.term = term;
        this.migrations = migrations;
        this.explanations = explanations;
        this.membership = membership;
        this.monitor = monitor;
        this.accounts = new Accounts(term);
    }

    public CompletableFuture<String> run(ToCoordinator.Command command) {
        // A confirmation is a flush on every voter, which is too much to pay for being watched.
        CompletableFuture<Void> confirmed =
                command.name().equals(Protocol.VITALS) ? CompletableFuture.completedFuture(null) : term.confirm();
        return confirmed
                .thenComposeAsync(_ -> dispatch(command.name(), command.json()).thenApply(Json::write), term.loop())
                .exceptionallyCompose(
                        failure -> CompletableFuture.failedFuture(explain(command, Futures.cause(failure))));
    }

    /** A request with a part missing fails wherever that is first used. A gateway would take that for our loss, and ask again. */
    private static Throwable explain(ToCoordinator.Command command, Throwable failure) {
        return failure instanceof NullPointerException || failure instanceof IllegalArgumentException
                ? new SqlException(
                        SqlState.INVALID_PARAMETER_VALUE,
                        "shunt.%s cannot use this request: %s".formatted(command.name(), failure))
                : failure;
    }

    private CompletableFuture<?> dispatch(String name, String json) {
        if (term.hasEnded()) {
            throw LeaderTerm.notCoordinator();
        }
        return switch (name) {
            case Protocol.PLAN -> migrations.plan(Json.read(json, Protocol.PlanRequest.class));
            case Protocol.EXPLAIN -> explanations.explain(Json.read(json, Protocol.PlanRequest.class));
            case Protocol.SIZES -> explanations.sizes();
            case Protocol.LINEAGE -> explanations.lineage();
            case Protocol.EXPORT ->
                CompletableFuture.completedFuture(new Protocol.Sources(
                        Optional.of(term.state().journal().live().sources())));
            case Protocol.APPLY -> migrations.apply(Json.read(json, Protocol.ApplyRequest.class));
            case Protocol.LATEST ->
                CompletableFuture.completedFuture(
                        new Protocol.Watch(term.state().journal().lastMigration()));
            case Protocol.WATCH ->
                migrations.watch(Json.read(json, Protocol.Watch.class).migration());
            case Protocol.CANCEL -> migrations.cancel(Json.read(json, Protocol.Cancel.class));
            case Protocol.PROMOTE ->
                migrations.promote(Json.read(json, Protocol.Watch.class).migration());
            case Protocol.USERS -> CompletableFuture.completedFuture(accounts.list());
            case Protocol.CHANGE_USER -> accounts.change(Json.read(json, Protocol.ChangeUser.class));
            case Protocol.CHANGE_OWN_PASSWORD ->
                accounts.changeOwnPassword(Json.read(json, Protocol.OwnPassword.class));
            case Protocol.ADD_NODE -> membership.add(Json.read(json, Protocol.NewNode.class));
            case Protocol.DRAIN ->
                membership.drain(Json.read(json, Protocol.Drain.class).node());
            case Protocol.PLAN_SOURCES ->
                term.inBackground(() -> term.sources()
                        .declare(new Protocol.DeclareSources(
                                Json.read(json, Protocol.DeclareSources.class).sources(), true)));
            case Protocol.DECLARE_SOURCES ->
                term.inBackground(() -> term.sources().declare(Json.read(json, Protocol.DeclareSources.class)));
            case Protocol.RESET_SOURCE ->
                term.inBackground(() -> term.sources()
                        .reset(Json.read(json, Protocol.ResetSource.class).name()));
            case Protocol.STATUS -> CompletableFuture.completedFuture(monitor.status());
            case Protocol.VITALS ->
                CompletableFuture.completedFuture(monitor.vitals(Json.read(json, Vitals.Request.class)));
            case Protocol.JOURNAL ->
                CompletableFuture.completedFuture(new Milestone.Steps(term.ledger()
                        .chronicle()
                        .of(Json.read(json, Protocol.Watch.class).migration())));
            case Protocol.PROSPECT -> explanations.prospect();
            case Protocol.KEEP_SLOTS ->
                term.inBackground(() -> term.sources().keepSlots(Json.read(json, Backup.KeepSlots.class)));
            case Protocol.RESTORE_SOURCES ->
                term.inBackground(() -> term.sources().restore(Json.read(json, Backup.RestoreSources.class)));
            case Protocol.HISTORY -> CompletableFuture.completedFuture(new Protocol.History(migrations.history()));
            case Protocol.PRIOR ->
                CompletableFuture.completedFuture(
                        new Protocol.Sources(term.state().journal().revertSources()));
            default -> throw new SqlException(SqlState.UNDEFINED_FUNCTION, "there is no procedure shunt." + name);
        };
    }
}
