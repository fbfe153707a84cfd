package dev.shunt.worker;

import dev.shunt.dataflow.Flow;
import dev.shunt.dataflow.Source;
import dev.shunt.engine.FlowReader;
import dev.shunt.expression.Expression;
import dev.shunt.protocol.ToWorker;
import dev.shunt.transport.Transport;
import dev.shunt.value.RowCodec;
import dev.shunt.value.RowCursor;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Tells gateways which keys of a table have rows. */
record KeyService(EpochStates epochs, Executor threads) {
    void serve(Transport transport) {
        transport.serve(
                ToWorker.FIND_KEYS, (_, request) -> CompletableFuture.supplyAsync(() -> find(request), threads));
    }

    private boolean[] find(ToWorker.FindKeys request) {
        EpochState state = epochs.get(request.epoch());
        var noColumns = new Flow(new Source.Stored(request.table().id()), Expression.TRUE, List.of(), Expression.ONE);
        var present = new boolean[request.keys().size()];
        for (int i = 0; i < present.length; i++) {
            ToWorker.Key key = request.keys().get(i);
            List<Object> values = Arrays.asList(RowCodec.decode(key.values()));
            try (RowCursor rows =
                    FlowReader.open(state.of(key.shard()), key.shard(), _ -> request.table(), noColumns, values)) {
                present[i] = rows.next() != null;
            }
        }
        return present;
    }
}
