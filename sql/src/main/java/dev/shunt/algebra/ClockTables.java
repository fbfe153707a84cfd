package dev.shunt.algebra;

import dev.shunt.expression.Expression;
import dev.shunt.value.Type;
import java.time.Instant;
import java.util.List;
import java.util.Optional;

/** What a graph gains when a view uses the time. The coordinator logs each second in a table, and a view of one row has the latest. */
public final class ClockTables {
    public static final String TICKS = "shunt.ticks";
    public static final String LATEST = "shunt.clock";

    public static final Relation SCAN = new Relation.Scan(LATEST, List.of(Type.TIMESTAMPTZ));

    /** Until the first tick, its own call stands for the time of planning. */
    public static final ViewDefinition VIEW = new ViewDefinition(
            LATEST, List.of(new Field("now", Type.TIMESTAMPTZ)), latestTick(), "-- The time that views use.");

    private ClockTables() {}

    public static boolean has(String name) {
        return name.equals(TICKS) || name.equals(LATEST);
    }

    /** The time of planning is kept as the column's default, so that later plans find the same. */
    public static TableDefinition ticksFrom(Expression.Constant start, Optional<Instant> floor) {
        return new TableDefinition(
                TICKS,
                List.of(new TableDefinition.ColumnDefinition("at", Type.TIMESTAMPTZ, true, start)),
                List.of(0),
                Optional.empty(),
                floor.map(Instant::toEpochMilli));
    }

    /** The time beyond which the clock never goes back, if views rely on one. */
    public static Optional<Instant> floorIn(Schema schema) {
        return schema.table(TICKS).flatMap(TableDefinition::floorMillis).map(Instant::ofEpochMilli);
    }

    public static boolean isNeededBy(Relation query) {
        return query.expressions().stream().anyMatch(dev.shunt.expression.Clock::isIn)
                || query.inputs().stream().anyMatch(ClockTables::isNeededBy);
    }

    private static Relation latestTick() {
        var time = new Expression.Column(0, Type.TIMESTAMPTZ);
        var latest = new AggregateCall(AggregateCall.Kind.MAX, time, false, Expression.TRUE, Type.TIMESTAMPTZ);
        return new Relation.Project(
                new Relation.Aggregate(new Relation.Scan(TICKS, List.of(Type.TIMESTAMPTZ)), List.of(), List.of(latest)),
                List.of(new Expression.Call(
                        dev.shunt.expression.Function.COALESCE,
                        List.of(time, dev.shunt.expression.Clock.readBy(LATEST)),
                        Type.TIMESTAMPTZ)));
    }
}
