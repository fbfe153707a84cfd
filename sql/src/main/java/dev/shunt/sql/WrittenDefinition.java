package dev.shunt.sql;

import dev.shunt.algebra.SourceFile;
import dev.shunt.sql.parse.DefinitionParser;
import dev.shunt.sql.syntax.Definition;
import dev.shunt.sql.syntax.Name;
import java.util.List;

/** One statement of a graph as its author wrote it, without the semicolon, with the path of its file and the names that it reads. */
public record WrittenDefinition(String name, boolean isView, String path, String sql, List<String> inputs) {
    /** Parses the files, and checks nothing else. */
    public static List<WrittenDefinition> allIn(List<SourceFile> files) {
        return files.stream()
                .flatMap(file -> Declaration.within(file, () -> DefinitionParser.parse(file.text())).stream()
                        .map(definition -> new WrittenDefinition(
                                definition.name().text(),
                                definition instanceof Definition.View,
                                file.path(),
                                definition.sql(),
                                new Declaration(file, definition)
                                        .inputs().stream()
                                                .map(Name::text)
                                                .distinct()
                                                .toList())))
                .toList();
    }
}
