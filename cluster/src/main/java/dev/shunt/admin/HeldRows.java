package dev.shunt.admin;

import dev.shunt.dataflow.StoreId;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;

/**
 * What a deletion would have to wait for just now.
 *
 * @param cutOver the tables whose writers wait for a swap
 * @param isLocked tells by its {@link dev.shunt.protocol.WritePart#keyHash} whether a transaction that is still open has deleted a row
 */
public record HeldRows(Set<StoreId> cutOver, LongPredicate isLocked) {
    public static final HeldRows NONE = new HeldRows(Set.of(), _ -> false);

    /** Safe from any thread. */
    public interface Finder {
        CompletableFuture<HeldRows> among(Set<StoreId> tables);
    }
}
