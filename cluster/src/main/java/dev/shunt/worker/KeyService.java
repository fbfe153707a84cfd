package dev.shunt.worker;

import dev.shunt.operator.table.TableOperator;
import dev.shunt.protocol.ToWorker;
import dev.shunt.trace.Space;
import dev.shunt.transport.Transport;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Tells gateways which keys of a table have rows. */
record KeyService(EpochStates epochs, Executor threads) {
    void serve(Transport transport) {
        transport.serve(
                ToWorker.FIND_KEYS, (_, request) -> CompletableFuture.supplyAsync(() -> find(request), threads));
    }

    private boolean[] find(ToWorker.FindKeys request) {
        EpochState state = epochs.get(request.epoch());
        List<ToWorker.Key> keys = request.keys();
        var present = new boolean[keys.size()];
        IntStream.range(0, keys.size())
                .boxed()
                .collect(Collectors.groupingBy(place -> keys.get(place).shard()))
                .forEach((shard, places) -> {
                    boolean[] found = new TableOperator(request.table())
                            .has(
                                    state.of(shard)
                                            .traces(Space.of(request.table().id())),
                                    places.stream()
                                            .map(place -> keys.get(place).bytes())
                                            .toList());
                    for (int i = 0; i < found.length; i++) {
                        present[places.get(i)] = found[i];
                    }
                });
        return present;
    }
}
