package dev.shunt.gateway;

import dev.shunt.database.CommitPoint;
import dev.shunt.database.Freeze;
import dev.shunt.database.SetAside;
import dev.shunt.database.ShardWork;
import dev.shunt.database.Snapshot;
import dev.shunt.database.StaleTable;
import dev.shunt.database.UncopiedTable;
import dev.shunt.database.UnfinishedLoad;
import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.Flow;
import dev.shunt.dataflow.RowFailure;
import dev.shunt.dataflow.Source;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.protocol.EncodedFlow;
import dev.shunt.protocol.Publication;
import dev.shunt.protocol.ToCoordinator;
import dev.shunt.protocol.ToWorker;
import dev.shunt.query.scan.ScanOrder;
import dev.shunt.topology.NodeId;
import dev.shunt.topology.ShardId;
import dev.shunt.transport.Transport;
import dev.shunt.value.RowCodec;
import dev.shunt.value.RowCursor;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A pinned frontier. */
final class ClusterSnapshot implements Snapshot {
    private final Transport transport;
    private final ToCoordinator.Frontier frontier;
    private final Publication publication;
    private final List<NodeId> leaders;
    private final LayoutCache.Version version;
    private final Pins pins;
    private final Function<Collection<NodeId>, Predicate<NodeId>> patience;
    private final IntPredicate isRead;
    private final Optional<StaleSources.Inquiry> inquiry;
    private final LongAdder scanned = new LongAdder();
    private final AtomicBoolean closed = new AtomicBoolean();

    /** {@code isRead} picks the shards that scans see. */
    ClusterSnapshot(
            Transport transport,
            ToCoordinator.Frontier frontier,
            LayoutCache.Version version,
            Pins pins,
            IntPredicate isRead) {
        this(transport, frontier, version, pins, isRead, Optional.empty());
    }

    /** @param inquiry present if the frontier cannot name the stale tables */
    ClusterSnapshot(
            Transport transport,
            ToCoordinator.Frontier frontier,
            LayoutCache.Version version,
            Pins pins,
            IntPredicate isRead,
            Optional<StaleSources.Inquiry> inquiry) {
        this.inquiry = inquiry;
        this.isRead = isRead;
        this.transport = transport;
        this.version = version;
        this.pins = pins;
        patience = ShardReplies.patienceOfScans(pins::isRelieved);
        publication = frontier.publication();
        leaders = frontier.leaders();
        this.frontier = frontier;
        pins.pin(publication.epoch());
        frontier.beforeLoad().ifPresent(before -> pins.pin(before.epoch()));
    }

    ToCoordinator.Frontier frontier() {
        return frontier;
    }

    Collection<Store> stores() {
        return version.stores().values();
    }

    ToCoordinator.FetchLayout layout() {
        return version.name().request();
    }

    /** The migrations whose versions are in the catalog too. One that ended just as the point was taken may not be. */
    List<Long> held() {
        return catalog().relations().keySet().stream().anyMatch(name -> name.startsWith(Catalog.held("")))
                ? publication.held()
                : List.of();
    }

    @Override
    public CommitPoint point() {
        return publication.point();
    }

    @Override
    public Catalog catalog() {
        return version.catalog();
    }

    @Override
    public Store store(StoreId id) {
        // An image is in no version, but has the shape of its origin.
        Store listed = version.stores().get(id);
        return listed != null ? listed : version.stores().get(publication.originOf(id));
    }

    @Override
    public List<SetAside> setAside() {
        return publication.setAside();
    }

    @Override
    public List<UncopiedTable> uncopiedTables() {
        return frontier.uncopiedTables().orElse(List.of());
    }

    @Override
    public List<StaleTable> staleTables() {
        return frontier.staleTables()
                .or(() -> inquiry.map(asking -> asking.in(catalog())))
                .orElse(List.of());
    }

    @Override
    public Optional<Long> secondsLate() {
        return frontier.secondsLate();
    }

    @Override
    public Set<String> outdatedViews() {
        return frontier.outdatedViews().orElse(Set.of());
    }

    @Override
    public Optional<Long> unreadyHoldOf(String name) {
        return frontier.unreadyHolds().map(holds -> holds.get(name));
    }

