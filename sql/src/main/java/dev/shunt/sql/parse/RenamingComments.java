package dev.shunt.sql.parse;

import dev.shunt.algebra.Renaming;
import dev.shunt.algebra.SourceFile;
import dev.shunt.sql.scan.TokenScanner;
import dev.shunt.sql.syntax.Definition;
import dev.shunt.sql.syntax.Name;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Writes "renamed from" comments into a graph's files. */
public final class RenamingComments {
    /** A comment that has done its work. It renames nothing, but shows that files which still have the first form are not new. */
    private static final String DONE = "once named";

    private static final Pattern DONE_COMMENT = Pattern.compile("\\h*/\\* " + DONE + " \"((?:[^\"]|\"\")*+)\" \\*/");

    private RenamingComments() {}

    /** The "split from" and "merged with" comments. */
    public static List<Renaming> movesIn(List<SourceFile> files) {
        return tablesIn(files).flatMap(table -> table.moves().stream()).toList();
    }

    /** Without those that are marked as done. */
    public static List<Renaming> ofColumnsIn(List<SourceFile> files, String table) {
        return tablesIn(files)
                .flatMap(each -> of(each).stream())
                .filter(comment ->
                        comment.table().equals(table) && comment.column().isPresent())
                .toList();
    }

    private static Stream<Definition.Table> tablesIn(List<SourceFile> files) {
        return files.stream()
                .flatMap(file -> DefinitionParser.parse(file.text()).stream())
                .filter(Definition.Table.class::isInstance)
                .map(Definition.Table.class::cast);
    }

    /** With those that are marked as done. The files must parse, but need not make a valid graph. */
    public static List<Renaming> in(List<SourceFile> files) {
        var renamings = new ArrayList<Renaming>();
        for (SourceFile file : files) {
            subjects(file.text()).forEach(subject -> renamings.addAll(subject.renamings()));
        }
        return renamings;
    }

    public static List<Renaming> of(Definition.Table table) {
        String name = table.name().text();
        var renamings = new ArrayList<>(table.moves());
        table.formerName().ifPresent(former -> renamings.add(new Renaming(name, Optional.empty(), former)));
        for (Definition.Column column : table.columns()) {
            column.formerName()
                    .ifPresent(former -> renamings.add(
                            new Renaming(name, Optional.of(column.name().text()), former)));
        }
        return renamings;
    }

    /** The comments that the files have speak of an earlier change, and are marked as done. */
    public static List<SourceFile> write(List<SourceFile> files, List<Renaming> renamings) {
        return files.stream()
                .map(file -> new SourceFile(file.path(), write(file.text(), renamings)))
                .toList();
    }

    private static String write(String text, List<Renaming> renamings) {
        var written = new StringBuilder(text);
        for (Subject subject : subjects(text).reversed()) {
            var comments = new StringBuilder();
            var moves = new StringBuilder();
            renamings.stream()
                    .filter(renaming -> renaming.table().equals(subject.table)
                            && renaming.column().equals(subject.column))
                    .forEach(renaming -> (renaming.kind() == Renaming.Kind.RENAMED ? comments : moves)
                            .append(comment(renaming.kind().words(), renaming.formerName())));
            subject.formerNames.forEach(name -> comments.append(comment(DONE, name)));
            comments.append(moves);
            written.replace(subject.start, subject.end, comments.toString());
        }
        return written.toString();
    }

    private static String comment(String words, String name) {
        return " /* %s \"%s\" */".formatted(words, name.replace("\"", "\"\""));
    }

    /** A table or a column, with the part of the text after its name that holds its comments. */
    private record Subject(String table, Optional<String> column, Set<String> formerNames, int start, int end) {
        static Subject of(String text, String table, Optional<String> column, Name name, Optional<String> formerName) {
            var scanner = new TokenScanner(text, name.offset(), text.length());
            scanner.advance();
            int start = scanner.end();
            for (scanner.advance(); column.isEmpty() && text.startsWith(".", scanner.start()); scanner.advance()) {
                scanner.advance();
                start = scanner.end();
            }
            Matcher renamed = DefinitionParser.RENAMED.matcher(text).region(start, text.length());
            int end = renamed.lookingAt() ? renamed.end() : start;
            var formerNames = new LinkedHashSet<>(formerName.stream().toList());
            for (Matcher done = DONE_COMMENT.matcher(text);
                    done.region(end, text.length()).lookingAt();
                    end = done.end()) {
                formerNames.add(done.group(1).replace("\"\"", "\""));
            }
            return new Subject(table, column, formerNames, start, end);
        }

        List<Renaming> renamings() {
            return formerNames.stream()
                    .map(former -> new Renaming(table, column, former))
                    .toList();
        }
    }

    /** In the order of the text. */
    private static List<Subject> subjects(String text) {
        var subjects = new ArrayList<Subject>();
        for (Definition definition : DefinitionParser.parse(text)) {
            if (definition instanceof Definition.Table table) {
                String name = table.name().text();
                subjects.add(Subject.of(text, name, Optional.empty(), table.name(), table.formerName()));
                for (Definition.Column column : table.columns()) {
                    subjects.add(Subject.of(
                            text, name, Optional.of(column.name().text()), column.name(), column.formerName()));
                }
            }
        }
        subjects.sort(Comparator.comparingInt(Subject::start));
        return subjects;
    }
}
