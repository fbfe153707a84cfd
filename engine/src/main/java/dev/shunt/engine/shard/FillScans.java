package dev.shunt.engine.shard;

import dev.shunt.dataflow.FillBudget;
import dev.shunt.engine.program.SourceNode;
import dev.shunt.engine.program.SourceNode.FillNode;
import dev.shunt.engine.program.SourceNode.Input;
import dev.shunt.engine.row.Change;
import dev.shunt.engine.row.Keys;
import dev.shunt.engine.row.RowScan;
import dev.shunt.engine.store.StoreReader;
import dev.shunt.engine.store.TableLayout;
import dev.shunt.storage.StateReader;
import dev.shunt.topology.ShardId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.function.LongUnaryOperator;

/** Spends one shard's budget for one epoch on the fills, in the order in which it is asked to. */
final class FillScans {
    private final ShardId shard;
    private final StateReader state;
    private final SpaceReconciler spaces;
    private final FillCursors cursors;
    private final Outgoing outgoing;
    private final Map<Integer, Long> scanned = new TreeMap<>();
    private final FillBudget allowed;
    private long budget;

    FillScans(
            ShardId shard,
            StateReader state,
            SpaceReconciler spaces,
            FillCursors cursors,
            Outgoing outgoing,
            FillBudget allowed) {
        this.shard = shard;
        this.state = state;
        this.spaces = spaces;
        this.cursors = cursors;
        this.outgoing = outgoing;
        this.allowed = allowed;
        this.budget = allowed.rows();
    }

    boolean hasBudget() {
        return budget > 0;
    }

    /** Offers what is left of the budget, if anything, to work for a fill that says how much it took. */
    void spend(int fill, LongUnaryOperator work) {
        if (hasBudget()) {
            long price = allowed.surchargeOf(fill);
            budget -= work.applyAsLong(Math.ceilDiv(budget, price)) * price;
        }
    }

    int bulk() {
        return allowed.bulk();
    }

    /** Whether the fill scanned in this epoch, and so many partial aggregates could cost more to apply than its budget. */
    boolean outran(int fill, int partials) {
        return allowed.bulk() > 1 && scanned.containsKey(fill) && partials > allowed.rows();
    }

    Map<Integer, Long> scannedByFill() {
        return scanned;
    }

    /**
     * Goes on with a source's fills, once its changes of this epoch have been fed. Fills at one cursor share a scan.
     *
     * @param arrivals the rows that the source's stores gained in this epoch. A scan under way may read as many on top
     *     of the budget, so it gains on the end however fast keys are added ahead of it. They would have cost as much
     *     had the fill been finished
     */
    void advance(SourceNode source, LongSupplier arrivals) {
        Map<FillCursor, List<FillNode>> byCursor = new TreeMap<>();
        for (FillNode fill : source.fills()) {
            if (!cursors.of(fill.id()).finished()) {
                byCursor.computeIfAbsent(cursors.of(fill.id()), _ -> new ArrayList<>())
                        .add(fill);
            }
        }
        byCursor.forEach((cursor, fills) -> {
            if (hasBudget()) {
                long extra = cursor.started() ? Math.min(arrivals.getAsLong(), Long.MAX_VALUE - budget) : 0;
                FillCursor reached = switch (source.input()) {
                    case Input.Unit _ -> giveUnit(fills);
                    case Input.Stored stored
                    when stored.layout() instanceof TableLayout table -> scanTable(table, fills, cursor, extra);
                    case Input.Stored stored -> scan(stored.layout(), fills, cursor, extra);
                    case Input.Values values -> scan(values.values().layout(spaces::overflow), fills, cursor, extra);
                    case Input.Joined joined -> scan(joined.join(), fills, cursor, extra);
                };
                fills.forEach(fill -> cursors.move(fill.id(), reached));
            }
        });
    }

    private FillCursor giveUnit(List<FillNode> fills) {
        if (shard.number() == 0) {
            feed(fills, List.of(Change.at(Keys.EMPTY, null, new Object[0], 1)));
        }
        return FillCursor.END;
    }

    /** An entry is charged once for each input, as feeding a row costs several times more than reading it. */
    private FillCursor scan(StoreReader layout, List<FillNode> fills, FillCursor from, long extra) {
        long price = priceOf(fills);
        long limit = Math.ceilDiv(budget, price) + extra;
        try (RowScan rows = layout.scan(state, new RowScan.Range(Keys.EMPTY, from.next(), limit))) {
            Batcher batcher = new Batcher(batch -> feed(fills, batch));
            while (rows.next()) {
                batcher.accept(Change.at(rows.position(), null, rows.row(), rows.count()));
            }
            batcher.flush();
            budget -= Math.max(0, rows.entriesRead() - extra) * price;
            fills.forEach(fill -> scanned.merge(fill.id(), rows.entriesRead(), Long::sum));
            return FillCursor.at(rows.stoppedAt());
        }
    }

    private long priceOf(List<FillNode> fills) {
        return fills.stream()
                .mapToLong(fill -> fill.inputs().size() * allowed.surchargeOf(fill.id()))
                .sum();
    }

    private FillCursor scanTable(TableLayout table, List<FillNode> fills, FillCursor from, long extra) {
        long price = priceOf(fills);
        long limit = Math.ceilDiv(budget, price) + extra;
        var piece = new TablePiece(
                table,
                outgoing,
                fills.stream().flatMap(fill -> fill.inputs().stream()).toList(),
                allowed.bulk());
        FillCursor reached = piece.scan(state, from, limit);
        budget -= Math.max(0, piece.charge() - extra) * price;
        fills.forEach(fill -> scanned.merge(fill.id(), piece.rowsRead(), Long::sum));
        return reached;
    }

    private void feed(List<FillNode> fills, List<Change> rows) {
        fills.forEach(fill -> fill.inputs().forEach(input -> outgoing.feed(input, rows, FillCursor.END)));
    }
}
