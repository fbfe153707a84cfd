package dev.shunt.expression.vector;

import static dev.shunt.expression.Function.AND;
import static dev.shunt.expression.Function.BTRIM;
import static dev.shunt.expression.Function.CASE;
import static dev.shunt.expression.Function.CAST;
import static dev.shunt.expression.Function.COALESCE;
import static dev.shunt.expression.Function.CONCAT;
import static dev.shunt.expression.Function.CONCATENATE;
import static dev.shunt.expression.Function.CONCAT_WS;
import static dev.shunt.expression.Function.EQUAL;
import static dev.shunt.expression.Function.ILIKE;
import static dev.shunt.expression.Function.IS_NULL;
import static dev.shunt.expression.Function.LEFT;
import static dev.shunt.expression.Function.LENGTH;
import static dev.shunt.expression.Function.LESS;
import static dev.shunt.expression.Function.LIKE;
import static dev.shunt.expression.Function.LOWER;
import static dev.shunt.expression.Function.LTRIM;
import static dev.shunt.expression.Function.MD5;
import static dev.shunt.expression.Function.NOT;
import static dev.shunt.expression.Function.NOT_EQUAL;
import static dev.shunt.expression.Function.NULLIF;
import static dev.shunt.expression.Function.OR;
import static dev.shunt.expression.Function.REPLACE;
import static dev.shunt.expression.Function.RTRIM;
import static dev.shunt.expression.Function.SPLIT_PART;
import static dev.shunt.expression.Function.STRPOS;
import static dev.shunt.expression.Function.SUBSTR;
import static dev.shunt.expression.Function.UPPER;

import dev.shunt.expression.Evaluator;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expression.Call;
import dev.shunt.expression.Expressions;
import dev.shunt.expression.Kernel;
import dev.shunt.value.LongValues;
import dev.shunt.value.Supervision;
import dev.shunt.value.vector.Batch;
import dev.shunt.value.vector.Utf8Vector;
import dev.shunt.value.vector.Vector;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Compiles expressions over the same rows. A call that appears several times among them is computed once for each batch.
 * Views are inlined into their readers, so one price formula may well appear twenty times.
 */
public final class VectorCompiler {
    /** Their kernels take texts as bytes. */
    private static final Set<dev.shunt.expression.Function> OF_BYTES = EnumSet.of(
            LOWER,
            UPPER,
            COALESCE,
            IS_NULL,
            NOT,
            CONCATENATE,
            CONCAT,
            CONCAT_WS,
            MD5,
            EQUAL,
            NOT_EQUAL,
            LIKE,
            ILIKE,
            LENGTH,
            STRPOS,
            SUBSTR,
            LEFT,
            SPLIT_PART,
            BTRIM,
            LTRIM,
            RTRIM,
            REPLACE,
            AND,
            OR,
            CASE,
            NULLIF,
            LESS);

    /** Even with their kernels they are too dear to compute for rows that do not need them, and a long result can stop the work. */
    private static final Set<dev.shunt.expression.Function> MAKE_TEXT =
            EnumSet.of(CONCATENATE, CONCAT, CONCAT_WS, MD5, REPLACE);

    private final Map<Expression, VectorEvaluator> compiled = new HashMap<>();
    /** Hashing an expression takes as long as it is deep, so those that were met before are found by identity. */
    private final IdentityHashMap<Expression, VectorEvaluator> met = new IdentityHashMap<>();

    private final Set<VectorEvaluator> dear = new HashSet<>();
    private final Meter meter;

    /** Runs each call that is computed row by row or that makes text, once its arguments are there. */
    public interface Meter {
        Vector run(Supplier<Vector> call);
    }

    public VectorCompiler() {
        this(Supplier::get);
    }

    public VectorCompiler(Meter meter) {
        this.meter = meter;
    }

    /** How many different calls have been compiled. */
    public long calls() {
        return compiled.keySet().stream().filter(Call.class::isInstance).count();
    }

    public VectorEvaluator compile(Expression expression) {
        VectorEvaluator evaluator = met.containsKey(expression) ? met.get(expression) : compiled.get(expression);
        if (evaluator == null) {
            evaluator = compileAnew(expression);
            compiled.put(expression, evaluator);
        }
        met.put(expression, evaluator);
        return evaluator;
    }

