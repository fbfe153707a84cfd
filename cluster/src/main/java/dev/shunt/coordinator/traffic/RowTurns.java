package dev.shunt.coordinator.traffic;

import dev.shunt.coordinator.term.LeaderTerm;
import dev.shunt.protocol.KeysRead;
import dev.shunt.protocol.ToCoordinator.Turn;
import dev.shunt.protocol.WritePart;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Lets one gateway at a time read a row and commit its update, so that none of them meets a conflict. No answer depends on it,
 * as the ledger checks each read. So it is not logged, and a gateway that takes too long loses its turn.
 */
public final class RowTurns {
    static final Duration LONGEST_TURN = Duration.ofSeconds(1);

    private record Waiter(long gateway, CompletableFuture<Void> granted) {}

    private static final class Row {
        final ArrayDeque<Waiter> waiting = new ArrayDeque<>();
        Waiter holder;
        Duration since;

        /** The coordinator then has the write, and answers it within seconds. */
        boolean committing;
    }

    private final Supplier<Duration> clock;
    private final Map<Long, Row> rows = new LinkedHashMap<>();

    public RowTurns(Supplier<Duration> clock) {
        this.clock = clock;
    }

    /** A gateway asks for one turn at a time, so any that it still has is over. */
    public CompletableFuture<Void> take(Turn turn) {
        end(turn);
        var waiter = new Waiter(turn.gateway(), new CompletableFuture<>());
        Row row = rows.computeIfAbsent(turn.hash(), _ -> new Row());
        row.waiting.add(waiter);
        if (row.holder == null) {
            passOn(turn.hash());
        }
        return waiter.granted;
    }

    public void end(Turn turn) {
        held(turn).ifPresent(_ -> passOn(turn.hash()));
    }

    /** If this is the commit of a turn, gives what ends that once the write has been decided. */
    public Optional<Runnable> committing(WritePart part) {
        long[] read = part.commitIf()
                .map(WritePart.Conditions::reads)
                .orElse(KeysRead.NONE)
                .hashes();
        if (read.length != 1) {
            return Optional.empty();
        }
        var turn = new Turn(part.transaction().gateway(), read[0]);
        return held(turn).map(row -> {
            row.committing = true;
            return () -> held(turn).filter(now -> now.committing).ifPresent(_ -> passOn(turn.hash()));
        });
    }

    public void review() {
        Duration now = clock.get();
        rows.entrySet().stream()
                .filter(row -> !row.getValue().committing
                        && now.minus(row.getValue().since).compareTo(LONGEST_TURN) >= 0)
                .map(Map.Entry::getKey)
                .toList()
                .forEach(this::passOn);
    }

    public void refuseAll() {
        List<Waiter> refused =
                rows.values().stream().flatMap(row -> row.waiting.stream()).toList();
        rows.clear();
        refused.forEach(waiter -> waiter.granted.completeExceptionally(LeaderTerm.notCoordinator()));
    }

    private Optional<Row> held(Turn turn) {
        return Optional.ofNullable(rows.get(turn.hash())).filter(row -> row.holder.gateway == turn.gateway());
    }

    private void passOn(long hash) {
        Row row = rows.get(hash);
        row.holder = row.waiting.poll();
        row.since = clock.get();
        row.committing = false;
        if (row.holder == null) {
            rows.remove(hash);
        } else {
            row.holder.granted.complete(null);
        }
    }
}
