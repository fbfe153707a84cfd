package dev.shunt.gateway;

import static java.time.Duration.ofMillis;

import dev.shunt.admin.Json;
import dev.shunt.admin.Procedure;
import dev.shunt.codec.Codec;
import dev.shunt.database.ChangePosition;
import dev.shunt.database.Changelog;
import dev.shunt.database.Database.Outcome;
import dev.shunt.database.Freeze;
import dev.shunt.database.SetAside;
import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.Dataflow;
import dev.shunt.dataflow.Flow;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.engine.changelog.MergedChanges;
import dev.shunt.engine.changelog.ShardChangelog;
import dev.shunt.load.LoadFiles;
import dev.shunt.load.LoadUploader;
import dev.shunt.load.Upload;
import dev.shunt.loop.EventLoop;
import dev.shunt.loop.Futures;
import dev.shunt.protocol.ChangeBlock;
import dev.shunt.protocol.EncodedFlow;
import dev.shunt.protocol.EpochId;
import dev.shunt.protocol.KeyBounds;
import dev.shunt.protocol.Publication;
import dev.shunt.protocol.Retention;
import dev.shunt.protocol.ToCoordinator;
import dev.shunt.protocol.ToCoordinator.FindFrontier;
import dev.shunt.protocol.ToCoordinator.Frontier;
import dev.shunt.protocol.ToWorker;
import dev.shunt.protocol.VersionLayout;
import dev.shunt.protocol.WritePart;
import dev.shunt.protocol.WriteResult;
import dev.shunt.query.operator.Cursors;
import dev.shunt.topology.NodeId;
import dev.shunt.topology.ShardId;
import dev.shunt.transport.Endpoint;
import dev.shunt.transport.Transport;
import dev.shunt.value.ByteReader;
import dev.shunt.value.RowCodec;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import dev.shunt.worker.Worker;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Speaks as {@link Gateway} does and shares its pins, but blocks no thread and never gives up, for the simulation. */
public final class EventDrivenGateway implements Worker.Readers {
    private static final Duration RETRY_DELAY = ofMillis(150);

    /** A pinned point, which its reader must release. */
    public record Pinned(Frontier frontier, Catalog catalog, Map<StoreId, Store> stores, boolean partial) {
        /** Present if the relation stands at an earlier point. */
        public Optional<Freeze> freezeOf(String relation) {
            return setAside(relation)
                    .map(SetAside::freeze)
                    .orElseGet(frontier.publication()::freeze)
                    .filter(freeze -> freeze.views().contains(relation));
        }

        /** Whether a client would get an error for it. */
        public boolean isUnreadable(String relation) {
            return (setAside(relation).isPresent() && freezeOf(relation).isEmpty())
                    || frontier.outdatedViews()
                            .filter(views -> views.contains(relation))
                            .isPresent();
        }

        private Optional<SetAside> setAside(String relation) {
            return SetAside.firstFor(relation, catalog, frontier.publication().setAside());
        }

        /** One of the two epochs that a read during a large load has. */
        public Pinned at(Publication epoch) {
            return new Pinned(new Frontier(epoch, frontier.leaders()), catalog, stores, true);
        }
    }

    private final long incarnation;
    private final EventLoop loop;
    private final Transport transport;
    private final CoordinatorLink coordinator;
    private final IntSupplier featureLevel;
    private final Pins pins = new Pins();
    private final Map<LayoutCache.Name, VersionLayout> layouts = new HashMap<>();
    private final SortedSet<Long> open = new TreeSet<>();
    private final SortedSet<Long> openLoads = new TreeSet<>();
    private final LoadUploader uploader;
    private VersionLayout lastLayout = VersionLayout.NONE;
    private long lastSequence;

    public EventDrivenGateway(
            long incarnation, EventLoop loop, Transport transport, LoadFiles loadFiles, IntSupplier featureLevel) {
        this.featureLevel = featureLevel;
        this.incarnation = incarnation;
        this.loop = loop;
        this.transport = transport;
        coordinator = new CoordinatorLink(transport);
        uploader = new LoadUploader(loop, loadFiles, request -> coordinator.call(ToCoordinator.ROUTES, request));
    }

    @Override
    public void learn(NodeId node, ToWorker.Probe probe) {
        pins.observe(probe);
        coordinator.learn(node);
    }

    @Override
    public Retention retention() {
        return pins.retention();
    }

    @Override
    public int featureLevel() {
        return featureLevel.getAsInt();
    }

    @Override
    public List<Long> openLoads() {
        return List.copyOf(openLoads);
    }

    /** The load is open until {@code work} ends. */
    public <R> CompletableFuture<R> withLoad(long sliceBytes, Function<Upload, CompletableFuture<R>> work) {
        return Upload.open(uploader, sliceBytes).thenCompose(upload -> {
            openLoads.add(upload.number());
            return work.apply(upload).whenComplete((_, _) -> openLoads.remove(upload.number()));
        });
    }

