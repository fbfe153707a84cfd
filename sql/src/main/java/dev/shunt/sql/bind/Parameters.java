package dev.shunt.sql.bind;

import dev.shunt.expression.Expression;
import dev.shunt.expression.Expression.Parameter;
import dev.shunt.value.Type;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** The types of a statement's parameters. One that was not declared takes the type of its first use. */
public final class Parameters {
    private final List<Type> types;
    private int undecided;

    Parameters(List<Type> declared) {
        this.types = new ArrayList<>(declared);
        this.undecided = Collections.frequency(declared, Type.UNKNOWN);
    }

    /** Those that nothing decided are text. */
    public List<Type> types() {
        return types.stream()
                .map(type -> type.equals(Type.UNKNOWN) ? Type.TEXT : type)
                .toList();
    }

    Expression get(int index) {
        while (types.size() <= index) {
            types.add(Type.UNKNOWN);
            undecided++;
        }
        return new Parameter(index, types.get(index));
    }

    /** Learns from the types that an expression just built has given its operands. */
    void observe(Expression expression) {
        if (expression instanceof Parameter(int index, Type type)) {
            if (index >= 0 && types.get(index).equals(Type.UNKNOWN) && !type.equals(Type.UNKNOWN)) {
                types.set(index, type.unconstrained());
                undecided--;
            }
        } else if (expression instanceof Expression.Call call && undecided > 0) {
            call.arguments().forEach(this::observe);
        }
    }
}
