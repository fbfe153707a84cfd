package dev.shunt.estimate;

import dev.shunt.algebra.Expiry;
import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.Catalog.Writable;
import dev.shunt.dataflow.StoreId;
import dev.shunt.estimate.sample.Depth;
import dev.shunt.estimate.sample.Sample;
import dev.shunt.estimate.sample.SampledRows;
import dev.shunt.expression.Evaluator;
import dev.shunt.expression.Expression;
import dev.shunt.planner.GraphVersion;
import dev.shunt.planner.Plan;
import dev.shunt.planner.tables.PeriodChanges;
import java.math.BigDecimal;
import java.math.MathContext;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;

/** Counts, on samples, the rows that a plan's new retentions would expire at once. A table that the plan copies to another store is left out. */
public final class ExpiringRows {
    private static final int SAMPLED_ROWS = 10_000;
    private static final MathContext SHOWN_DIGITS = new MathContext(2);

    private final Catalog live;
    private final Catalog next;
    private final List<Writable> tables;

    public ExpiringRows(GraphVersion from, Plan plan) {
        live = from.catalog();
        next = plan.next().catalog();
        tables = next.tables().values().stream()
                .filter(table -> live.counterpartOf(table)
                        .filter(old -> old.store().id().equals(table.store().id()))
                        .flatMap(old -> PeriodChanges.lossBetween(old, table))
                        .isPresent())
                .toList();
    }

    public List<StoreId> stores() {
        return tables.stream().map(table -> table.store().id()).toList();
    }

    public static Depth depth(int shards) {
        return Depth.onAllShards(SAMPLED_ROWS, shards);
    }

    /** A sentence for each table, by its next name. */
    public Map<String, String> inWords(Map<StoreId, List<SampledRows>> samples, Instant now) {
        return tables.stream()
                .collect(Collectors.toMap(
                        table -> table.definition().name(),
                        table -> inWords(table, samples.get(table.store().id()), now)));
    }

    private String inWords(Writable table, List<SampledRows> runs, Instant now) {
        Expiry expiry = table.definition().expiry().orElseThrow();
        Expression time = next.relations()
                .get(table.definition().name())
                .flows()
                .getFirst()
                .columns()
                .get(expiry.column());
        long cutoff = expiry.cutoffAt(now, time.type());
        var evaluator = Evaluator.strict(time);
        Sample sample =
                Sample.of(table.store(), live.counterpartOf(table).orElseThrow().store(), runs);
        double due = sample.rows().stream()
                .filter(row -> Expiry.positionOf(evaluator.evaluate(row.values())) < cutoff)
                .mapToDouble(Sample.Row::weight)
                .sum();
        if (runs.stream().allMatch(run -> run.weight() == 1)) {
            return String.format(Locale.ROOT, "Today that is %,.0f of its %,.0f rows.", due, sample.size());
        }
        return due == 0
                ? "A sample found none among its %s rows, so today that is few or none."
                        .formatted(rounded(sample.size()))
                : "Today that is about %s of its %s rows.".formatted(rounded(due), rounded(sample.size()));
    }

    private static String rounded(double rows) {
        return String.format(
                Locale.ROOT,
                "%,d",
                BigDecimal.valueOf(Math.ceil(rows)).round(SHOWN_DIGITS).longValue());
    }
}