    public EventLoop loop() {
        return loop;
    }

    public WritePart.Id begin() {
        open.add(++lastSequence);
        return new WritePart.Id(incarnation, lastSequence);
    }

    public CompletableFuture<Outcome> commit(
            WritePart.Id id, List<ChangeBlock> blocks, WritePart.Conditions conditions) {
        return send(id, blocks, conditions, 0).whenComplete((_, _) -> open.remove(id.sequence()));
    }

    public CompletableFuture<Pinned> pin(FindFrontier request) {
        Pins.Asking asking = pins.beginAsking();
        return ask(ToCoordinator.FRONTIER, request)
                .thenCompose(frontier -> layout(LayoutCache.Name.of(frontier.publication()))
                        .thenApply(layout -> {
                            pins.pin(frontier.publication().epoch());
                            frontier.beforeLoad().ifPresent(before -> pins.pin(before.epoch()));
                            return new Pinned(
                                    frontier,
                                    layout.catalog(),
                                    layout.dataflow().storesById(),
                                    false);
                        }))
                .whenComplete((_, _) -> pins.endAsking(asking));
    }

    public CompletableFuture<ToCoordinator.Pending> pending(StoreId table, byte[] key) {
        return ask(
                ToCoordinator.PENDING,
                new ToCoordinator.FindPending(
                        List.of(ToCoordinator.HashedKeys.of(table, List.of(key))), Optional.empty()));
    }

    /** Asks once for the place of a load, which then never commits. */
    public CompletableFuture<Boolean> reserve(List<KeyBounds> bounds) {
        return reserve(bounds, Optional.empty());
    }

    public CompletableFuture<Boolean> reserve(List<KeyBounds> bounds, Optional<Long> rows) {
        return withLoad(
                1, upload -> ask(ToCoordinator.RESERVE, new ToCoordinator.Reserve(upload.number(), bounds, rows)));
    }

    /** Asks until the load has its place, as a statement does. It never commits either. */
    public CompletableFuture<Boolean> awaitPlace(List<KeyBounds> bounds) {
        return withLoad(1, upload -> awaitPlace(new ToCoordinator.Reserve(upload.number(), bounds, Optional.empty())));
    }

    private CompletableFuture<Boolean> awaitPlace(ToCoordinator.Reserve request) {
        return ask(ToCoordinator.RESERVE, request)
                .thenCompose(reserved ->
                        reserved ? CompletableFuture.completedFuture(true) : later(() -> awaitPlace(request)));
    }

    public void release(Pinned pinned) {
        pins.release(pinned.frontier.publication().epoch());
        pinned.frontier.beforeLoad().ifPresent(before -> pins.release(before.epoch()));
    }

    /** The relation must be small enough for one page from each node. */
    public CompletableFuture<List<Object[]>> scan(Pinned pinned, String relation) {
        List<NodeId> leaders = pinned.frontier.leaders();
        var shards = new TreeMap<NodeId, List<ShardId>>();
        for (int shard = 0; shard < leaders.size(); shard++) {
            shards.computeIfAbsent(leaders.get(shard), _ -> new ArrayList<>()).add(new ShardId(shard));
        }
        EpochId epoch = pinned.frontier.publication().epoch();
        byte[] everyKey = RowCodec.encode(new Object[0]);
        var pages = new ArrayList<CompletableFuture<ToWorker.Page>>();
        Catalog.Readable listed = pinned.catalog.relations().get(relation);
        Catalog.Readable readable = pinned.freezeOf(relation)
                .map(freeze -> freeze.redirect(relation, listed))
                .orElse(listed);
        for (Flow flow : readable.flows()) {
            Dataflow stores = pinned.frontier.storesReadBy(
                    flow, id -> pinned.stores.get(pinned.frontier.publication().originOf(id)));
            shards.forEach((node, led) -> pages.add(transport.call(
                    node,
                    ToWorker.OPEN_SCAN,
                    new ToWorker.OpenScan(
                            epoch,
                            led,
                            EncodedFlow.of(flow.over(pinned.frontier::readFrom), stores),
                            everyKey,
                            Optional.empty(),
                            false,
                            0))));
        }
        return Futures.all(pages).thenApply(EventDrivenGateway::rowsOf);
    }

    /** Empty if there is no such changelog, or its newest stamp has not become final within a second. */
    public CompletableFuture<Optional<Changelog.Bounds>> changelogBounds(Pinned pinned, String view) {
        return askLeaders(ToWorker.CHANGELOG_HEAD, pinned, view, Optional.empty())
                .thenCompose(replies -> awaitCheckpoint(
                        pinned,
                        replies.stream().flatMap(reply -> reply.head().stream()).reduce(ShardChangelog.Head::and),
                        7));
    }

