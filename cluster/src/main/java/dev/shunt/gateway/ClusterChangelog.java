package dev.shunt.gateway;

import dev.shunt.algebra.Field;
import dev.shunt.database.ChangePosition;
import dev.shunt.database.Changelog;
import dev.shunt.database.SetAside;
import dev.shunt.database.Standing;
import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.Dataflow;
import dev.shunt.dataflow.Store;
import dev.shunt.engine.changelog.MergedChanges;
import dev.shunt.engine.changelog.ShardChangelog;
import dev.shunt.protocol.ToCoordinator;
import dev.shunt.protocol.ToWorker;
import dev.shunt.storage.CheckpointId;
import dev.shunt.topology.NodeId;
import dev.shunt.topology.ShardId;
import dev.shunt.transport.Transport;
import dev.shunt.value.RowCursor;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A changelog as a pinned epoch has it, once a checkpoint holds that epoch's newest stamp. */
final class ClusterChangelog implements Changelog {
    /** With a pause after each, about two seconds. */
    private static final int MOST_LOOKS_FOR_A_CHECKPOINT = 40;

    /** A scan there, and here the page that is being read and the next. */
    private static final long READ_BYTES_PER_NODE = 640 << 10;

    private final ClusterSnapshot snapshot;
    private final Transport transport;
    private final Predicate<NodeId> isRelieved;
    private final Store.Output output;
    private final Optional<ShardChangelog.Head> finalHead;

    ClusterChangelog(
            String view,
            ClusterSnapshot snapshot,
            Transport transport,
            CoordinatorLink coordinator,
            Predicate<NodeId> isRelieved) {
        this.snapshot = snapshot;
        this.transport = transport;
        this.isRelieved = isRelieved;
        output = outputOf(view, snapshot.stores()).orElseThrow(() -> lacking(view, snapshot.catalog()));
        finalHead = head().filter(head -> becomesFinal(head, coordinator));
    }

    static Optional<Store.Output> outputOf(String view, Collection<Store> stores) {
        return new Dataflow(List.copyOf(stores))
                .outputs().stream()
                        .filter(output -> output.view().equals(view))
                        .findAny()
                        .map(output -> output.with(output.id(), List.of()));
    }

    /** One for each node that leads shards. */
    static SortedMap<NodeId, ToWorker.ReadChangelog> requests(
            ToCoordinator.Frontier frontier, Store.Output output, Optional<ChangePosition> first, long ticket) {
        var requests = new TreeMap<NodeId, ToWorker.ReadChangelog>();
        IntStream.range(0, frontier.leaders().size())
                .mapToObj(ShardId::new)
                .collect(Collectors.groupingBy(shard -> frontier.leaders().get(shard.number())))
                .forEach((node, shards) -> requests.put(
                        node,
                        new ToWorker.ReadChangelog(frontier.publication().epoch(), shards, output, first, ticket)));
        return requests;
    }

    private static SqlException lacking(String name, Catalog catalog) {
        if (catalog.fields(name).isEmpty()) {
            return new SqlException(SqlState.UNDEFINED_TABLE, "relation \"%s\" does not exist".formatted(name));
        }
        if (name.startsWith(Catalog.held(""))) {
            return new SqlException(
                    SqlState.WRONG_OBJECT_TYPE,
                    "a held version has no changelog; subscribe to the live view, which gets the difference when that is promoted");
        }
        return new SqlException(
                SqlState.WRONG_OBJECT_TYPE,
                "\"%s\" has no changelog; declare %s WITH (changelog = '1 hour') and run `shunt apply`"
                        .formatted(name, catalog.tables().containsKey(name) ? "a view of the table" : "the view"));
    }

    private Optional<ShardChangelog.Head> head() {
        var replies = new TreeMap<NodeId, CompletableFuture<ToWorker.ChangelogHead>>();
        requests(snapshot.frontier(), output, Optional.empty(), 0)
                .forEach((node, request) -> replies.put(node, transport.call(node, ToWorker.CHANGELOG_HEAD, request)));
        return replies.entrySet().stream()
                .flatMap(reply -> RemoteScan.await(reply.getKey(), reply.getValue(), isRelieved).head().stream())
                .reduce(ShardChangelog.Head::and);
    }

