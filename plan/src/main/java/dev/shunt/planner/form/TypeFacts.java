package dev.shunt.planner.form;

import dev.shunt.value.Type;

/** What the normal form needs to know of types. */
public final class TypeFacts {
    private TypeFacts() {}

    /** The widest kind whose values are of the same Java class. */
    public static Type.Kind family(Type type) {
        return switch (type.kind()) {
            case SMALLINT, INT, BIGINT -> Type.Kind.BIGINT;
            case TEXT, VARCHAR, UNKNOWN -> Type.Kind.TEXT;
            case BOOLEAN, NUMERIC, DOUBLE, DATE, TIMESTAMP, INTERVAL -> type.kind();
        };
    }

    public static boolean fitsInt(Type type) {
        return Type.INT.includes(type);
    }
}