    private CompletableFuture<Optional<Changelog.Bounds>> awaitCheckpoint(
            Pinned pinned, Optional<ShardChangelog.Head> head, int looks) {
        long generation = pinned.frontier.publication().epoch().generation();
        return head.isEmpty() || looks == 0
                ? CompletableFuture.completedFuture(Optional.empty())
                : ask(ToCoordinator.CHECKPOINT, null)
                        .thenCompose(recorded -> head.get().isFinal(generation, recorded)
                                ? CompletableFuture.completedFuture(head.map(ShardChangelog.Head::bounds))
                                : later(() -> awaitCheckpoint(pinned, head, looks - 1)));
    }

    /** Without {@code first}, the view's rows. They must be few enough for one page from each node. */
    public CompletableFuture<List<Changelog.Delta>> changes(
            Pinned pinned, String view, Optional<ChangePosition> first) {
        return askLeaders(ToWorker.OPEN_CHANGELOG, pinned, view, first).thenApply(pages -> {
            var merged = new MergedChanges(pages.stream()
                    .map(page -> Cursors.of(new ArrayDeque<>(rowsOf(List.of(page)))::poll, List.of()))
                    .toList());
            return Stream.generate(merged::nextDelta)
                    .takeWhile(Objects::nonNull)
                    .toList();
        });
    }

    private <R> CompletableFuture<List<R>> askLeaders(
            Endpoint<ToWorker.ReadChangelog, R> endpoint, Pinned pinned, String view, Optional<ChangePosition> first) {
        return Futures.all(ClusterChangelog.outputOf(view, pinned.stores.values()).stream()
                .flatMap(output -> ClusterChangelog.requests(pinned.frontier, output, first, 0).entrySet().stream())
                .map(request -> transport.call(request.getKey(), endpoint, request.getValue()))
                .toList());
    }

    public <Q, R> CompletableFuture<R> administer(Procedure<Q, R> procedure, Q request) {
        return ask(ToCoordinator.ADMINISTER, new ToCoordinator.Command(procedure.name(), Json.write(request)))
                .thenApply(answer -> Json.read(answer.json(), procedure.reply()));
    }

    private CompletableFuture<Outcome> send(
            WritePart.Id id, List<ChangeBlock> blocks, WritePart.Conditions conditions, int index) {
        var part = new WritePart(
                id,
                open.first(),
                index,
                blocks.stream().mapToLong(block -> block.bytes().length).sum(),
                blocks.get(index),
                index == blocks.size() - 1 ? Optional.of(conditions) : Optional.empty());
        return coordinator
                .call(ToCoordinator.WRITE, part)
                .exceptionally(_ -> new WriteResult.NotTaken(WriteResult.Reason.NOT_COORDINATOR))
                .thenCompose(result -> switch (result) {
                    case WriteResult.Decided(Outcome outcome) -> CompletableFuture.completedFuture(outcome);
                    case WriteResult.Staged _ -> send(id, blocks, conditions, index + 1);
                    case WriteResult.NotTaken _ -> later(() -> send(id, blocks, conditions, 0));
                });
    }

    private CompletableFuture<VersionLayout> layout(LayoutCache.Name version) {
        if (layouts.containsKey(version)) {
            return CompletableFuture.completedFuture(layouts.get(version));
        }
        VersionLayout known = lastLayout;
        return ask(ToCoordinator.LAYOUT, new ToCoordinator.UpdateLayout(known.stamp(), version.request()))
                .thenApply(bytes -> layouts.computeIfAbsent(
                        version,
                        _ -> lastLayout = known.with(Codec.decodeCompressed(bytes, VersionLayout.Edits.class))));
    }

    private <Q, R> CompletableFuture<R> ask(Endpoint<Q, R> endpoint, Q request) {
        return coordinator
                .call(endpoint, request)
                .exceptionallyCompose(failure -> Futures.cause(failure) instanceof SqlException refusal
                                && refusal.state() != SqlState.CLUSTER_UNAVAILABLE
                        ? CompletableFuture.failedFuture(refusal)
                        : later(() -> ask(endpoint, request)));
    }

    private <R> CompletableFuture<R> later(Supplier<CompletableFuture<R>> retry) {
        var result = new CompletableFuture<R>();
        loop.schedule(RETRY_DELAY, () -> Futures.forward(retry.get(), result));
        return result;
    }

    private static List<Object[]> rowsOf(List<ToWorker.Page> pages) {
        var rows = new ArrayList<Object[]>();
        for (ToWorker.Page page : pages) {
            var reader = new ByteReader(page.rows());
            for (int row = 0; row < page.count(); row++) {
                rows.add(RowCodec.readRow(reader));
            }
        }
        return rows;
    }
}