    private boolean becomesFinal(ShardChangelog.Head head, CoordinatorLink coordinator) {
        long generation = snapshot.frontier().publication().epoch().generation();
        for (int look = 0; look < MOST_LOOKS_FOR_A_CHECKPOINT; look++) {
            CheckpointId recorded = coordinator.ask(ToCoordinator.CHECKPOINT, null);
            if (head.isFinal(generation, recorded)) {
                return true;
            }
            if (recorded.generation() > generation) {
                return false;
            }
            if (!CoordinatorLink.pause()) {
                throw CoordinatorLink.cancelled();
            }
        }
        return false;
    }

    @Override
    public List<Field> fields() {
        return output.fields();
    }

    @Override
    public Optional<Changelog.Bounds> bounds() {
        return finalHead.map(ShardChangelog.Head::bounds);
    }

    @Override
    public Optional<Changelog.Bounds> boundsFor(Set<String> grantees) {
        return finalHead.flatMap(head -> head.boundsFor(grantees));
    }

    @Override
    public long liveVersion() {
        return snapshot.frontier().publication().version();
    }

    @Override
    public Optional<String> staleness() {
        return shortfallIf(Standing.Stale.class);
    }

    private Optional<String> shortfallIf(Class<? extends Standing> kind) {
        return Optional.of(Standing.ofSources(output.view(), snapshot))
                .filter(kind::isInstance)
                .flatMap(Standing::shortfall);
    }

    @Override
    public Optional<String> obstacle() {
        String view = output.view();
        Catalog.Readable readable = snapshot.catalog().relations().get(view);
        return snapshot.setAside().stream()
                .filter(group -> group.stores().contains(output.id()) || group.affects(readable))
                .findFirst()
                .or(() -> snapshot.setAside(view))
                .map(group -> "it was set aside because " + group.reason())
                .or(() -> snapshot.freezeOf(view).map(_ -> "it is being rebuilt"))
                .or(() -> shortfallIf(Standing.Partial.class))
                .or(() -> snapshot.failures().stream()
                        .filter(failure -> readable.checks().contains(failure.check()))
                        .findFirst()
                        .map(failure -> "it fails on the row %s: %s".formatted(failure.row(), failure.message())))
                .or(() -> snapshot.unfinishedLoad()
                        .filter(load -> load.affected().contains(view))
                        .filter(_ -> snapshot.frontier().readFrom(output.id()).equals(output.id()))
                        .map(_ -> "a large transaction is being applied"));
    }

    @Override
    public long bytesOfARead() {
        return READ_BYTES_PER_NODE * Set.copyOf(snapshot.frontier().leaders()).size();
    }

    @Override
    public Changelog.Cursor rows() {
        // Whoever has a copy already gets its correction as changes. A new copy would begin with rows that SELECT
        // refuses.
        if (snapshot.outdatedViews().contains(output.view())) {
            throw new SqlException(
                    SqlState.NOT_IN_PREREQUISITE_STATE,
                    "\"%s\" has no snapshot to give just now, because %s"
                            .formatted(output.view(), SetAside.OUTDATED.reason()));
        }
        return read(Optional.empty());
    }

    @Override
    public Changelog.Cursor changesFrom(ChangePosition first) {
        return read(Optional.of(first));
    }

    private Changelog.Cursor read(Optional<ChangePosition> first) {
        long ticket = ThreadLocalRandom.current().nextLong();
        var scans = new ArrayList<RowCursor>();
        requests(snapshot.frontier(), output, first, ticket)
                .forEach((node, request) -> scans.add(new RemoteScan(
                        transport, node, transport.call(node, ToWorker.OPEN_CHANGELOG, request), ticket, isRelieved)));
        var merged = new MergedChanges(scans);
        return new Changelog.Cursor() {
            @Override
            public Changelog.Delta next() {
                return merged.nextDelta();
            }

            @Override
            public void close() {
                merged.close();
            }
        };
    }

    @Override
    public void close() {
        snapshot.close();
    }
}
