package dev.shunt.estimate;

import dev.shunt.dataflow.Source;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreInput;
import dev.shunt.estimate.sample.ExpressionTimer;
import dev.shunt.estimate.sample.ExpressionTimer.Formulas;
import dev.shunt.estimate.sample.Sample;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Home;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;

/** The steps that the added inputs' expressions take, beyond the simple ones that {@link Steps} allows for. */
final class ExpressionCosts {
    /** The inputs of one scan share their calls, and their join. */
    private record Scan(Source source, OptionalInt fill) {
        static Scan of(StoreInput input) {
            return new Scan(input.flow().source(), input.fill());
        }
    }

    private final Scope scope;
    private final ExpectedContents contents;
    private final ExpressionTimer timer;
    private final IdentityHashMap<StoreInput, Double> stepsPerRow = new IdentityHashMap<>();
    private final Set<Scan> joinsPaidFor = new HashSet<>();

    ExpressionCosts(Scope scope, ExpectedContents contents, ExpressionTimer timer) {
        this.scope = scope;
        this.contents = contents;
        this.timer = timer;
    }

    boolean areTimedBriefly() {
        return timer.isBrief();
    }

    /** For each row of the input's source. {@code passes} is how many times over those rows are in question. */
    double perRow(Store.Derived store, StoreInput input, double passes) {
        Sample rows = contents.of(input.flow().source()).rows();
        if (!stepsPerRow.containsKey(input)) {
            timeScan(Scan.of(input), rows, passes);
        }
        double sorting = store instanceof Store.Ranking ranking
                ? inAll(contents.givenBy(input), Expression.TRUE, ranking.appendedSortValues(), passes)
                : 0;
        return stepsPerRow.get(input) + sorting / Math.max(1, rows.size());
    }

    /** For all the rows of the input's join, which may give none of the pairs that it tests. Its first input pays. */
    double ofJoin(StoreInput input, double passes) {
        if (!joinsPaidFor.add(Scan.of(input))) {
            return 0;
        }
        if (input.flow().source() instanceof Source.LookedUp source) {
            List<Expression> keys = source.lookups().stream()
                    .flatMap(lookup -> lookup.key().stream())
                    .toList();
            return source.sides().stream()
                            .mapToDouble(side -> ofSide(side, passes))
                            .sum()
                    + inAll(contents.pairsTested(source), source.filter(), keys, passes);
        }
        if (!(input.flow().source() instanceof Source.Joined join)) {
            return 0;
        }
        return ofSide(join.left(), passes)
                + ofSide(join.right(), passes)
                + inAll(contents.pairsTested(join), join.condition(), List.of(), passes);
    }

    private void timeScan(Scan scan, Sample rows, double passes) {
        List<StoreInput> inputs = scope.added().values().stream()
                .flatMap(List::stream)
                .filter(input -> Scan.of(input).equals(scan))
                .toList();
        List<Formulas> formulas = inputs.stream()
                .map(input -> formulas(
                        input.flow().filter(),
                        input.flow().columns().stream()
                                .filter(column -> Home.keyOf(column).isEmpty())
                                .toList()))
                .toList();
        double[] nanos = timer.nanosPerRow(rows, formulas, passes * rows.size());
        for (int index = 0; index < nanos.length; index++) {
            stepsPerRow.put(inputs.get(index), nanos[index]);
        }
    }

    private double ofSide(Source.Side side, double passes) {
        return inAll(contents.of(side.store()), side.filter(), side.columns(), passes);
    }

    private double inAll(Sample rows, Expression filter, List<Expression> columns, double passes) {
        double nanos = timer.nanosPerRow(rows, List.of(formulas(filter, columns)), passes * rows.size())[0];
        return rows.size() * nanos;
    }

    private static Formulas formulas(Expression filter, List<Expression> columns) {
        return new Formulas(filter, columns, Steps.FILTER + Steps.feed(columns.size()));
    }
}