    @Override
    public Optional<UnfinishedLoad> unfinishedLoad() {
        return frontier.interim()
                .map(epoch -> new UnfinishedLoad(
                        epoch.from(),
                        Set.copyOf(epoch.affectedIn(catalog())),
                        Set.copyOf(epoch.unreadableIn(catalog())),
                        Set.copyOf(epoch.changedIn(catalog())),
                        frontier.beforeLoad()
                                .map(before -> () ->
                                        new ClusterSnapshot(transport, frontier.at(before), version, pins, isRead))));
    }

    @Override
    public Optional<Freeze> freeze() {
        return publication.freeze();
    }

    @Override
    public List<RowFailure> failures() {
        return publication.failures();
    }

    @Override
    public RowCursor scan(Flow flow, List<Object> keyPrefix) {
        return open(flow, keyPrefix, Optional.empty(), encode(flow));
    }

    @Override
    public RowCursor scanAs(Store.Table wider, Flow flow, List<Object> keyPrefix) {
        return open(flow, keyPrefix, Optional.empty(), encodeAnew(flow, _ -> wider));
    }

    @Override
    public Optional<RowCursor> scan(Flow flow, List<Object> keyPrefix, ShardWork work) {
        return Optional.of(open(flow, keyPrefix, Optional.of(work), encode(flow)));
    }

    private EncodedFlow encode(Flow flow) {
        return frontier.interim().isPresent() || !flow.source().stores().allMatch(version.stores()::containsKey)
                ? encodeAnew(flow, this::store)
                : version.flows().encode(flow, () -> frontier.storesReadBy(flow, this::store));
    }

    /** Twins and images belong to no version. */
    private EncodedFlow encodeAnew(Flow flow, Function<StoreId, Store> shapes) {
        return EncodedFlow.of(flow.over(frontier::readFrom), frontier.storesReadBy(flow, shapes));
    }

    private RowCursor open(Flow flow, List<Object> keyPrefix, Optional<ShardWork> work, EncodedFlow read) {
        byte[] prefix = RowCodec.encode(keyPrefix.toArray());

        boolean mayTakeLong = work.filter(asked -> mayTakeLong(flow, asked)).isPresent();
        long ticket = ThreadLocalRandom.current().nextLong();

        List<RemoteScan.Request> requests = shardsOf(flow.source(), keyPrefix)
                .filter(isRead)
                .mapToObj(ShardId::new)
                .collect(Collectors.groupingBy(shard -> leaders.get(shard.number()), TreeMap::new, Collectors.toList()))
                .values()
                .stream()
                .map(shards -> new RemoteScan.Request(
                        leaders.get(shards.getFirst().number()),
                        new ToWorker.OpenScan(publication.epoch(), shards, read, prefix, work, mayTakeLong, ticket)))
                .toList();
        Predicate<NodeId> givesUpOn =
                patience.apply(requests.stream().map(RemoteScan.Request::node).toList());
        return new RemoteScan(transport, requests, ticket, givesUpOn, scanned::add);
    }

    private boolean mayTakeLong(Flow flow, ShardWork work) {
        return work.order() == ShardWork.Order.ANY
                || (work.sortedKeys() > 0
                        && ScanOrder.of(flow, this::store)
                                .filter(ScanOrder::filtersByKeyAlone)
                                .isEmpty());
    }

    @Override
    public List<String> indexesOf(String name) {
        return currentIndexesOf(name);
    }

    @Override
    public int shardCount() {
        return leaders.size();
    }

    @Override
    public long rowsScanned() {
        return scanned.sum();
    }

    @Override
    public void close() {
        if (closed.compareAndSet(false, true)) {
            pins.release(publication.epoch());
            frontier.beforeLoad().ifPresent(before -> pins.release(before.epoch()));
        }
    }

    private IntStream shardsOf(Source source, List<Object> keyPrefix) {
        return switch (source) {
            case Source.Unit _ -> IntStream.of(0);
            case Source.Stored stored -> shardsOf(store(stored.store()), keyPrefix);
            case Source.FedValues values -> shardsOf(store(values.store()), keyPrefix);
            case Source.LookedUp lookedUp -> shardsOf(store(lookedUp.rows().store()), keyPrefix);
            case Source.Joined joined -> shardsOf(store(joined.left().store()), keyPrefix);
        };
    }

    private IntStream shardsOf(Store store, List<Object> keyPrefix) {
        return store.shardsOf(keyPrefix, leaders.size());
    }
}
