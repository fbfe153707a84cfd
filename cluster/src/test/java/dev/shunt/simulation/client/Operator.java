package dev.shunt.simulation.client;

import static java.time.Duration.ofMillis;

import dev.shunt.admin.MembershipApi;
import dev.shunt.admin.MigrationApi;
import dev.shunt.admin.MigrationApi.ApplyReply;
import dev.shunt.admin.MigrationApi.ApplyRequest;
import dev.shunt.admin.MigrationApi.History;
import dev.shunt.admin.MigrationApi.PlanRequest;
import dev.shunt.admin.MigrationApi.Watch;
import dev.shunt.admin.Procedure;
import dev.shunt.admin.StatusApi;
import dev.shunt.admin.StatusApi.Status;
import dev.shunt.algebra.SourceFile;
import dev.shunt.change.Edits;
import dev.shunt.change.MigrationReport;
import dev.shunt.change.PlanOptions;
import dev.shunt.database.Database.Outcome;
import dev.shunt.loop.EventLoop;
import dev.shunt.loop.Futures;
import dev.shunt.simulation.audit.MigrationAudit;
import dev.shunt.simulation.model.Definition;
import dev.shunt.simulation.model.Feature;
import dev.shunt.simulation.model.Put;
import dev.shunt.simulation.world.NodeProcess;
import dev.shunt.simulation.world.World;
import dev.shunt.sql.text.GraphText;
import dev.shunt.topology.NodeId;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/** Runs commands from outside the cluster. When the node that it asked dies, it asks another. */
public final class Operator {
    private static final Duration RETRY_DELAY = ofMillis(200);

    /** A node's client, and the process that it shares its fate with. */
    public record Door(NodeProcess process, Client client) {}

    private final World world;
    private final MigrationAudit audit;
    private final Supplier<Door> anyDoor;
    private boolean allowRebuild;

    public Operator(World world, MigrationAudit audit, Supplier<Door> anyDoor) {
        this.world = world;
        this.audit = audit;
        this.anyDoor = anyDoor;
    }

    /** From now on, views may go stale in changes that bring no options of their own. */
    public void allowRebuilds() {
        allowRebuild = true;
    }

    /** Creates the graph and loads its rows. */
    public CompletableFuture<Outcome> setUp(Definition definition, Rows rows) {
        return migrate(definition)
                .thenCompose(
                        _ -> write(basis -> rows.firstLoad(basis.publication().version())));
    }

    /** Gives the last report, or nothing if the request was refused or there was nothing to do. */
    public CompletableFuture<Optional<MigrationReport>> migrate(Definition definition) {
        return begin(definition)
                .thenCompose(begun -> begun.isEmpty()
                        ? CompletableFuture.completedFuture(begun)
                        : follow(begun.get()).thenApply(Optional::of));
    }

    public CompletableFuture<Optional<MigrationReport>> begin(Definition definition) {
        return begin(definition, new PlanOptions(false, allowRebuild, true, Optional.empty()));
    }

    public CompletableFuture<Optional<MigrationReport>> begin(Definition definition, PlanOptions options) {
        var plan = new PlanRequest(definition.sources(), options).overwriting(true);
        return apply(ApplyRequest.of(plan, audit.requesting(definition), "operator"))
                .thenApply(reply -> {
                    reply.problem().ifPresent(problem -> {
                        world.count("apply: told that another is running");
                        world.check(
                                problem.message().contains("is running"), "%s was refused: %s", definition, problem);
                    });
                    return reply.migration();
                });
    }

    /** Turns one feature on from a folder whose base is the plain graph, so that all else stays as it is live. */
    public CompletableFuture<MigrationReport> edit(Feature feature) {
        return edit(feature, new PlanOptions(false, false, true, Optional.empty()));
    }

    public CompletableFuture<MigrationReport> edit(Feature feature, PlanOptions options) {
        Definition folder = Definition.PLAIN.toggle(feature);
        var plan = new PlanRequest(folder.sources(), options)
                .with(Edits.tracked(
                        new GraphText(Definition.PLAIN.sources()).editsTo(new GraphText(folder.sources()))));
        return apply(ApplyRequest.of(plan, audit.requestingOnly(feature), "colleague"))
                .thenApply(reply -> reply.migration().orElseThrow(() -> new AssertionError(reply)));
    }

