package dev.shunt.expression;

import dev.shunt.value.vector.Batch;
import dev.shunt.value.vector.Vector;

/** One call, computed for a whole batch, with the results of {@link Evaluator#lenient} to the digit. */
public interface Kernel {
    /** The results. It declines with null if the arguments are not as it needs them, or if the call fails for some row. */
    Vector apply(Batch batch);

    /** Null if the call has none. */
    static Kernel of(Expression.Call call, Compiler compiler) {
        return call.function()
                .descriptor()
                .kernel()
                .map(factory -> factory.of(new KernelOperands(call, compiler)))
                .orElse(null);
    }

    /** Makes kernels that never decline. */
    interface Compiler {
        Kernel compile(Expression expression);

        /** Runs the row evaluator on the whole of a call. */
        Kernel byRow(Expression.Call call);

        /** Whether it has kernels all the way down, so that it is cheap and harmless to compute for rows that do not need it. */
        boolean isCheap(Expression expression);
    }
}
