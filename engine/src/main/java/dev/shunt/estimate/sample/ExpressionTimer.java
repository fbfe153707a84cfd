package dev.shunt.estimate.sample;

import dev.shunt.expression.Expression;
import dev.shunt.expression.vector.VectorCompiler;
import dev.shunt.expression.vector.VectorEvaluator;
import dev.shunt.value.vector.Batch;
import dev.shunt.value.vector.Vector;
import dev.shunt.value.vector.Vectors;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Times expressions on sampled rows, in batches as a backfill computes them. Cold code, a collection or a busy processor only
 * ever add time. So each batch is timed again and again, for as long as the answer is worth, and its shortest time counts.
 * Only what is computed row by row, or makes text, is timed. Other kernels are counted, as cold ones take a hundred times what they soon will.
 */
public final class ExpressionTimer {
    private static final int ROWS_OF_A_BATCH = 128;

    /** Of the time that all the rows in question seem to take, this part may go into finding out. */
    private static final double PART_FOR_TIMING = 0.005;

    /** For each row, and each call, whether or not it has a kernel. */
    private static final double NANOS_OF_A_CALL = 4;

    /** After so many rows the code has been compiled. */
    private static final double ROWS_TO_WARM_UP = 30_000;

    /** A small sample is a rough guide anyway. */
    private static final double PASSES_TO_WARM_UP = 15;

    /** No more than this part of the rows in question is spent on that. */
    private static final double PART_FOR_WARMING_UP = 0.1;

    /** Nor more than this of one estimate, whose later formulas mostly run the same code. */
    private static final long MOST_NANOS_TO_WARM_UP = 200_000_000;

    private static final long MOST_NANOS_TO_WARM_UP_A_GLANCE = 30_000_000;

    private static final long MOST_NANOS_AT_ONCE = 250_000_000;

    /** After this, one estimate times only {@link #LEAST_BATCHES} of each sample, once. */
    private static final long MOST_NANOS = 600_000_000;

    private static final long MOST_NANOS_OF_A_GLANCE = 100_000_000;

    private static final int LEAST_BATCHES = 4;

    /** The columns are computed for the rows that pass the filter. Up to {@code freeNanos} for each row are not counted. */
    public record Formulas(Expression filter, List<Expression> columns, double freeNanos) {
        boolean callsAnything() {
            return filter instanceof Expression.Call || columns.stream().anyMatch(Expression.Call.class::isInstance);
        }
    }

    private record Compiled(VectorEvaluator filter, List<VectorEvaluator> columns, long calls) {}

    /** Some rows from all over a sample, and the shortest time that each of the formulas has taken on them. */
    private static final class Trial {
        private final List<Object[]> rows;
        private final Map<Integer, Vector> columns = new HashMap<>();
        private final long[] nanos;

        Trial(List<Object[]> rows, int formulas) {
            this.rows = rows;
            nanos = new long[formulas];
            Arrays.fill(nanos, Long.MAX_VALUE);
        }

        Vector column(int index) {
            return columns.computeIfAbsent(
                    index, _ -> Vectors.of(rows.stream().map(row -> row[index]).toArray(), rows.size()));
        }

        boolean tookNoTime() {
            return Arrays.stream(nanos).allMatch(each -> each == 0);
        }
    }

    private final LongSupplier clock;
    private final long nanosToWarmUp;
    private final long mostNanos;
    private long spent;
    private long metered;

    /** {@code clock} gives nanoseconds. If it stands still, calls are only counted. */
    public ExpressionTimer(LongSupplier clock) {
        this(clock, MOST_NANOS_TO_WARM_UP, MOST_NANOS);
    }

    private ExpressionTimer(LongSupplier clock, long nanosToWarmUp, long mostNanos) {
        this.mostNanos = mostNanos;
        this.clock = clock;
        this.nanosToWarmUp = nanosToWarmUp;
    }

    /** For an {@code apply} that is waiting. It errs toward too much, and no refusal rests on it. */
    public static ExpressionTimer forAGlance(LongSupplier clock) {
        return new ExpressionTimer(clock, MOST_NANOS_TO_WARM_UP_A_GLANCE, MOST_NANOS_OF_A_GLANCE);
    }

