package dev.shunt.sql;

import dev.shunt.algebra.SourceFile;
import dev.shunt.sql.syntax.Definition;
import dev.shunt.sql.syntax.Name;
import dev.shunt.sql.syntax.SourceError;
import java.util.List;

/** A definition, and the file that holds it. */
record Declaration(SourceFile file, Definition definition) {
    String name() {
        return definition.name().text();
    }

    List<Name> inputs() {
        return switch (definition) {
            case Definition.View view -> view.inputs();
            case Definition.Index index -> List.of(index.relation().name());
            case Definition.Table table ->
                table.rollup().map(Definition.Rollup::from).stream().toList();
            case Definition.Granting granting -> granting.relations();
            case Definition _ -> List.of();
        };
    }

    String place() {
        return place(file, definition.name().offset());
    }

    String placeOf(SourceError error) {
        return place(file, error.offset());
    }

    private static String place(SourceFile file, int offset) {
        String before = file.text().substring(0, offset);
        long line = before.chars().filter(character -> character == '\n').count() + 1;
        int column = before.codePointCount(before.lastIndexOf('\n') + 1, offset) + 1;
        return file.path() + ":" + line + ":" + column;
    }
}
