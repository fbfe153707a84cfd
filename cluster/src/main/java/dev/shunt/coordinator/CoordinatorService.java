package dev.shunt.coordinator;

import dev.shunt.admin.SinkHost;
import dev.shunt.admin.SourceHost;
import dev.shunt.coordinator.command.FirstRaise;
import dev.shunt.coordinator.term.LeaderTerm;
import dev.shunt.coordinator.term.Limits;
import dev.shunt.coordinator.term.Surroundings;
import dev.shunt.health.LateReports;
import dev.shunt.ledger.Import;
import dev.shunt.ledger.Ledger;
import dev.shunt.load.KeyReader;
import dev.shunt.log.ReplicatedLog;
import dev.shunt.loop.EventLoop;
import dev.shunt.planner.Planner;
import dev.shunt.protocol.Lease;
import dev.shunt.protocol.ToCoordinator;
import dev.shunt.protocol.VersionReader;
import dev.shunt.protocol.WritePart;
import dev.shunt.protocol.WriteResult;
import dev.shunt.topology.ClusterShape;
import dev.shunt.transport.Transport;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a {@link Coordinator} while this node leads the log, and hands it the gateways' requests. */
public final class CoordinatorService implements Ledger.Leadership {
    private static final Logger LOG = LoggerFactory.getLogger(CoordinatorService.class);

    private final EventLoop loop;
    private final Ledger ledger = new Ledger(this);
    private final LeaseTable leases;
    private Surroundings surroundings;
    private volatile Optional<VersionReader> reader = Optional.empty();
    private volatile Optional<Coordinator> coordinator = Optional.empty();

    /** The term that this node leads, also before its coordinator has started. */
    private OptionalLong leading = OptionalLong.empty();

    public CoordinatorService(EventLoop loop) {
        this.loop = loop;
        leases = new LeaseTable(() -> loop.now());
    }

    /** The log needs this before it can be passed to {@link #attach}. */
    public Ledger ledger() {
        return ledger;
    }

    /** Without it no view is compared on real keys, as in the simulation, which has no thread that could wait for a read. */
    public void readThrough(VersionReader gateway) {
        reader = Optional.of(gateway);
    }

