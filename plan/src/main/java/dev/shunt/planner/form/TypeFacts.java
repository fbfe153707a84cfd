package dev.shunt.planner.form;

import dev.shunt.value.Type;

/** What the normal form needs to know of types. */
public final class TypeFacts {
    private TypeFacts() {}

    /** The widest kind whose values are of the same Java class. */
    public static Type.Kind family(Type type) {
        return type.kind().family();
    }

    public static boolean fitsInt(Type type) {
        return Type.INT.includes(type);
    }
}
