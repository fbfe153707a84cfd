package dev.shunt.expression.vector;

import dev.shunt.expression.Evaluator;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expressions;
import dev.shunt.value.vector.Batch;
import dev.shunt.value.vector.Vector;
import dev.shunt.value.vector.VectorBuilder;
import java.util.Arrays;

/** Runs the row evaluator: once for each entry if it reads just one column with a small dictionary, else for each row. */
final class RowByRow implements VectorEvaluator {
    private final Expression expression;
    private final int[] inputs;
    private final Evaluator evaluator;

    RowByRow(Expression expression) {
        this.expression = expression;
        this.inputs = Expressions.columns(expression).stream().toArray();
        this.evaluator =
                Evaluator.lenient(Expressions.remap(expression, column -> Arrays.binarySearch(inputs, column)));
    }

    /** Whether it is a function of one text column. Its dictionary then saves more than any kernel could. */
    boolean readsOnlyText() {
        return inputs.length == 1 && readsText(expression);
    }

    private static boolean readsText(Expression part) {
        return part instanceof Expression.Call call
                ? call.arguments().stream().anyMatch(RowByRow::readsText)
                : part instanceof Expression.Column && part.type().kind().textual();
    }

    @Override
    public Vector evaluate(Batch batch) {
        var columns = new Vector[inputs.length];
        Arrays.setAll(columns, input -> batch.column(inputs[input]));
        var row = new Object[inputs.length];
        if (inputs.length == 1
                && columns[0] instanceof Vector.Coded coded
                && coded.dictionary().length < batch.size()) {
            var results = new VectorBuilder(coded.dictionary().length);
            for (Object entry : coded.dictionary()) {
                row[0] = entry;
                results.add(evaluator.evaluate(row));
            }
            return results.build().select(coded.codes(), batch.size());
        }
        var results = new VectorBuilder(batch.size());
        for (int index = 0; index < batch.size(); index++) {
            for (int input = 0; input < row.length; input++) {
                row[input] = columns[input].get(index);
            }
            results.add(evaluator.evaluate(row));
        }
        return results.build();
    }
}