    /** Adds a view in the same way. The model does not know it, so nobody may read it. */
    public CompletableFuture<MigrationReport> editInAView(String name, String query, PlanOptions options) {
        return offerInAView(name, query, options, "colleague")
                .thenApply(reply -> reply.migration().orElseThrow(() -> new AssertionError(reply)));
    }

    /** The same, but it may be refused, or have nothing to do. */
    public CompletableFuture<ApplyReply> offerInAView(String name, String query, PlanOptions options, String author) {
        var sources = new ArrayList<>(Definition.PLAIN.sources());
        sources.add(new SourceFile(name + ".sql", "CREATE MATERIALIZED VIEW %s AS %s;".formatted(name, query)));
        var plan = new PlanRequest(sources, options)
                .with(Edits.tracked(new GraphText(Definition.PLAIN.sources()).editsTo(new GraphText(sources))));
        return apply(ApplyRequest.of(plan, audit.requestingNothing(), author));
    }

    /** Edits files that lie beside the plain graph's. The model does not know their views, so nobody may read them. */
    public CompletableFuture<ApplyReply> offerEdit(
            List<SourceFile> base, List<SourceFile> edited, PlanOptions options) {
        var sources = new ArrayList<>(Definition.PLAIN.sources());
        sources.addAll(edited);
        var plan = new PlanRequest(sources, options).with(Edits.tracked(GraphText.editsBetween(base, edited)));
        return apply(ApplyRequest.of(plan, audit.requestingNothing(), "colleague"));
    }

    /** Applies the plain graph as a whole folder. It may be refused, and is not followed. */
    public CompletableFuture<ApplyReply> offerPlain(String author) {
        return run(MigrationApi.REVISION, Procedure.NOTHING).thenCompose(now -> offerPlain(author, now.liveVersion()));
    }

    public CompletableFuture<ApplyReply> offerPlain(String author, Optional<Long> sentAtVersion) {
        var plan = new PlanRequest(Definition.PLAIN.sources(), new PlanOptions(false, false, true, Optional.empty()))
                .overwriting(true);
        var request = ApplyRequest.of(plan, audit.requesting(Definition.PLAIN), author);
        return apply(request.firstSentAt(sentAtVersion));
    }

    /** Edits nothing, and so at most builds views again that are set aside. */
    public CompletableFuture<ApplyReply> applyUnchanged() {
        return applyUnchanged(new PlanOptions(false, false, false, Optional.empty()));
    }

    public CompletableFuture<ApplyReply> applyUnchanged(PlanOptions options) {
        var plan = new PlanRequest(Definition.PLAIN.sources(), options).with(Edits.tracked(List.of()));
        return apply(ApplyRequest.of(plan, audit.requestingNothing(), "colleague"));
    }

    /** Adds a view to the plain graph. The model does not know it, so nobody may read it. */
    public CompletableFuture<MigrationReport> addView(String name, String query) {
        return offerView(name, query, new PlanOptions(false, false, false, Optional.empty()))
                .thenCompose(reply -> follow(reply.migration().orElseThrow(() -> new AssertionError(reply))));
    }

    /** The same, but it may be refused, and is not followed. */
    public CompletableFuture<ApplyReply> offerView(String name, String query, PlanOptions options) {
        var sources = new ArrayList<>(Definition.PLAIN.sources());
        sources.add(new SourceFile(name + ".sql", "CREATE MATERIALIZED VIEW %s AS %s;".formatted(name, query)));
        return apply(ApplyRequest.of(
                new PlanRequest(sources, options).overwriting(true), audit.requesting(Definition.PLAIN), "operator"));
    }

    public CompletableFuture<MigrationReport> follow(MigrationReport report) {
        audit.reported(report);
        return report.phase().isAtRest()
                ? CompletableFuture.completedFuture(report)
                : run(MigrationApi.WATCH, new Watch(report.id())).thenCompose(this::follow);
    }

