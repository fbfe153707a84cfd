package dev.shunt.worker;

import dev.shunt.dataflow.Source;
import dev.shunt.engine.FlowReader;
import dev.shunt.engine.changelog.ChangelogScan;
import dev.shunt.engine.changelog.MergedChanges;
import dev.shunt.engine.changelog.ShardChangelog;
import dev.shunt.protocol.EncodedFlow;
import dev.shunt.protocol.EpochId;
import dev.shunt.protocol.ToWorker;
import dev.shunt.protocol.ToWorker.OpenScan;
import dev.shunt.protocol.ToWorker.Page;
import dev.shunt.protocol.ToWorker.ScanId;
import dev.shunt.query.ShardQuery;
import dev.shunt.storage.StorageException;
import dev.shunt.trace.Space;
import dev.shunt.trace.Trace;
import dev.shunt.transport.Transport;
import dev.shunt.value.ChainedCursor;
import dev.shunt.value.RowCodec;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import dev.shunt.work.WorkContext;
import dev.shunt.work.WorkFailure;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Streams flows to gateways a page at a time, so that a slow client holds back the scan and nothing piles up. */
final class ScanService {
    private static final Logger LOG = LoggerFactory.getLogger(ScanService.class);

    /** A cancel can overtake the request that it is meant for, but not by many others. */
    private static final int CANCELS_KEPT = 4096;

    /** Reading them takes about as long as the further requests would. */
    private static final int MOST_ROWS_IN_TURN = 8 << 10;

    private final EpochStates epochs;
    private final Executor threads;
    private final EncodedFlow.FlowDecoder flows = new EncodedFlow.FlowDecoder();
    private final Map<ShardScan, EpochId> working = new HashMap<>();
    private final SequencedSet<Long> cancelledTickets = new LinkedHashSet<>();

    ScanService(EpochStates epochs, Executor threads) {
        this.epochs = epochs;
        this.threads = threads;
    }

    void serve(Transport transport) {
        transport.serveDirectly(
                ToWorker.OPEN_SCAN, (_, request) -> CompletableFuture.supplyAsync(() -> firstPage(request), threads));
        transport.serve(
                ToWorker.OPEN_CHANGELOG,
                (_, request) ->
                        CompletableFuture.supplyAsync(() -> page(request.epoch(), openChangelog(request)), threads));
        transport.serve(
                ToWorker.CHANGELOG_HEAD, (_, request) -> CompletableFuture.supplyAsync(() -> headOf(request), threads));
        transport.serve(
                ToWorker.NEXT_PAGE,
                (_, scan) -> CompletableFuture.supplyAsync(() -> page(scan.epoch(), resume(scan)), threads));
        transport.serve(
                ToWorker.CLOSE_SCAN,
                (_, scan) -> CompletableFuture.runAsync(() -> resume(scan).close(), threads));
        transport.serve(ToWorker.CANCEL_SCAN, (_, ticket) -> {
            cancel(ticket);
            return CompletableFuture.completedFuture(null);
        });
    }

    /** Stops the scans whose epochs have been released, as those of a gateway that has died will be. */
    synchronized void cancelOrphans() {
        working.forEach((scan, epoch) -> {
            if (!epochs.has(epoch)) {
                scan.cancel();
            }
        });
    }

    private synchronized void cancel(long ticket) {
        cancelledTickets.add(ticket);
        if (cancelledTickets.size() > CANCELS_KEPT) {
            cancelledTickets.removeFirst();
        }
        working.keySet().stream().filter(scan -> scan.ticket() == ticket).forEach(ShardScan::cancel);
    }

    private synchronized void beginWork(ShardScan scan, EpochId epoch) {
        working.put(scan, epoch);
        if (cancelledTickets.contains(scan.ticket())) {
            scan.cancel();
        }
    }

    private synchronized void endWork(ShardScan scan) {
        working.remove(scan);
    }

    private Page firstPage(OpenScan request) {
        EpochState state = epochs.get(request.epoch());
        EncodedFlow.Decoded read = flows.decode(request.flow());
        return isBetterSideBySide(request, read.flow().source(), state)
                ? Page.DECLINED
                : page(request.epoch(), open(request, read, state));
    }

    /** One request goes through its shards in turn. That suits a short scan, and one whose rows all go to the gateway. */
    private static boolean isBetterSideBySide(OpenScan request, Source source, EpochState state) {
        if (request.shards().size() == 1 || !request.mayTakeLong()) {
            return false;
        }
        long rows = source.stores()
                .limit(1)
                .flatMap(store -> request.shards().stream()
                        .flatMap(shard -> state.of(shard).traces(Space.of(store)).values().stream()))
                .mapToLong(Trace::storedRows)
                .sum();
        return rows > MOST_ROWS_IN_TURN || source instanceof Source.Joined;
    }

    private ShardScan open(OpenScan request, EncodedFlow.Decoded read, EpochState state) {
        List<Object> keyPrefix = Arrays.asList(RowCodec.decode(request.keyPrefix()));
        // The outer cursor has the query compiled under the scan's supervisor.
        return new ShardScan(
                request.ticket(),
                read.flow().source().stores().count(),
                scanned -> new ChainedCursor<>(List.of(read.flow()), flow -> {
                    var query = new ShardQuery(
                            read.compiled(),
                            read.stores()::get,
                            flow,
                            keyPrefix,
                            request.work(),
                            scanned,
                            FlowReader.ROWS_BEFORE_BATCHES);
                    return new ChainedCursor<>(request.shards(), shard -> query.open(shard, state.of(shard)));
                }));
    }

    private ToWorker.ChangelogHead headOf(ToWorker.ReadChangelog request) {
        EpochState state = epochs.get(request.epoch());
        return new ToWorker.ChangelogHead(request.shards().stream()
                .flatMap(shard -> new ShardChangelog(state.of(shard), request.output()).head().stream())
                .reduce(ShardChangelog.Head::and));
    }

    private ShardScan openChangelog(ToWorker.ReadChangelog request) {
        EpochState state = epochs.get(request.epoch());
        return new ShardScan(
                request.ticket(),
                1,
                _ -> new MergedChanges(request.shards().stream()
                        .map(shard -> new ChangelogScan(
                                new ShardChangelog(state.of(shard), request.output()),
                                shard,
                                request.first(),
                                WorkContext.ofQuery(ShardQuery::meter)))
                        .toList()));
    }

    private ShardScan resume(ScanId scan) {
        return epochs.get(scan.epoch()).resume(scan.number());
    }

    private Page page(EpochId epoch, ShardScan scan) {
        beginWork(scan, epoch);
        boolean paused = false;
        try {
            ShardScan.Rows rows = scan.nextPage();
            Optional<ScanId> more = rows.last()
                    ? Optional.empty()
                    : Optional.of(new ScanId(epoch, epochs.get(epoch).pause(scan)));
            paused = more.isPresent();
            return new Page(rows.bytes(), rows.count(), scan.scanned().take(), more, false);
        } catch (SqlException | StorageException | WorkFailure.DamagedFile | WorkFailure.DiskError expected) {
            throw expected;
        } catch (RuntimeException bug) {
            if (!epochs.has(epoch)) {
                throw EpochState.lost();
            }
            LOG.error("A scan failed unexpectedly", bug);
            throw new SqlException(SqlState.INTERNAL_ERROR, "internal error: " + bug);
        } finally {
            endWork(scan);
            if (!paused) {
                scan.close();
            }
        }
    }
}
