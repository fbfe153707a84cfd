package dev.shunt.planner.clock;

import dev.shunt.algebra.ClockTables;
import dev.shunt.algebra.Graph;
import dev.shunt.algebra.SourceFile;
import dev.shunt.algebra.ViewDefinition;
import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.Dataflow;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.expression.Clock;
import dev.shunt.expression.Expression;
import dev.shunt.sql.decorrelate.Ages;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A graph as it is planned. Its views keep their calls of the clock, until a plan shows that some store would depend on one. */
public final class ClockedGraph {
    public static final int HORIZON_LEVEL = 6;

    private final Graph written;
    private final Expression.Constant start;
    private final Set<String> joined = new HashSet<>();
    private final Set<String> joinedEachSecond = new HashSet<>();

    /** The views whose ages are compared as cutoffs. */
    private final Set<String> restated = new HashSet<>();

    private final Concessions concessions;
    private final Optional<Instant> liveFloor;
    private Optional<Instant> newFloor = Optional.empty();
    private boolean movesFloor;
    private boolean mayRestate;
    private boolean followsOrders;

    /** The views whose state needed the time before it was joined. */
    private final Set<String> suspected = new HashSet<>();

    /** {@code now} counts only if the live version has no clock yet. */
    public ClockedGraph(Graph written, List<SourceFile> sources, Catalog live, Instant now) {
        concessions = new Concessions(sources);
        this.written = written;
        liveFloor = ClockTables.floorIn(live);
        start = live.table(ClockTables.TICKS)
                .map(table -> table.columns().getFirst().defaultValue())
                .orElseGet(() -> Clock.constant(now.truncatedTo(ChronoUnit.SECONDS)));
    }

    /** Lets a view store {@code now() - at > x}. A coordinator below the level of horizons could not plan it again. */
    public ClockedGraph restatingAges(int featureLevel) {
        mayRestate = featureLevel >= HORIZON_LEVEL;
        return this;
    }

    /**
     * Lets views of the last days have {@link Horizons}, if the live version has none.
     *
     * @param time the cluster's. The floor is an hour or two before, so that clocks may be set back by that much and not meet it
     * @param moves whether the live version's are brought up to that time too
     */
    public void at(Instant time, boolean moves) {
        newFloor = Optional.of(time.truncatedTo(ChronoUnit.HOURS).minus(1, ChronoUnit.HOURS));
        movesFloor = moves;
    }

    public Graph graph() {
        Optional<Instant> floor = floor();
        return new Graph(
                written.tables().stream()
                        .map(table ->
                                table.name().equals(ClockTables.TICKS) ? ClockTables.ticksFrom(start, floor) : table)
                        .toList(),
                viewsFrom(floor),
                written.renamings(),
                written.grants());
    }

    /** There is one only while some view needs it, and it rises only if that moves a horizon. */
    private Optional<Instant> floor() {
        Optional<Instant> floor = liveFloor.or(() -> newFloor);
        if (floor.isEmpty() || joined.isEmpty() || viewsFrom(floor).equals(viewsFrom(Optional.empty()))) {
            return Optional.empty();
        }
        boolean moves = movesFloor
                && (newFloor.orElseThrow().isBefore(floor.get())
                        || !viewsFrom(newFloor).equals(viewsFrom(floor)));
        return moves ? newFloor : floor;
    }

    private List<ViewDefinition> viewsFrom(Optional<Instant> floor) {
        return written.views().stream()
                .map(concessions::appliedTo)
                .map(view -> planned(view, floor))
                .toList();
    }

    /** The views whose calls the dataflow would evaluate for a store. */
    public SortedSet<String> storedReaders(Dataflow dataflow) {
        if (!written.views().contains(ClockTables.VIEW)) {
            return new TreeSet<>();
        }
        return dataflow.stores().stream()
                .flatMap(store -> store instanceof Store.Derived derived ? derived.inputs().stream() : Stream.empty())
                .flatMap(input -> input.flow().clockReaders().stream())
                .collect(Collectors.toCollection(TreeSet::new));
    }

    /** The stores that would evaluate a call of the clock. */
    public static List<StoreId> storesOfTime(Dataflow dataflow) {
        return dataflow.stores().stream()
                .filter(store -> store instanceof Store.Derived derived
                        && derived.inputs().stream()
                                .anyMatch(input -> !input.flow().clockReaders().isEmpty()))
                .map(Store::id)
                .toList();
    }

    /**
     * Changes the graph so that its stores may do without calls of the clock. False if nothing is left to try.
     *
     * @param readers the views whose calls are stored. They join the clock, if they do not already
     * @param storing the views that need those stores
     */
    public boolean adapt(Set<String> readers, List<String> storing) {
        if (followsOrders) {
            return joined.addAll(readers) || joinedEachSecond.addAll(readers);
        }
        suspected.addAll(storing);
        return joined.addAll(readers) || restate(readers) || concede(storing) || concede(suspected);
    }

    /**
     * For a graph that has proved acceptable. A view that was so only without a subquery's order gets that back, and is sorted
     * again every second: it may be live, so it cannot be refused. False if there is no such view.
     */
    public boolean restoreOrders() {
        followsOrders = true;
        return concessions.restoreOrders();
    }

    private boolean restate(Set<String> readers) {
        return mayRestate && restated.addAll(readers);
    }

    /** Only the first of them gives way, as the others may just be reading it. */
    private boolean concede(Collection<String> views) {
        for (ViewDefinition view : written.views()) {
            if (views.contains(view.name()) && concessions.makeFor(view)) {
                joined.clear();
                return true;
            }
        }
        return false;
    }

    private ViewDefinition planned(ViewDefinition view, Optional<Instant> floor) {
        if (view.name().equals(ClockTables.LATEST)) {
            return view.with(view.query().rewrite(value -> Clock.at(start, value)));
        }
        return joined.contains(view.name())
                ? view.with(new ClockJoins(joinedEachSecond.contains(view.name()), floor)
                        .rewrite(restated.contains(view.name()) ? Ages.asCutoffs(view.query()) : view.query()))
                : view;
    }
}
