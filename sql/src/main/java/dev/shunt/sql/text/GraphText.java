package dev.shunt.sql.text;

import dev.shunt.algebra.SourceFile;
import dev.shunt.sql.GraphReader;
import dev.shunt.sql.WrittenDefinition;
import dev.shunt.sql.parse.Comments;
import dev.shunt.sql.parse.DefinitionParser;
import dev.shunt.sql.scan.TokenKind;
import dev.shunt.sql.scan.TokenScanner;
import dev.shunt.sql.syntax.Definition;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A graph's files, cut into definitions. They are parsed, but need not make a valid graph. */
public final class GraphText {
    private static final Pattern REST_OF_LINE = Pattern.compile("\\h*(--[^\\r\\n]*)?(\\r\\n?|\\n)");
    private static final Pattern PLAIN_NAME = Pattern.compile("[a-z0-9_]+");
    private static final Pattern PLACE_OF_ERROR = Pattern.compile("(.+?):(\\d+):(\\d+): ");

    private final List<SourceFile> files;
    private final Map<SourceFile, List<WrittenDefinition>> parsed = new HashMap<>();
    private final Map<String, DefinitionText> definitions = new LinkedHashMap<>();
    private final Map<String, WrittenDefinition> statements = new HashMap<>();

    /** Null until they are first needed. Two threads may both read them. */
    private volatile Comments comments;

    /** @throws dev.shunt.value.SqlException for a syntax error, or a name that is defined twice */
    public GraphText(List<SourceFile> files) {
        this(files, Map.of());
    }

    private GraphText(List<SourceFile> files, Map<SourceFile, List<WrittenDefinition>> known) {
        this.files = List.copyOf(files);
        files.forEach(file ->
                parsed.put(file, known.containsKey(file) ? known.get(file) : WrittenDefinition.in(file, files)));
        files.forEach(file -> cut(file, parsed.get(file)));
    }

    /** As the constructor, but it parses only the files that are not among these. */
    public GraphText replacedBy(List<SourceFile> others) {
        return files.equals(others) ? this : new GraphText(others, parsed);
    }

    /** As {@link #editsTo}, but it parses only the files that differ, and so may miss a name that is defined twice. */
    public static List<DefinitionEdit> editsBetween(List<SourceFile> earlier, List<SourceFile> later) {
        return new GraphText(without(earlier, later)).editsTo(new GraphText(without(later, earlier)));
    }

    /** As {@link #with}, but it parses only the files that may be affected. */
    public static List<SourceFile> edited(List<SourceFile> files, List<DefinitionEdit> edits) {
        List<SourceFile> affected = files.stream()
                .filter(file -> edits.stream().anyMatch(edit -> mayAffect(edit, file)))
                .toList();
        return Stream.concat(without(files, affected).stream(), new GraphText(affected).with(edits).stream())
                .toList();
    }

    private static boolean mayAffect(DefinitionEdit edit, SourceFile file) {
        return Stream.concat(edit.before().stream(), edit.after().stream())
                        .anyMatch(text -> text.path().equals(file.path()))
                || !PLAIN_NAME.matcher(edit.name()).matches()
                || file.text().toLowerCase(Locale.ROOT).contains(edit.name());
    }

    private static List<SourceFile> without(List<SourceFile> files, List<SourceFile> others) {
        Set<SourceFile> unwanted = new HashSet<>(others);
        return files.stream().filter(file -> !unwanted.contains(file)).toList();
    }

    public List<SourceFile> files() {
        return files;
    }

    /** In the order of the files. */
    public Set<String> names() {
        return Collections.unmodifiableSet(definitions.keySet());
    }

    /** Also of a {@linkplain CommentEdits comment}. */
    public Optional<DefinitionText> get(String name) {
        return Comments.isSubject(name) && !definitions.containsKey(name)
                ? comments().named(name).map(CommentEdits::textOf)
                : Optional.ofNullable(definitions.get(name));
    }

    private Comments comments() {
        if (comments == null) {
            comments = Comments.in(files);
        }
        return comments;
    }

    public Optional<String> sqlOf(String name) {
        return get(name).map(DefinitionText::sql);
    }

    /** The names that a view mentions, whether or not they are defined. */
    public List<String> inputsOf(String name) {
        return statements.containsKey(name) ? statements.get(name).inputs() : List.of();
    }

    public boolean isTable(String name) {
        return statements.containsKey(name) && !statements.get(name).isView();
    }

    /** Sorted by name. Moving a statement, or changing the remarks in the code around it, is no edit. */
    public List<DefinitionEdit> editsTo(GraphText later) {
        var names = new TreeSet<>(names());
        names.addAll(later.names());
        names.addAll(comments().differingFrom(later.comments()));
        return names.stream()
                .filter(name -> !sqlOf(name).equals(later.sqlOf(name)))
                .map(name -> new DefinitionEdit(name, get(name), later.get(name)))
                .toList();
    }

