package dev.shunt.planner.reuse;

import dev.shunt.planner.layout.Design;
import dev.shunt.planner.layout.GroupDesign;
import dev.shunt.planner.layout.RowDesign;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.stream.IntStream;

/**
 * Places a design that {@linkplain Design#stands stands}: it is the live store, with its live inputs and its label.
 *
 * <p>Safety: equal identities mean equal contents. {@link Neighbours} has every design laid out that the store lacks a column of.
 */
final class StandingStores {
    private StandingStores() {}

    static PlacedStore place(Design design, LiveState live) {
        return switch (design) {
            case GroupDesign groups -> {
                Label holder = KeepGroups.holderOf(groups, live).orElseThrow();
                yield new PlacedStore(holder.store(), columnsOf(groups, holder).orElseThrow());
            }
            case RowDesign rows -> {
                Label holder = KeepRows.holderOf(rows, live).orElseThrow();
                yield new PlacedStore(holder.store(), KeepRows.positionsIn(holder, rows));
            }
        };
    }

    /** Where the live groups have the design's keys and accumulators. Empty if they lack one. */
    static Optional<List<Integer>> columnsOf(GroupDesign design, Label holder) {
        var columns = new ArrayList<>(
                IntStream.range(0, design.shape().keyWidth()).boxed().toList());
        for (GroupDesign.Column column : design.columns()) {
            OptionalInt found = holder.find(column.cell().stateId());
            if (found.isEmpty()) {
                return Optional.empty();
            }
            columns.add(found.getAsInt());
        }
        return Optional.of(List.copyOf(columns));
    }
}
