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

    static Type common(int offset, List<Type> types) {
        return SourceError.at(offset, () -> Calls.commonType(types));
    }
}
