package dev.shunt.sql.parse;

import dev.shunt.algebra.Renaming;
import dev.shunt.algebra.SourceFile;
import dev.shunt.sql.scan.TokenScanner;
import dev.shunt.sql.syntax.Definition;
import dev.shunt.sql.syntax.Name;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.stream.Stream;

/** Writes "renamed from" comments into a graph's files. */
public final class RenamingComments {
    private RenamingComments() {}

    /** The files must parse, but need not make a valid graph. */
    public static List<Renaming> in(List<SourceFile> files) {
        return files.stream()
                .flatMap(file -> DefinitionParser.parse(file.text()).stream())
                .flatMap(definition ->
                        definition instanceof Definition.Table table ? of(table).stream() : Stream.empty())
                .toList();
    }

    public static List<Renaming> of(Definition.Table table) {
        String name = table.name().text();
        var renamings = new ArrayList<Renaming>();
        table.formerName().ifPresent(former -> renamings.add(new Renaming(name, Optional.empty(), former)));
        for (Definition.Column column : table.columns()) {
            column.formerName()
                    .ifPresent(former -> renamings.add(
                            new Renaming(name, Optional.of(column.name().text()), former)));
        }
        return renamings;
    }

    /** They take the place of all such comments that the files have, which speak of an earlier change. */
    public static List<SourceFile> write(List<SourceFile> files, List<Renaming> renamings) {
        return files.stream()
                .map(file -> new SourceFile(file.path(), write(file.text(), renamings)))
                .toList();
    }

    private static String write(String text, List<Renaming> renamings) {
        var commentByOffset = new TreeMap<Integer, String>();
        for (Definition definition : DefinitionParser.parse(text)) {
            if (definition instanceof Definition.Table table) {
                commentByOffset.put(table.name().offset(), "");
                table.columns()
                        .forEach(column -> commentByOffset.put(column.name().offset(), ""));
                renamings.stream()
                        .filter(renaming -> table.name().text().equals(renaming.table()))
                        .forEach(renaming ->
                                commentByOffset.put(subject(table, renaming).offset(), comment(renaming)));
            }
        }
        var written = new StringBuilder(text);
        commentByOffset.reversed().forEach((offset, comment) -> {
            var name = new TokenScanner(text, offset, text.length());
            name.advance();
            Matcher older = DefinitionParser.RENAMED.matcher(text).region(name.end(), text.length());
            written.replace(name.end(), older.lookingAt() ? older.end() : name.end(), comment);
        });
        return written.toString();
    }

    private static String comment(Renaming renaming) {
        return " /* renamed from \"%s\" */".formatted(renaming.formerName().replace("\"", "\"\""));
    }

    private static Name subject(Definition.Table table, Renaming renaming) {
        return table.columns().stream()
                .map(Definition.Column::name)
                .filter(name -> renaming.column().filter(name.text()::equals).isPresent())
                .findFirst()
                .orElse(table.name());
    }
}
