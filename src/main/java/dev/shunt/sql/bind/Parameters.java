package dev.shunt.sql.bind;

import dev.shunt.expression.Expression;
import dev.shunt.expression.Expression.Parameter;
import dev.shunt.value.Type;
import java.util.ArrayList;
import java.util.List;

/** The types of a statement's parameters. One that was not declared takes the type of its first use. */
public final class Parameters {
    private final List<Type> types;

    public Parameters(List<Type> declared) {
        this.types = new ArrayList<>(declared);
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
        }
        return new Parameter(index, types.get(index));
    }

    /** Learns from the types that an expression just built has given its operands. */
    void observe(Expression expression) {
        if (expression instanceof Parameter(int index, Type type)) {
            if (index >= 0 && types.get(index).equals(Type.UNKNOWN)) {
                types.set(index, Type.of(type.kind()));
            }
        } else if (expression instanceof Expression.Call call && types.contains(Type.UNKNOWN)) {
            call.arguments().forEach(this::observe);
        }
    }
}
