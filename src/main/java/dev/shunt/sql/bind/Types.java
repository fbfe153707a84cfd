package dev.shunt.sql.bind;

import dev.shunt.expression.Calls;
import dev.shunt.sql.syntax.SourceError;
import dev.shunt.sql.syntax.TypeName;
import dev.shunt.value.Type;
import java.util.List;

public final class Types {
    private Types() {}

    public static Type named(TypeName name) {
        return SourceError.at(name.offset(), () -> Calls.typeNamed(name.name(), name.modifiers()))
                .orElseThrow(() -> SourceError.unsupported(name.offset(), "type \"" + name.name() + "\""));
    }

    /** The type of a column that takes values of all these. A precision or length is kept only if they share it. */
    static Type common(int offset, List<Type> types) {
        Type first = types.getFirst();
        if (!first.equals(Type.UNKNOWN) && types.stream().allMatch(first::equals)) {
            return first;
        }
        return Type.of(SourceError.at(offset, () -> Calls.commonType(types)).kind());
    }

    /** As PostgreSQL's messages call it. */
    static String describe(Type type) {
        return Type.of(type.kind()).toString();
    }
}
