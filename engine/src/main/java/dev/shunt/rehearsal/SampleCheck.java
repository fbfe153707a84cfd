package dev.shunt.rehearsal;

import dev.shunt.algebra.ViewDefinition;
import dev.shunt.database.Snapshot;
import dev.shunt.dataflow.RowChange;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.engine.guard.BackgroundGuard;
import dev.shunt.planner.GraphVersion;
import dev.shunt.planner.Plan;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries a plan out in a {@link Sandbox} on some {@link RealRows}, and compares all rows of some views with their SQL. It needs nothing of
 * the real build, and so runs beside it. No store but the tables is read, so it shares none of the plan's short cuts.
 * See journal/checks-on-a-sample.md.
 */
public final class SampleCheck {
    private static final Logger LOG = LoggerFactory.getLogger(SampleCheck.class);

    /** The rows of each table, times the columns of all stores and views. */
    private static final int VALUES = 600_000;

    private static final int LEAST_ROWS = 250;
    private static final int MOST_ROWS = 5_000;

    /** Views that stay empty are tried again with larger groups, as they may wait for one. */
    private static final List<Integer> CROWDINGS = List.of(1, 8, 64);

    /** @param examples some rows of each view that had any, and was right */
    public record Result(Optional<WrongView> wrong, Map<String, List<Object[]>> examples) {
        public static final Result NOTHING = new Result(Optional.empty(), Map.of());
    }

    private final GraphVersion live;
    private final Plan plan;
    private final Excerpt excerpt;

    /** {@code views} are of the plan's next version. */
    public SampleCheck(GraphVersion live, Plan plan, List<ViewDefinition> views) {
        this.live = live;
        this.plan = plan;
        excerpt = Excerpt.of(
                live, plan, views.stream().limit(Rehearser.MOST_VIEWS).toList());
    }

    /** The live tables that the views are computed from. */
    public Set<StoreId> tables() {
        return excerpt.before().stores().stream()
                .filter(Store.Table.class::isInstance)
                .map(Store::id)
                .collect(Collectors.toSet());
    }

    /**
     * Blocks, until the thread is interrupted.
     *
     * @param snapshot of the live version
     * @throws dev.shunt.value.SqlException if that has lost its point
     */
    public Result run(Snapshot snapshot) {
        var rows = new RealRows(
                snapshot, tables(), Math.clamp(VALUES / Math.max(1, excerpt.width()), LEAST_ROWS, MOST_ROWS));
        var joins = new JoinedColumns(excerpt.after(), plan.next().catalog());
        var examples = new HashMap<String, List<Object[]>>();
        for (int crowding : CROWDINGS) {
            List<ViewDefinition> left = excerpt.views().stream()
                    .filter(view -> !examples.containsKey(view.name()))
                    .toList();
            Optional<WrongView> wrong = left.isEmpty()
                    ? Optional.empty()
                    : compare(Excerpt.of(live, plan, left), rows.folded(joins, crowding), examples);
            if (wrong.isPresent()) {
                return new Result(wrong, Map.of());
            }
        }
        return new Result(Optional.empty(), examples);
    }

    private Optional<WrongView> compare(Excerpt part, List<RowChange> rows, Map<String, List<Object[]>> examples) {
        try {
            return Rehearser.guarded(() -> RehearsalRun.onRealRows(
                    live, plan.next(), part, rows, (view, all) -> examples.put(view, SpotCheck.someOf(all))));
        } catch (CompletionException | BackgroundGuard.Overrun tooMuch) {
            LOG.debug("could not carry a plan out on {} real rows", rows.size(), tooMuch);
            return Optional.empty();
        }
    }
}
