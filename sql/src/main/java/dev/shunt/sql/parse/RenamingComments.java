package dev.shunt.sql.parse;

import dev.shunt.algebra.Renaming;
import dev.shunt.algebra.SourceFile;
import dev.shunt.sql.scan.TokenScanner;
import dev.shunt.sql.syntax.Definition;
import dev.shunt.sql.syntax.Name;
import java.util.List;
import java.util.TreeMap;
import java.util.regex.Matcher;

/** Writes "renamed from" comments into a graph's files. */
public final class RenamingComments {
    private RenamingComments() {}

    /** Each takes the place of any that its name has already. */
    public static List<SourceFile> write(List<SourceFile> files, List<Renaming> renamings) {
        return renamings.isEmpty()
                ? files
                : files.stream()
                        .map(file -> new SourceFile(file.path(), write(file.text(), renamings)))
                        .toList();
    }

    private static String write(String text, List<Renaming> renamings) {
        var formerByOffset = new TreeMap<Integer, String>();
        for (Definition definition : DefinitionParser.parse(text)) {
            for (Renaming renaming : renamings) {
                if (definition instanceof Definition.Table table
                        && table.name().text().equals(renaming.table())) {
                    formerByOffset.put(subject(table, renaming).offset(), renaming.formerName());
                }
            }
        }
        var written = new StringBuilder(text);
        formerByOffset.reversed().forEach((offset, former) -> {
            var name = new TokenScanner(text, offset, text.length());
            name.advance();
            Matcher older = DefinitionParser.RENAMED.matcher(text).region(name.end(), text.length());
            written.replace(
                    name.end(),
                    older.lookingAt() ? older.end() : name.end(),
                    " /* renamed from \"%s\" */".formatted(former.replace("\"", "\"\"")));
        });
        return written.toString();
    }

    private static Name subject(Definition.Table table, Renaming renaming) {
        return table.columns().stream()
                .map(Definition.Column::name)
                .filter(name -> renaming.column().filter(name.text()::equals).isPresent())
                .findFirst()
                .orElse(table.name());
    }
}
