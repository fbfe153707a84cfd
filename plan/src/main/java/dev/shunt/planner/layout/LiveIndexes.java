package dev.shunt.planner.layout;

import dev.shunt.planner.form.Identity;
import dev.shunt.planner.form.Rows;
import dev.shunt.planner.form.Term;
import dev.shunt.planner.layout.Precedent.LiveIndex;
import dev.shunt.planner.layout.Precedent.LiveJoin;
import dev.shunt.planner.wiring.Port;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** What the live indexes would save one view. */
record LiveIndexes(Precedent precedent, String view, ViewChange change) {
    /** What it takes to get an index, as a share of building it. */
    enum Price {
        LIVE(0),
        /** A live one differs only in filters, or in joins further up. */
        PATCHED(0.25),
        NEW(1);

        final double share;

        Price(double share) {
            this.share = share;
        }
    }

    /** Over that of patching both sides, and under that of a join that is like no live one. */
    private static final double COST_OF_ANOTHER_FRINGE = 0.75;

    Price price(IndexedRows rows, List<Identity> columns) {
        List<LiveIndex> alike = precedent.indexesLike(rows);
        if (alike.stream()
                .anyMatch(index -> index.rows().equals(rows) && index.columns().containsAll(columns))) {
            return Price.LIVE;
        }
        boolean patchable = alike.stream()
                .anyMatch(index -> index.rows().likeness().equals(rows.likeness())
                        && outlines(index.columns()).containsAll(outlines(columns))
                        && precedent.serves(index.store(), view));
        return patchable ? Price.PATCHED : Price.NEW;
    }

    /** Of an index of {@code wider} rows that serves the request. */
    Price price(IndexRequest request, Rows wider) {
        return price(request.of(wider).indexed(), ids(request.columnsWithin(wider)));
    }

    /**
     * The rows of a live index that lacks some of the request's conditions, which can then be tested on reading. So the
     * parts of a view that is split by a predicate share its indexes. A view whose own filter has narrowed gets a
     * smaller index instead, as nothing may need the other rows any more.
     */
    Optional<Rows> widerThan(IndexRequest request) {
        if (change == ViewChange.ROWS) {
            return Optional.empty();
        }
        return precedent.indexesLike(request.indexed()).stream()
                .map(index -> request.rows()
                        .keeping(condition -> index.rows().conditions().contains(condition.id())))
                .filter(wider -> price(request, wider) == Price.LIVE)
                .findFirst();
    }

    /**
     * What it costs a view that changes to join other stores than it did. A patch compares the old join with the
     * new one row by row, so what the join feeds could then only be built anew.
     */
    double costOfDeparting(BinaryJoin join) {
        if (change == ViewChange.NONE) {
            return 0;
        }
        var sides = new LiveJoin(join.likeness(Port.LEFT), join.likeness(Port.RIGHT));
        Set<LiveJoin> before = precedent.joinsBehind(view);
        if (before.contains(sides)) {
            return 0;
        }
        return before.stream()
                        .anyMatch(live -> live.left().outline() == sides.left().outline()
                                && live.right().outline() == sides.right().outline())
                ? COST_OF_ANOTHER_FRINGE
                : Price.NEW.share;
    }

    /** Whether the view depends on a live join that has such a side. */
    boolean wasJoined(Likeness side) {
        return precedent.joinsBehind(view).stream()
                .anyMatch(live ->
                        live.left().outline() == side.outline() || live.right().outline() == side.outline());
    }

    static List<Identity> ids(List<Term> terms) {
        return terms.stream().map(Term::id).toList();
    }

    private static Set<Long> outlines(List<Identity> columns) {
        return columns.stream().map(Identity::outline).collect(Collectors.toSet());
    }
}
