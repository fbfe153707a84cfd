package dev.shunt.coordinator.traffic;

import dev.shunt.protocol.WriteResult;
import java.util.concurrent.CompletableFuture;

/** What has become of a write. Its locks end with this, though its {@code answer} may be withheld for longer. */
public record Decision(WriteResult result, CompletableFuture<WriteResult> answer) {
    static Decision toldAtOnce(WriteResult result) {
        return new Decision(result, CompletableFuture.completedFuture(result));
    }
}
