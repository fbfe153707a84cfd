package dev.shunt.session.transaction;

import dev.shunt.database.CommitPoint;
import dev.shunt.database.Database.FoundKeys;
import dev.shunt.database.Database.Outcome;
import dev.shunt.database.Write;
import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.Store;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;

/**
 * What a transaction's DELETEs by key have told the client, so that it removes no other rows than they counted.
 *
 * <p>The commit depends on these keys, but another's write of one need not refuse it: they are looked up again. If each row
 * that was counted is still there, the commit is sent again, without the deletions that had found none.
 */
final class CountedRows {
    /** The ledger knows that a key was written, and not how. So a row that is overwritten all the time could never go. */
    private static final int MOST_CONDITIONAL_COMMITS = 8;

    /** A transaction of any size must take a bounded amount of memory. */
    private static final long MOST_BYTES = 4 << 20;

    private static final int ENTRY_OVERHEAD_BYTES = 56;

    /** {@code place} is that of the deletion among the transaction's changes. */
    record Count(long place, Store.Table table, byte[] key, boolean present, CommitPoint at) {
        long bytes() {
            return key.length + ENTRY_OVERHEAD_BYTES;
        }
    }

    private final BiFunction<Store.Table, List<byte[]>, FoundKeys> lookup;
    private final LongConsumer memory;
    private final List<Count> counts = new ArrayList<>();
    private long bytes;

    CountedRows(BiFunction<Store.Table, List<byte[]>, FoundKeys> lookup, LongConsumer memory) {
        this.lookup = lookup;
        this.memory = memory;
    }

    void add(Count count) {
        if (bytes + count.bytes() <= MOST_BYTES) {
            counts.add(count);
            bytes += count.bytes();
            memory.accept(count.bytes());
        }
    }

    /** Forgets those of the changes that have been rolled back. */
    void keepBelow(long place) {
        long before = bytes;
        while (!counts.isEmpty() && counts.getLast().place >= place) {
            bytes -= counts.removeLast().bytes();
        }
        if (bytes < before) {
            memory.accept(bytes - before);
        }
    }

    /** Empty, with nothing committed, if a count has become untrue. */
    Optional<Outcome> commit(WriteBuffer buffer, List<Catalog.Writable> tables) {
        if (counts.isEmpty() || buffer.load().isPresent()) {
            // A load can be sent only once, and with all its changes, so a harmless write would refuse it for good.
            return confirmed(counts).map(_ -> buffer.commit(tables, Optional.empty()));
        }
        List<Count> conditions = counts;
        Set<Long> leftOut = new HashSet<>();
        for (int attempt = 0; attempt < MOST_CONDITIONAL_COMMITS; attempt++) {
            List<Write.KeyRead> reads = conditions.stream()
                    .map(count -> new Write.KeyRead(count.table.id(), count.key, count.at))
                    .toList();
            Outcome outcome = buffer.commitWithout(leftOut, tables, reads);
            if (!(outcome instanceof Outcome.Conflict) || conditions.isEmpty()) {
                return Optional.of(outcome);
            }
            conditions.stream().filter(count -> !count.present).forEach(count -> leftOut.add(count.place));
            Optional<List<Count>> renewed =
                    confirmed(conditions.stream().filter(Count::present).toList());
            if (renewed.isEmpty()) {
                return Optional.empty();
            }
            conditions = renewed.get();
        }
        return Optional.of(buffer.commitWithout(leftOut, tables, List.of()));
    }

    /** The same counts as of now, unless one of them no longer holds. */
    private Optional<List<Count>> confirmed(List<Count> earlier) {
        var renewed = new ArrayList<Count>();
        for (List<Count> ofTable : earlier.stream()
                .collect(Collectors.groupingBy(count -> count.table.id()))
                .values()) {
            FoundKeys found = lookup.apply(
                    ofTable.getFirst().table, ofTable.stream().map(Count::key).toList());
            for (int i = 0; i < ofTable.size(); i++) {
                Count count = ofTable.get(i);
                if (found.present()[i] != count.present) {
                    return Optional.empty();
                }
                renewed.add(new Count(count.place, count.table, count.key, count.present, found.point()));
            }
        }
        return Optional.of(renewed);
    }
}
