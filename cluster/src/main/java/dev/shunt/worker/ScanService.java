package dev.shunt.worker;

import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.engine.FlowReader;
import dev.shunt.protocol.EpochId;
import dev.shunt.protocol.ToWorker;
import dev.shunt.protocol.ToWorker.OpenScan;
import dev.shunt.protocol.ToWorker.Page;
import dev.shunt.protocol.ToWorker.ScanId;
import dev.shunt.transport.Transport;
import dev.shunt.value.ByteWriter;
import dev.shunt.value.ChainedCursor;
import dev.shunt.value.RowCodec;
import dev.shunt.value.RowCursor;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Streams flows to gateways a page at a time, so that a slow client holds back the scan and nothing piles up. */
final class ScanService {
    private static final int PAGE_BYTES = 128 << 10;

    private final EpochStates epochs;
    private final Executor threads;

    ScanService(EpochStates epochs, Executor threads) {
        this.epochs = epochs;
        this.threads = threads;
    }

    void serve(Transport transport) {
        transport.serve(
                ToWorker.OPEN_SCAN,
                (_, request) -> CompletableFuture.supplyAsync(() -> page(request.epoch(), open(request)), threads));
        transport.serve(
                ToWorker.NEXT_PAGE,
                (_, scan) -> CompletableFuture.supplyAsync(() -> page(scan.epoch(), resume(scan)), threads));
        transport.serve(
                ToWorker.CLOSE_SCAN,
                (_, scan) -> CompletableFuture.runAsync(() -> resume(scan).close(), threads));
    }

    private RowCursor open(OpenScan request) {
        EpochState state = epochs.get(request.epoch());
        List<Object> keyPrefix = Arrays.asList(RowCodec.decode(request.keyPrefix()));
        Map<StoreId, Store> stores = request.stores().storesById();
        return new ChainedCursor<>(
                request.shards(),
                shard -> FlowReader.open(state.of(shard), shard, stores::get, request.flow(), keyPrefix));
    }

    private RowCursor resume(ScanId scan) {
        return epochs.get(scan.epoch()).resume(scan.number());
    }

    private Page page(EpochId epoch, RowCursor scan) {
        try {
            var rows = new ByteWriter();
            int count = 0;
            for (Object[] row = scan.next(); row != null; row = scan.next()) {
                RowCodec.writeRow(rows, row);
                count++;
                if (rows.size() >= PAGE_BYTES) {
                    return new Page(
                            rows.toByteArray(),
                            count,
                            Optional.of(new ScanId(epoch, epochs.get(epoch).pause(scan))));
                }
            }
            return new Page(rows.toByteArray(), count, Optional.empty());
        } catch (RuntimeException failure) {
            scan.close();
            throw failure;
        }
    }
}
