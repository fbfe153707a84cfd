package dev.shunt.expression;

import dev.shunt.value.Type;
import dev.shunt.value.Zone;
import java.util.List;
import java.util.Optional;

/** {@link Typing} for calls that a program makes up, where no time zone plays a part. */
public final class Calls {
    private static final Typing IN_UTC = new Typing(Zone.UTC);

    private Calls() {}

    public static Expression of(Function function, Expression... arguments) {
        return IN_UTC.call(function, arguments);
    }

    public static Expression of(Function function, List<Expression> arguments) {
        return IN_UTC.call(function, arguments);
    }

    public static Expression cast(Expression value, Type type) {
        return IN_UTC.cast(value, type);
    }

    /** The type of a UNION's column, a CASE or a VALUES list. If all are UNKNOWN, it is TEXT. */
    public static Type commonType(List<Type> types) {
        return Coercions.commonType(types);
    }

    /** Words in the name are separated by one space. Empty if the type is unknown or not supported. */
    public static Optional<Type> typeNamed(String name, List<Integer> modifiers) {
        return Names.type(name, modifiers);
    }
}