    private VectorEvaluator compileAnew(Expression expression) {
        if (expression instanceof Expression.Column column) {
            return batch -> batch.column(column.index());
        }
        if (!(expression instanceof Call call) || Expressions.columns(call).isEmpty()) {
            return constant(Evaluator.lenient(expression));
        }
        Optional<FieldReader> field = FieldReader.of(call);
        if (field.isPresent()) {
            return remembered(field.get()::evaluate, true);
        }
        if (RowByRow.isBestTakenWhole(call)) {
            VectorEvaluator whole = RowByRow.whole(call, meter);
            Kernel ofBytes = needsNoStrings(call) ? Kernel.of(call, new OperandCompiler()) : null;
            if (ofBytes == null) {
                return remembered(whole::evaluate, isOnlyLogic(call));
            }
            int column = Expressions.columns(call).nextSetBit(0);
            return remembered(
                    batch -> {
                        Vector result = batch.column(column) instanceof Utf8Vector ? ofBytes.apply(batch) : null;
                        return result == null ? whole.evaluate(batch) : result;
                    },
                    isOnlyLogic(call));
        }
        var operands = new OperandCompiler();
        Kernel kernel = Kernel.of(call, operands);
        VectorEvaluator byRow = RowByRow.outermost(call, this, meter);
        if (kernel == null) {
            return remembered(byRow::evaluate, false);
        }
        boolean isDear = MAKE_TEXT.contains(call.function()) || parsesText(call);
        Kernel inBatches = isDear ? metered(kernel, operands.all) : kernel;
        Function<Batch, Vector> computation = batch -> {
            Vector result = inBatches.apply(batch);
            return result == null ? byRow.evaluate(batch) : result;
        };
        return remembered(
                isDear ? new OncePerRun(Expressions.columns(call), computation) : computation,
                operands.allCheap && !isDear);
    }

    /** It is dear for each row that fails, and a CASE often keeps just those from it. */
    private static boolean parsesText(Call call) {
        return call.function() == CAST && call.argument(0).type().kind().textual();
    }

    /** The batch remembers the operands, so only the call's own time counts. */
    private Kernel metered(Kernel kernel, List<VectorEvaluator> operands) {
        return batch -> {
            operands.forEach(operand -> operand.evaluate(batch));
            return meter.run(() -> kernel.apply(batch));
        };
    }

    /** One that is too large to keep is computed for each batch, and counts against the work that the batch is for. */
    private static VectorEvaluator constant(Evaluator evaluator) {
        if (evaluator.isFolded()) {
            return new Repeated(evaluator.evaluate(new Object[0]));
        }
        return batch -> {
            Object value = evaluator.evaluate(new Object[0]);
            Supervision.hold(LongValues.bytesOf(value));
            return Vector.repeating(value, batch.size());
        };
    }

    private VectorEvaluator remembered(Function<Batch, Vector> computation, boolean cheap) {
        VectorEvaluator evaluator = batch -> batch.remember(computation);
        if (!cheap) {
            dear.add(evaluator);
        }
        return evaluator;
    }

    private static boolean needsNoStrings(Expression part) {
        return !(part instanceof Call call)
                || ((OF_BYTES.contains(call.function()) || parsesText(call))
                        && call.arguments().stream().allMatch(VectorCompiler::needsNoStrings));
    }

    private static boolean isOnlyLogic(Expression part) {
        return !(part instanceof Call call)
                || (call.function().descriptor().isLogic()
                        && call.arguments().stream().allMatch(VectorCompiler::isOnlyLogic));
    }

    /** Compiles what one kernel asks for. */
    private final class OperandCompiler implements Kernel.Compiler {
        private final List<VectorEvaluator> all = new ArrayList<>();
        private boolean allCheap = true;

        @Override
        public Kernel compile(Expression expression) {
            allCheap &= isCheap(expression);
            all.add(VectorCompiler.this.compile(expression));
            return all.getLast()::evaluate;
        }

        @Override
        public Kernel byRow(Call call) {
            return RowByRow.whole(call, meter)::evaluate;
        }

        @Override
        public boolean isCheap(Expression expression) {
            return !dear.contains(VectorCompiler.this.compile(expression));
        }
    }
}