    public CompletableFuture<MigrationReport> cancel(long migration) {
        audit.cancelling(migration);
        return run(MigrationApi.CANCEL, new MigrationApi.Cancel(migration, Optional.empty()))
                .thenCompose(this::follow)
                .thenCompose(report ->
                        report.phase().hasEnded() ? CompletableFuture.completedFuture(report) : cancel(migration));
    }

    /** {@code migration} is the number that a request which is being planned will get. */
    public CompletableFuture<History> withdraw(String author, long migration) {
        audit.cancelling(migration);
        return run(MigrationApi.WITHDRAW, new MigrationApi.Withdraw(author));
    }

    /** Returns once the migration has ended. */
    public CompletableFuture<MigrationReport> promote(long migration) {
        return askToPromote(migration).thenCompose(reply -> {
            if (reply.problem()
                    .filter(problem -> audit.isAboutAMisfit(problem.message()))
                    .isPresent()) {
                return cancel(migration);
            }
            world.check(reply.problem().isEmpty(), "a promotion was refused: %s", reply);
            MigrationReport report = reply.migration().orElseThrow();
            return report.phase().hasEnded() ? follow(report) : promote(migration);
        });
    }

    public CompletableFuture<ApplyReply> askToPromote(long migration) {
        audit.promoting(migration);
        return run(MigrationApi.PROMOTE, new MigrationApi.Promote(migration, Optional.empty()));
    }

    public CompletableFuture<MembershipApi.AddReply> addNode(String endpoint, String host) {
        return run(MembershipApi.ADD_NODE, new MembershipApi.NewNode(endpoint, Optional.of(host)));
    }

    /** Starts the drain, and does not wait for its end. */
    public CompletableFuture<MembershipApi.DrainReply> drain(NodeId node) {
        return run(MembershipApi.DRAIN, new MembershipApi.Drain(node.number()));
    }

    public CompletableFuture<Status> status() {
        return run(StatusApi.STATUS, Procedure.NOTHING);
    }

    public CompletableFuture<History> history() {
        return run(MigrationApi.HISTORY, Procedure.NOTHING);
    }

    public CompletableFuture<Outcome> writeSome(Rows rows) {
        return write(rows::transaction);
    }

    /** Tries until it has committed, perhaps more than once. */
    public CompletableFuture<Outcome> write(Function<Client.Reading, List<Put>> puts) {
        return persist(client -> client.read(false, Duration.ZERO, _ -> false)
                        .thenCompose(basis -> client.write(basis, puts.apply(basis))))
                .thenCompose(outcome -> outcome instanceof Outcome.Committed
                        ? CompletableFuture.completedFuture(outcome)
                        : write(puts));
    }

    private CompletableFuture<ApplyReply> apply(ApplyRequest request) {
        return run(MigrationApi.APPLY, request)
                .thenCompose(reply -> reply.mustFollow()
                        .map(last -> apply(request.following(last)))
                        .orElseGet(() -> CompletableFuture.completedFuture(reply)));
    }

    private <Q, R> CompletableFuture<R> run(Procedure<Q, R> procedure, Q request) {
        return persist(client -> client.gateway().administer(procedure, request));
    }

    private <R> CompletableFuture<R> persist(Function<Client, CompletableFuture<R>> operation) {
        var result = new CompletableFuture<R>();
        Door door = anyDoor.get();
        Runnable again = () -> world.after(RETRY_DELAY, () -> {
            if (!result.isDone()) {
                Futures.forward(persist(operation), result);
            }
        });
        var _ = door.process.death().thenRun(again);
        EventLoop loop = door.client.gateway().loop();
        loop.execute(() -> loop.await(operation.apply(door.client), result::complete, failure -> {
            if (!(failure instanceof SqlException lost && lost.state() == SqlState.SERIALIZATION_FAILURE)) {
                throw new AssertionError("a command failed", failure);
            }
            again.run();
        }));
        return result;
    }
}