    /** Call it before the log starts. */
    public void attach(
            ReplicatedLog log,
            Transport transport,
            ClusterShape shape,
            Limits limits,
            Executor background,
            Executor elastic,
            SourceHost sources,
            SinkHost sinks,
            KeyReader keyReader) {
        var planner = new Planner(
                () -> ledger.state().shape().orElse(shape).featureLevel(),
                () -> coordinator.flatMap(Coordinator::confirmedTime));
        surroundings = new Surroundings(
                loop, transport, log, ledger, shape, limits, planner, background, elastic, sources, sinks, keyReader);
        transport.serveDirectly(ToCoordinator.WRITE, (_, part) -> write(part, Optional.empty()));
        transport.serveDirectly(
                ToCoordinator.LEASED_WRITE, (_, leased) -> write(leased.part(), Optional.of(leased.lease())));
        transport.serveDirectly(ToCoordinator.RENEW, (_, lease) -> {
            leases.renew(lease);
            return CompletableFuture.completedFuture(null);
        });
        transport.serve(
                ToCoordinator.RECENT_WRITES,
                (_, request) -> loop.submit(() -> current().recentWrites(request)));
        transport.serveDirectly(
                ToCoordinator.LOCK,
                (_, request) -> loop.submit(() -> current().locks().lock(request)));
        transport.serveDirectly(
                ToCoordinator.UNLOCK,
                (_, request) -> loop.submit(() -> current().locks().unlock(request)));
        transport.serve(
                ToCoordinator.RESERVE,
                (_, request) -> loop.submit(() -> current().reserve(request)));
        transport.serve(
                ToCoordinator.IS_LOADING,
                (_, point) -> loop.submit(() -> current().isLoading(point)));
        transport.serve(
                ToCoordinator.IS_AWAITED,
                (_, from) -> loop.submit(() -> current().isAwaited(from)));
        transport.serve(
                ToCoordinator.ROUTES,
                (_, request) -> loop.submit(() -> current().route(request)));
        transport.serveDirectly(
                ToCoordinator.FRONTIER,
                (_, request) -> loop.submit(() -> current().frontier(request)));
        transport.serveDirectly(
                ToCoordinator.PENDING,
                (_, request) -> loop.submit(() -> current().pending(request)));
        transport.serveDirectly(
                ToCoordinator.PENDING_ROWS,
                (_, request) -> loop.submit(() -> current().pendingRows(request)));
        transport.serve(
                ToCoordinator.REPLACED,
                (_, counted) -> loop.submit(() -> current().mayHaveBeenReplaced(counted)));
        transport.serveDirectly(
                ToCoordinator.END_TURN, (_, turn) -> loop.submit(() -> current().endTurn(turn)));
        transport.serve(
                ToCoordinator.READABLE_VERSION,
                (_, _) -> loop.submit(() -> current().readableVersion()));
        transport.serve(
                ToCoordinator.LAYOUT,
                (_, request) -> loop.submit(() -> current().layout(request)));
        transport.serve(
                ToCoordinator.SOURCES,
                (_, request) -> loop.submit(() -> current().sources(request.version())));
        transport.serve(
                ToCoordinator.SOURCE_OFFSETS,
                (_, point) -> loop.submit(() -> current().sourceOffsetsAt(point)));
        transport.serve(
                ToCoordinator.CHECKPOINT,
                (_, _) -> CompletableFuture.completedFuture(
                        ledger.state().checkpoint().id()));
        transport.serve(
                Import.PROGRESS, (_, _) -> loop.submit(() -> current().imports().progress()));
        transport.serve(
                Import.STEP,
                (_, request) -> loop.submit(() -> current().imports().take(request)));
        transport.serve(
                LateReports.BUSY,
                (from, throughput) -> loop.submit(() -> {
                    coordinator.ifPresent(current -> current.heard(from, throughput));
                    return CompletableFuture.completedFuture(null);
                }));
        transport.serve(
                ToCoordinator.USERS, (_, _) -> loop.submit(() -> current().users()));
        transport.serve(
                ToCoordinator.ADMINISTER,
                (_, command) -> loop.submit(() -> current().administer(command, isLeased(command.lease()))));
    }

    @Override
    public void elected(long term) {
        loop.execute(() -> {
            LOG.info("coordinating in term {}", term);
            coordinator.ifPresent(Coordinator::stop);
            coordinator = Optional.empty();
            leases.beginTerm(term);
            leading = OptionalLong.of(term);
            begin(term);
        });
    }

    private void begin(long term) {
        if (!leading.equals(OptionalLong.of(term))) {
            return;
        }
        if (surroundings.ledger().snapshot().contradictsItsLog()) {
            LOG.error("This node does not coordinate, as its ledger lacks writes that the log has published."
                    + " See \"A voter whose ledger differs\" in docs/outages.md");
            return;
        }
        var prelude = new LeaderTerm(term, surroundings, () -> {});
        if (FirstRaise.isDue(prelude)) {
            loop.await(
                    FirstRaise.advance(prelude),
                    _ -> begin(term),
                    _ -> loop.schedule(LeaderTerm.TICK, () -> begin(term)));
            return;
        }
        coordinator = Optional.of(new Coordinator(term, surroundings, reader));
        coordinator.get().start();
    }

    @Override
    public void deposed() {
        loop.execute(() -> {
            coordinator.ifPresent(former -> {
                LOG.info("no longer coordinating");
                former.stop();
            });
            coordinator = Optional.empty();
            leading = OptionalLong.empty();
        });
    }

    private CompletableFuture<WriteResult> write(WritePart part, Optional<Lease> lease) {
        return loop.submit(() -> coordinator
                .map(current -> current.write(part, isLeased(lease)))
                .orElseGet(() -> CompletableFuture.completedFuture(
                        new WriteResult.NotTaken(WriteResult.Reason.NOT_COORDINATOR))));
    }

    /** A request needs none if it commits nothing, or is from before the cluster's feature level had them. */
    private BooleanSupplier isLeased(Optional<Lease> lease) {
        return () -> lease.map(leases::holds).orElse(true);
    }

    private Coordinator current() {
        return coordinator.orElseThrow(LeaderTerm::notCoordinator);
    }
}
