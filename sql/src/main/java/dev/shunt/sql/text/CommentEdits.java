package dev.shunt.sql.text;

import dev.shunt.algebra.SourceFile;
import dev.shunt.sql.parse.Comments;
import dev.shunt.sql.scan.TokenKind;
import dev.shunt.sql.scan.TokenScanner;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A {@code COMMENT ON} is edited, merged and reverted by its subject, as a definition is by its name. But it lies in the text between
 * definitions, where older releases and logs expect it, and so moves with those. This puts right what that does to it.
 */
final class CommentEdits {
    private static final Pattern END = Pattern.compile("\\h*;\\h*\\R?");

    private CommentEdits() {}

    static boolean includes(DefinitionEdit edit) {
        return Comments.isSubject(edit.name())
                && edit.sqlAfter().or(edit::sqlBefore).stream()
                        .anyMatch(sql -> sql.regionMatches(true, 0, "comment", 0, "comment".length()));
    }

    static DefinitionText textOf(Comments.Statement statement) {
        return new DefinitionText(statement.path(), "", statement.sql(), ";\n");
    }

    /** The files with just these comments: those of {@code before}, as the edits leave them. */
    static List<SourceFile> applied(List<SourceFile> files, Comments before, List<DefinitionEdit> edits) {
        var wanted = new TreeMap<String, DefinitionText>();
        before.names()
                .forEach(name -> wanted.put(name, textOf(before.named(name).orElseThrow())));
        edits.forEach(edit -> wanted.compute(edit.name(), (_, _) -> edit.after().orElse(null)));

        Comments present = Comments.in(files);
        Set<String> wrong = new HashSet<>(present.names());
        wrong.addAll(wanted.keySet());
        wrong.removeIf(name -> present.named(name)
                .map(Comments.Statement::sql)
                .equals(Optional.ofNullable(wanted.get(name)).map(DefinitionText::sql)));
        wanted.keySet().retainAll(wrong);
        return wrong.isEmpty() ? files : rewritten(files, present, wrong, wanted);
    }

    /** A new text takes the place of the statement that counted, or else goes to the end of its file. */
    private static List<SourceFile> rewritten(
            List<SourceFile> files, Comments present, Set<String> wrong, Map<String, DefinitionText> wanted) {
        var texts = new LinkedHashMap<String, StringBuilder>();
        files.forEach(file -> texts.put(file.path(), new StringBuilder(file.text())));
        var lastFirst = new ArrayList<>(present.statements());
        lastFirst.sort(Comparator.comparingInt(Comments.Statement::offset).reversed());
        for (Comments.Statement old : lastFirst) {
            if (!wrong.contains(old.name())) {
                continue;
            }
            StringBuilder text = texts.get(old.path());
            int end = old.offset() + old.sql().length();
            if (wanted.containsKey(old.name()) && present.named(old.name()).equals(Optional.of(old))) {
                text.replace(old.offset(), end, wanted.remove(old.name()).sql());
            } else {
                Matcher semicolon = END.matcher(text).region(end, text.length());
                text.delete(old.offset(), semicolon.lookingAt() ? semicolon.end() : end);
            }
        }
        wanted.values().forEach(added -> append(texts.computeIfAbsent(added.path(), _ -> new StringBuilder()), added));
        return texts.entrySet().stream()
                .filter(file -> !file.getValue().isEmpty())
                .map(file -> new SourceFile(file.getKey(), file.getValue().toString()))
                .toList();
    }

    private static void append(StringBuilder file, DefinitionText comment) {
        String text = file.toString();
        var scanner = new TokenScanner(text, text.startsWith("\uFEFF") ? 1 : 0, text.length());
        int openEnd = -1;
        for (scanner.advance(); scanner.kind() != TokenKind.END; scanner.advance()) {
            openEnd = text.charAt(scanner.start()) == ';' ? -1 : scanner.end();
        }
        if (openEnd >= 0) {
            file.insert(openEnd, ';');
        }
        GraphText.append(file, comment.text());
    }
}
