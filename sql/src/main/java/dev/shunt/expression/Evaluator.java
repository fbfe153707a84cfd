package dev.shunt.expression;

/** An expression compiled to closures. It holds no state, so threads may share it. */
public interface Evaluator {
    Object evaluate(Object[] row);

    /** The same as {@link #evaluate}. Testing for the commonest classes costs less than a call through the interface. */
    static Object valueOf(Evaluator evaluator, Object[] row) {
        if (evaluator instanceof Operands.Slot slot) {
            return row[slot.index()];
        }
        if (evaluator instanceof Operands.Fixed fixed) {
            return fixed.value();
        }
        return evaluator.evaluate(row);
    }

    /** Whether it keeps its one value. It does not for a constant that is much larger than its text, such as {@code repeat('x', 9000)}. */
    default boolean isFolded() {
        return this instanceof Operands.Fixed;
    }

    /** Whether a condition is TRUE, and not FALSE or NULL. */
    default boolean test(Object[] row) {
        return evaluate(row) instanceof Boolean truth && truth;
    }

    /** Evaluation throws {@link SqlException} when a call fails. Compiling never does. */
    static Evaluator strict(Expression expression) {
        return ClosureCompiler.STRICT.compile(expression);
    }

    /**
     * Each call that fails gives NULL in its place, so substituting one expression into another never changes a result.
     * FAILURE_OF still evaluates its argument strictly, and a concatenation that grows too large throws
     * {@link dev.shunt.value.Supervision.Abort}.
     */
    static Evaluator lenient(Expression expression) {
        return ClosureCompiler.LENIENT.compile(expression);
    }
}
