package dev.shunt.sql;

import dev.shunt.algebra.SourceFile;
import dev.shunt.sql.parse.DefinitionParser;
import dev.shunt.sql.syntax.Definition;
import dev.shunt.sql.syntax.Name;
import dev.shunt.sql.syntax.SourceError;
import java.util.List;

/** One statement of a graph as its author wrote it, without the semicolon, with the path of its file and the names that it reads. An index, a grant and the time zone count as views, as they hold no data. */
public record WrittenDefinition(
        String name,
        boolean isView,
        boolean isIndex,
        boolean isGrant,
        String path,
        String sql,
        int offset,
        List<String> inputs) {
    /** Parses the files, and checks nothing else. */
    public static List<WrittenDefinition> allIn(List<SourceFile> files) {
        return files.stream().flatMap(file -> in(file, files).stream()).toList();
    }

    /** The same for one of {@code all} the files. */
    public static List<WrittenDefinition> in(SourceFile file, List<SourceFile> all) {
        return parse(file, all).stream()
                .map(definition -> new WrittenDefinition(
                        definition.name().text(),
                        !(definition instanceof Definition.Table),
                        definition instanceof Definition.Index,
                        definition instanceof Definition.Granting,
                        file.path(),
                        definition.sql(),
                        definition.offset(),
                        new Declaration(file, definition)
                                .inputs().stream().map(Name::text).distinct().toList()))
                .toList();
    }

    private static List<Definition> parse(SourceFile file, List<SourceFile> all) {
        try {
            return DefinitionParser.parse(file.text());
        } catch (SourceError first) {
            // It fails, and lists the others too.
            new GraphReader().read(all);
            throw first;
        }
    }
}
