package dev.shunt.expression;

import dev.shunt.value.Type;
import dev.shunt.value.vector.Vector;
import dev.shunt.value.vector.Vector.Longs;
import dev.shunt.value.vector.Vectors;
import java.util.List;

/** A call, for a descriptor to make its kernel from. */
record KernelOperands(Expression.Call call, Kernel.Compiler compiler) {
    interface Factory {
        /** Null if this call has none. */
        Kernel of(KernelOperands operands);
    }

    interface Unary<T extends Vector> {
        Vector apply(T value, int size);
    }

    interface Binary {
        Vector apply(Vector left, Vector right, int size);
    }

    int count() {
        return call.arguments().size();
    }

    Type.Kind kind(int argument) {
        return call.argument(argument).type().kind();
    }

    Kernel get(int argument) {
        return compiler.compile(call.argument(argument));
    }

    List<Kernel> all() {
        return call.arguments().stream().map(compiler::compile).toList();
    }

    /** Null unless it is a constant. */
    Object constant(int argument) {
        return call.argument(argument) instanceof Expression.Constant constant ? constant.value() : null;
    }

    /** Declines unless the argument's values are longs. Their scales are lost. */
    Kernel unary(int argument, Unary<Longs> kernel) {
        Kernel operand = get(argument);
        return batch -> {
            Longs value = Vectors.longsOf(operand.apply(batch));
            return value == null ? null : kernel.apply(value, batch.size());
        };
    }

    Kernel binary(Binary kernel) {
        return binary(get(0), get(1), kernel);
    }

    /** Declines if either does. */
    static Kernel binary(Kernel first, Kernel second, Binary kernel) {
        return batch -> {
            Vector left = first.apply(batch);
            Vector right = left == null ? null : second.apply(batch);
            return right == null ? null : kernel.apply(left, right, batch.size());
        };
    }
}
