package dev.shunt.upgrade.released;

import dev.shunt.upgrade.released.ReleasedGraph.SqlFile;
import dev.shunt.upgrade.released.UnfinishedMigration.Edit;
import dev.shunt.upgrade.released.UnfinishedMigration.EditedText;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Makes one migration's edits to the files of a version that another has made meanwhile, as the old swap did. It only cuts files into
 * statements and finds their names, and so relies on the old parser having taken them.
 */
final class OldGraphText {
    private static final String LETTER = "[A-Za-z_[^\\x00-\\x7F]]";
    private static final String NAME = "\"(?:[^\"]++|\"\")*+\"|" + LETTER + "[" + LETTER + "\\d$]*+";

    /** A string with escapes goes on after a line break, still with escapes. */
    private static final String ESCAPED = "'(?:[^'\\\\]++|\\\\.|'')*+'";

    private static final Pattern TOKEN = Pattern.compile(
            "[eE]" + ESCAPED + "(?:(?:[ \\t\\f\\r]|--[^\\r\\n]*+)*+\\n(?:\\s|--[^\\r\\n]*+)*+" + ESCAPED
                    + ")*+|'[^']*+'|" + NAME + "|(\\$(?:" + LETTER + "[" + LETTER + "\\d]*+)?\\$).*?\\1|.",
            Pattern.DOTALL);
    private static final Pattern BLANK = Pattern.compile("[ \\t\\n\\r\\f]++|--[^\\r\\n]*+");
    private static final Pattern REST_OF_LINE = Pattern.compile("\\h*(--[^\\r\\n]*)?(\\r\\n?|\\n)");
    private static final int MOST_NAME_BYTES = 63;

    private record Lexeme(int start, int end, String text) {
        /** Only ASCII letters are folded, and a quoted name keeps its quotes. */
        String word() {
            return text.startsWith("\"")
                    ? text
                    : Pattern.compile("[A-Z]+")
                            .matcher(text)
                            .replaceAll(upper -> upper.group().toLowerCase(Locale.ROOT));
        }
    }

    /** {@code end} is after its last token, and {@code afterSemicolon} is the same if it has none. */
    private record Written(String name, int start, int end, int afterSemicolon) {}

    private OldGraphText() {}

    /** The files with each edit's result in place of whatever they define by that name. Other files stay as they are. */
    static List<SqlFile> edited(List<SqlFile> files, List<Edit> edits) {
        var definitions = new LinkedHashMap<String, EditedText>();
        files.forEach(file -> cut(file, definitions));
        var rewritten = new TreeMap<String, StringBuilder>();
        for (Edit edit : edits) {
            Stream.concat(Stream.ofNullable(definitions.get(edit.name())), edit.after().stream())
                    .forEach(text -> rewritten.put(text.path(), new StringBuilder()));
            definitions.compute(edit.name(), (_, _) -> edit.after().orElse(null));
        }
        for (EditedText text : definitions.values()) {
            StringBuilder file = rewritten.get(text.path());
            if (file != null) {
                // What came before may end in a comment that runs to the end of its line.
                file.append(file.isEmpty() || file.charAt(file.length() - 1) == '\n' ? "" : "\n")
                        .append(text.leading())
                        .append(text.sql())
                        .append(text.trailing());
            }
        }
        return Stream.concat(
                        files.stream().filter(file -> !rewritten.containsKey(file.path())),
                        rewritten.entrySet().stream()
                                .filter(file -> !file.getValue().isEmpty())
                                .map(file -> new SqlFile(
                                        file.getKey(), file.getValue().toString())))
                .toList();
    }

    private static void cut(SqlFile file, Map<String, EditedText> definitions) {
        String text = file.text();
        int from = text.startsWith("\uFEFF") ? 1 : 0;
        List<Written> all = definitionsIn(text, from);
        for (Written each : all) {
            Matcher rest = REST_OF_LINE.matcher(text).region(each.afterSemicolon, text.length());
            int until =
                    each.equals(all.getLast()) ? text.length() : rest.lookingAt() ? rest.end() : each.afterSemicolon;
            definitions.put(
                    each.name,
                    new EditedText(
                            file.path(),
                            text.substring(from, each.start),
                            text.substring(each.start, each.end),
                            (each.afterSemicolon == each.end ? ";" : "") + text.substring(each.end, until)));
            from = until;
        }
    }

    private static List<Written> definitionsIn(String text, int from) {
        var definitions = new ArrayList<Written>();
        var statement = new ArrayList<Lexeme>();
        Matcher token = TOKEN.matcher(text);
        for (int at = afterBlanks(text, from);
                token.region(at, text.length()).lookingAt();
                at = afterBlanks(text, token.end())) {
            if (token.group().equals(";")) {
                nameOf(statement)
                        .ifPresent(name -> definitions.add(
                                new Written(name, statement.getFirst().start, statement.getLast().end, token.end())));
                statement.clear();
            } else {
                statement.add(new Lexeme(at, token.end(), token.group()));
            }
        }
        nameOf(statement)
                .ifPresent(name -> definitions.add(new Written(
                        name, statement.getFirst().start, statement.getLast().end, statement.getLast().end)));
        return definitions;
    }

    /** Comments of the form that starts with a slash can be nested. */
    private static int afterBlanks(String text, int from) {
        Matcher blank = BLANK.matcher(text);
        int at = from;
        for (int depth = 0; at < text.length(); ) {
            if (text.startsWith("/*", at) || (depth > 0 && text.startsWith("*/", at))) {
                depth += text.charAt(at) == '/' ? 1 : -1;
                at += 2;
            } else if (depth > 0) {
                at++;
            } else if (blank.region(at, text.length()).lookingAt()) {
                at = blank.end();
            } else {
                break;
            }
        }
        return at;
    }

    /** Empty for COMMENT ON and CREATE SCHEMA, which count as the text between definitions. */
    private static Optional<String> nameOf(List<Lexeme> statement) {
        List<String> words = statement.stream().limit(16).map(Lexeme::word).toList();
        if (words.size() < 3
                || words.getFirst().equals("comment")
                || words.get(1).equals("schema")) {
            return Optional.empty();
        } else if (words.getFirst().equals("set")) {
            return Optional.of("time zone");
        }
        int at = 1 + (words.get(1).equals("table") ? 1 : words.indexOf("view"));
        at += Collections.indexOfSubList(words, List.of("if", "not", "exists")) == at ? 3 : 0;
        var parts = new ArrayList<>(List.of(identifier(words.get(at))));
        for (; words.get(at + 1).equals("."); at += 2) {
            parts.add(identifier(words.get(at + 2)));
        }
        if (parts.size() > 1 && parts.get(parts.size() - 2).equals("public")) {
            parts.remove(parts.size() - 2);
        }
        return Optional.of(String.join(".", parts));
    }

    private static String identifier(String word) {
        String name =
                word.startsWith("\"") ? word.substring(1, word.length() - 1).replace("\"\"", "\"") : word;
        while (name.getBytes(StandardCharsets.UTF_8).length > MOST_NAME_BYTES) {
            name = name.substring(0, name.offsetByCodePoints(name.length(), -1));
        }
        return name;
    }
}
