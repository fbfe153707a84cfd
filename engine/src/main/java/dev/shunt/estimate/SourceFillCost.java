package dev.shunt.estimate;

import dev.shunt.change.Budget;
import dev.shunt.change.Estimate;
import dev.shunt.dataflow.Catalog;
import dev.shunt.estimate.sample.SampledRows;
import dev.shunt.topology.ClusterShape;
import java.util.List;
import java.util.stream.Stream;

/** What it takes a source to write every row of some tables again, with new columns. See journal/filling-a-sources-column.md. */
public record SourceFillCost(List<Fill> fills) {
    public static final SourceFillCost NONE = new SourceFillCost(List.of());

    /** Between PostgreSQL's rate and Kafka's. */
    private static final double ROWS_PER_SECOND = 180_000;

    private static final double BYTES_PER_SECOND = 20 << 20;
    /** The source starts again, and waits for its stream. */
    private static final double FIXED_SECONDS = 2;
    /** The new values' size is not known here, and the origin's speed only from a sample. */
    private static final double DOUBT = 4;

    private static final double FAILOVER_SECONDS = 20;
    private static final long MEMORY_BYTES = 32 << 20;

    public record Fill(Catalog.Writable table, Observations observed, OriginSpeed origin) {}

    /** The forecast of the rest of the migration, with these fills. Nothing is learnt from such a one. */
    public Forecast addedTo(Forecast rest, Budget budget) {
        Forecast sum = rest;
        for (Fill fill : fills) {
            sum = addedTo(
                    sum,
                    fill.table,
                    fill.observed,
                    fill.origin,
                    budget.cpuShare().orElse(1.0));
        }
        return sum;
    }

    private static Forecast addedTo(
            Forecast rest, Catalog.Writable table, Observations observed, OriginSpeed origin, double cpuShare) {
        List<SampledRows> samples = observed.samples().get(table.store().id());
        long rows = Math.round(samples.stream().mapToDouble(SampledRows::rows).sum());
        double bytes = samples.stream().mapToDouble(SampledRows::bytes).sum();
        double reading = origin.records().orElse(rows) * origin.secondsPerRecord();
        double seconds = FIXED_SECONDS + (reading + rows / ROWS_PER_SECOND + bytes / BYTES_PER_SECOND) / cpuShare;
        ClusterShape shape = observed.shape();
        long disk = (long) (bytes * shape.replicaCount() / shape.nodes().size());
        var own = new Estimate.Table(
                table.definition().name(),
                rows,
                rows,
                seconds,
                DOUBT * seconds + FAILOVER_SECONDS,
                // A Kafka source also keeps all the keys and new values on the coordinator's node.
                (long) (DOUBT * disk + bytes),
                MEMORY_BYTES,
                0,
                0);
        return new Forecast(
                sum(rest.estimate(), own),
                rest.pacing(),
                rest.upkeepShare(),
                rest.bestDay(),
                rest.peakBytes() + disk,
                rest.secondsBack());
    }

    private static Estimate sum(Estimate rest, Estimate.Table fill) {
        return new Estimate(
                rest.seconds() + fill.seconds(),
                rest.upperSeconds() + fill.upperSeconds(),
                rest.rowsRead() + fill.rowsRead(),
                rest.rowsWritten() + fill.rowsWritten(),
                rest.diskBytes() + fill.diskBytes(),
                rest.memoryBytes() + fill.memoryBytes(),
                rest.upkeep(),
                Estimate.Basis.NONE,
                Stream.concat(Stream.of(fill), rest.tables().stream()).toList());
    }
}
