package dev.shunt.simulation.audit;

import dev.shunt.protocol.ToWorker;
import java.util.Optional;

/** Tells the coordinator's orders from other requests. */
public final class Orders {
    private Orders() {}

    public static Optional<ToWorker.Fence> fenceOf(Object request) {
        return switch (request) {
            case ToWorker.StartGeneration order -> Optional.of(order.fence());
            case ToWorker.RunEpoch order -> Optional.of(order.fence());
            case ToWorker.CutCheckpoint order -> Optional.of(order.fence());
            case ToWorker.AwaitCheckpoint order -> Optional.of(order.fence());
            case ToWorker.Discard order -> Optional.of(order.fence());
            case null, default -> Optional.empty();
        };
    }
}