    /** The files with each edit's result in place of whatever they define by that name. Other files stay as they are. */
    public List<SourceFile> with(List<DefinitionEdit> edits) {
        Map<Boolean, List<DefinitionEdit>> ofComments =
                edits.stream().collect(Collectors.partitioningBy(CommentEdits::includes));
        return CommentEdits.applied(
                with(ofComments.get(false), DefinitionParser::withRemarksEnded), comments(), ofComments.get(true));
    }

    /**
     * What a swap makes of the edits before feature level 5, and so what a replay of its log must. A file's last {@code COMMENT ON}
     * gets no semicolon here, so the result may not parse.
     */
    public List<SourceFile> asJoinedAtLevel4(List<DefinitionEdit> edits) {
        return with(edits, UnaryOperator.identity());
    }

    /** The same files, with the semicolons that {@link #asJoinedAtLevel4} has left out. Those that parse stay as they are. */
    public static List<SourceFile> mended(List<SourceFile> files) {
        return files.stream()
                .map(file -> {
                    String ended = DefinitionParser.withRemarksEnded(file.text());
                    return ended.equals(file.text())
                                    || DefinitionParser.parseAll(file.text()).stream()
                                            .noneMatch(Definition.Faulty.class::isInstance)
                            ? file
                            : new SourceFile(file.path(), ended);
                })
                .toList();
    }

    private List<SourceFile> with(List<DefinitionEdit> edits, UnaryOperator<String> ending) {
        var edited = new LinkedHashMap<>(definitions);
        var rewritten = new TreeMap<String, StringBuilder>();
        for (DefinitionEdit edit : edits) {
            get(edit.name()).ifPresent(old -> rewritten.put(old.path(), new StringBuilder()));
            edit.after().ifPresent(text -> rewritten.put(text.path(), new StringBuilder()));
            edited.compute(edit.name(), (_, _) -> edit.after().orElse(null));
        }
        edited.values().stream()
                .filter(text -> rewritten.containsKey(text.path()))
                .forEach(text -> append(rewritten.get(text.path()), ending.apply(text.text())));
        var result = new ArrayList<>(files);
        result.removeIf(file -> rewritten.containsKey(file.path()));
        rewritten.forEach((path, text) -> {
            if (!text.isEmpty()) {
                result.add(new SourceFile(path, text.toString()));
            }
        });
        return List.copyOf(result);
    }

    /** The definition in which an error lies, if its message starts with "path:line:column: ". */
    public Optional<String> definitionWith(String error) {
        Matcher place = PLACE_OF_ERROR.matcher(error);
        return place.lookingAt()
                ? files.stream()
                        .filter(file -> file.path().equals(place.group(1)))
                        .findFirst()
                        .flatMap(file ->
                                definitionAt(file, Integer.parseInt(place.group(2)), Integer.parseInt(place.group(3))))
                : Optional.empty();
    }

    private Optional<String> definitionAt(SourceFile file, int line, int column) {
        int offset = 0;
        for (int passed = 1; passed < line; passed++) {
            offset = file.text().indexOf('\n', offset) + 1;
        }
        offset += column - 1;
        for (var each : definitions.entrySet()) {
            if (each.getValue().path().equals(file.path())) {
                offset -= each.getValue().text().length();
                if (offset < 0) {
                    return Optional.of(each.getKey());
                }
            }
        }
        return Optional.empty();
    }

    /** What came before may end in a comment that runs to the end of its line. */
    static void append(StringBuilder file, String definition) {
        if (!file.isEmpty() && file.charAt(file.length() - 1) != '\n') {
            file.append('\n');
        }
        file.append(definition);
    }

    private void cut(SourceFile file, List<WrittenDefinition> parsed) {
        String text = file.text();

        int from = text.startsWith("\uFEFF") ? 1 : 0;
        for (int i = 0; i < parsed.size(); i++) {
            WrittenDefinition statement = parsed.get(i);
            int start = statement.offset();
            int end = start + statement.sql().length();
            TokenScanner semicolon = tokenAt(text, end);
            int until = i == parsed.size() - 1 ? text.length() : endOfLine(text, semicolon.end());
            String trailing = (semicolon.kind() == TokenKind.END ? ";" : "") + text.substring(end, until);
            add(statement, new DefinitionText(file.path(), text.substring(from, start), statement.sql(), trailing));
            from = until;
        }
    }

    private void add(WrittenDefinition statement, DefinitionText text) {
        if (definitions.put(statement.name(), text) != null) {
            // It fails, and its message has both places.
            new GraphReader().read(files);
        }
        statements.put(statement.name(), statement);
    }

    private static TokenScanner tokenAt(String text, int offset) {
        var token = new TokenScanner(text, offset, text.length());
        token.advance();
        return token;
    }

    /** Or the offset itself, if another statement follows on the same line. */
    private static int endOfLine(String text, int offset) {
        Matcher rest = REST_OF_LINE.matcher(text).region(offset, text.length());
        return rest.lookingAt() ? rest.end() : offset;
    }
}