    /** Whether it is for a glance, which leaves most code no time to be compiled. */
    public boolean isBrief() {
        return mostNanos < MOST_NANOS;
    }

    /**
     * The nanoseconds that each of the formulas takes for a row. The first that needs a call pays for it.
     *
     * @param rowsInQuestion how many rows they will be computed for
     */
    public double[] nanosPerRow(Sample sample, List<Formulas> formulas, double rowsInQuestion) {
        if (sample.rows().isEmpty() || formulas.stream().noneMatch(Formulas::callsAnything)) {
            return new double[formulas.size()];
        }
        var compiler = new VectorCompiler(this::meter);
        List<Compiled> compiled =
                formulas.stream().map(each -> compile(each, compiler)).toList();
        double warmUpRows = Math.min(
                Math.min(ROWS_TO_WARM_UP, PASSES_TO_WARM_UP * sample.rows().size()),
                PART_FOR_WARMING_UP * rowsInQuestion);
        int count = Math.ceilDiv(sample.rows().size(), ROWS_OF_A_BATCH);
        var trials = new ArrayList<Trial>();
        long start = clock.getAsLong();
        for (int runs = 1; ; runs++) {
            if (runs <= count) {
                trials.add(trial(sample, runs - 1, count, formulas.size()));
            }
            Trial trial = trials.get((runs - 1) % count);
            // Under a limit of its own, as long values are let go after each batch.
            var _ = SampleLimit.call(() -> run(trial, compiled));
            double[] nanos = mean(trials, formulas, compiled);
            long took = clock.getAsLong() - start;
            double inAll = Arrays.stream(nanos).sum();
            boolean hasNothingToGain = inAll == 0 || trials.stream().allMatch(Trial::tookNoTime);
            boolean isWarm = (double) runs * ROWS_OF_A_BATCH >= warmUpRows || spent + took > nanosToWarmUp;
            boolean isSure = isWarm && took >= PART_FOR_TIMING * rowsInQuestion * inAll;
            boolean settled = spent + took > mostNanos
                    ? runs >= Math.min(count, LEAST_BATCHES)
                    : runs >= count && (hasNothingToGain || isSure);
            if (settled || took > MOST_NANOS_AT_ONCE) {
                spent += took;
                return nanos;
            }
        }
    }

    private static Compiled compile(Formulas formulas, VectorCompiler compiler) {
        long earlier = compiler.calls();
        VectorEvaluator filter = compiler.compile(formulas.filter);
        List<VectorEvaluator> columns =
                formulas.columns.stream().map(compiler::compile).toList();
        return new Compiled(filter, columns, compiler.calls() - earlier);
    }

    private Vector meter(Supplier<Vector> call) {
        long start = clock.getAsLong();
        Vector result = call.get();
        metered += clock.getAsLong() - start;
        return result;
    }

    private static Trial trial(Sample sample, int first, int stride, int formulas) {
        return new Trial(
                IntStream.iterate(first, row -> row < sample.rows().size(), row -> row + stride)
                        .mapToObj(row -> sample.rows().get(row).values())
                        .toList(),
                formulas);
    }

    private Trial run(Trial trial, List<Compiled> compiled) {
        Batch batch = Batch.of(trial.rows.size(), trial::column);
        for (int index = 0; index < compiled.size(); index++) {
            metered = 0;
            Batch passed = batch.where(compiled.get(index).filter.evaluate(batch));
            if (passed.size() > 0) {
                compiled.get(index).columns.forEach(column -> column.evaluate(passed));
            }
            trial.nanos[index] = Math.min(trial.nanos[index], metered);
        }
        return trial;
    }

    private static double[] mean(List<Trial> trials, List<Formulas> formulas, List<Compiled> compiled) {
        double rows = trials.stream().mapToInt(trial -> trial.rows.size()).sum();
        return IntStream.range(0, formulas.size())
                .mapToDouble(index -> Math.max(
                        0,
                        trials.stream().mapToLong(trial -> trial.nanos[index]).sum() / rows
                                + NANOS_OF_A_CALL * compiled.get(index).calls
                                - formulas.get(index).freeNanos))
                .toArray();
    }
}
