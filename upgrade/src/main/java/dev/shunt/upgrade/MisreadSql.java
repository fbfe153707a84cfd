package dev.shunt.upgrade;

import dev.shunt.algebra.SourceFile;
import dev.shunt.sql.GraphReader;
import dev.shunt.sql.Mistake;
import dev.shunt.sql.parse.DefinitionParser;
import dev.shunt.sql.scan.TokenKind;
import dev.shunt.sql.scan.TokenScanner;
import dev.shunt.sql.syntax.Definition;
import dev.shunt.sql.syntax.Expr;
import dev.shunt.sql.syntax.Ordering;
import dev.shunt.sql.syntax.Query;
import dev.shunt.sql.syntax.SourceError;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import dev.shunt.value.Type;
import dev.shunt.value.ValueText;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Rewrites SQL that a released build accepted, and that PostgreSQL and this build refuse, into text that says what it did. The
 * binder finds the places: each step mends the first mistake of one definition. So valid text is never touched.
 */
public final class MisreadSql {
    public record Rewritten(List<SourceFile> graph, List<Rewrite> rewrites) {}

    public record Rewrite(String definition, String before, String after, String reason) {
        public String describe() {
            return "In %s, %s became %s, as an earlier release %s."
                    .formatted(definition, before, after, reason)
                    .replaceAll("\\s*\\R\\s*", " ");
        }
    }

    /** Of the definition's text. */
    private record Edit(int start, int end, String text, String reason) {}

    private record Token(TokenKind kind, String value, int start, int end) {
        boolean is(String spelling) {
            return kind != TokenKind.STRING && kind != TokenKind.QUOTED_NAME && value.equals(spelling);
        }
    }

    private static final Pattern DATE = Pattern.compile("(\\d-\\d+)-");

    private final GraphReader reader;
    private final List<SourceFile> graph;
    private final Mistake mistake;
    private final String sql;
    private final int offset;
    private final List<Token> tokens = new ArrayList<>();
    private final List<Record> tree;

    private MisreadSql(GraphReader reader, List<SourceFile> graph, Mistake mistake) {
        this.reader = reader;
        this.graph = graph;
        this.mistake = mistake;
        sql = mistake.definition().sql();
        offset = offsetOf(mistake);
        var scanner = new TokenScanner(sql, 0, sql.length());
        for (scanner.advance(); scanner.kind() != TokenKind.END; scanner.advance()) {
            tokens.add(new Token(scanner.kind(), scanner.value(), scanner.start(), scanner.end()));
        }
        tree = nodesOf(DefinitionParser.parse(sql).getFirst()).toList();
    }

    /** Takes a whole graph. One that has other mistakes too stays as it is, for the planner to report. */
    public static Rewritten rewrite(List<SourceFile> written) {
        var reader = new GraphReader();
        var rewrites = new ArrayList<Rewrite>();
        List<SourceFile> graph = written;
        for (Optional<Rewritten> next = step(reader, graph); next.isPresent(); next = step(reader, graph)) {
            graph = next.get().graph;
            rewrites.addAll(next.get().rewrites);
        }
        return rewrites.isEmpty() || reader.mistakesIn(graph).isEmpty()
                ? new Rewritten(graph, List.copyOf(rewrites))
                : new Rewritten(written, List.of());
    }

    private static Optional<Rewritten> step(GraphReader reader, List<SourceFile> graph) {
        return reader.mistakesIn(graph).stream()
                .filter(mistake -> !(mistake.definition() instanceof Definition.Faulty))
                .flatMap(mistake -> new MisreadSql(reader, graph, mistake).mended().stream())
                .findFirst();
    }

    private Optional<Rewritten> mended() {
        List<Edit> edits = switch (mistake.error().state()) {
            case UNDEFINED_TABLE -> schemaOfAColumn();
            case FEATURE_NOT_SUPPORTED ->
                Stream.concat(secondSubscript(), quotedNumbers()).toList();
            default -> dateAsInterval().or(this::literalInAList).map(List::of).orElseGet(this::collatedOutputs);
        };
        List<Rewrite> rewrites = edits.stream()
                .map(edit -> new Rewrite(
                        mistake.definition().name().text(),
                        sql.substring(edit.start, edit.end),
                        edit.text,
                        edit.reason))
                .toList();
        return edits.isEmpty() ? Optional.empty() : Optional.of(new Rewritten(graphWith(edits), rewrites));
    }

    /** {@code marts.t.id} to {@code t.id}. */
    private List<Edit> schemaOfAColumn() {
        boolean isColumn = tree.stream()
                .anyMatch(node -> (node instanceof Expr.Reference || node instanceof Expr.Star) && isAtMistake(node));
        int first = tokenAt(offset);
        int last = first;
        while (isColumn && last + 2 < tokens.size() && tokens.get(last + 1).is(".")) {
            last += 2;
        }
        return last - first < 4
                ? List.of()
                : List.of(new Edit(
                        offset,
                        tokens.get(last).end,
                        text(last - 2, last),
                        "passed over a column's schema that fits no table"));
    }

    /** {@code a[2:][1]} to {@code (a[2:])[1]}. */
    private Stream<Edit> secondSubscript() {
        if (nodes(Expr.Subscript.class).noneMatch(node -> node.continued() && isAtMistake(node))) {
            return Stream.empty();
        }
        int last = closing(tokenAt(offset));
        int next = closing(last + 1);
        return firstOfTerm(tokenAt(offset), last).stream()
                .map(first -> new Edit(
                        tokens.get(first).start,
                        tokens.get(next).end,
                        "(" + text(first, last) + ")" + text(last + 1, next),
                        "applied a second subscript to the result of the first"));
    }

    /** {@code substring(s FROM '2' FOR '10')} to {@code substring(s FROM '2'::int FOR '10'::int)}. */
    private Stream<Edit> quotedNumbers() {
        return nodes(Expr.Invocation.class)
                .filter(call -> call.name().equals("substring") && isAtMistake(call))
                .limit(1)
                .flatMap(call -> call.arguments().stream().skip(1))
                .filter(Expr.Text.class::isInstance)
                .map(literal -> tokenAt(literal.offset()))
                .map(index -> new Edit(
                        tokens.get(index).start,
                        tokens.get(index).end,
                        text(index, index) + "::int",
                        "took two texts in SUBSTRING for a position and a length"));
    }

    /** {@code '2024-03-10'} to {@code '2024-03 -10'}. The same literal may be a real date elsewhere, so each is marked in turn. */
    private Optional<Edit> dateAsInterval() {
        if (mistake.error().state() != SqlState.INVALID_DATETIME_FORMAT) {
            return Optional.empty();
        }
        return tokens.stream()
                .filter(token -> token.kind == TokenKind.STRING
                        && DATE.matcher(token.value).find())
                .filter(token -> isReadAsInterval(token.value + " ", token))
                .findFirst()
                .map(token -> literal(token, DATE.matcher(token.value).replaceAll("$1 -")));
    }

    private boolean isReadAsInterval(String marked, Token token) {
        try {
            ValueText.parse(marked, Type.INTERVAL);
            return false;
        } catch (SqlException asInterval) {
            return mistakeWith(List.of(literal(token, marked)))
                    .filter(other -> other.error().getMessage().equals(asInterval.getMessage()))
                    .isPresent();
        }
    }

    private static Edit literal(Token token, String value) {
        return new Edit(
                token.start,
                token.end,
                "'" + value.replace("'", "''") + "'",
                "read a date as an interval of years, months and negative seconds");
    }

    /** {@code id IN (id * 1.5, '1.5')} to {@code (id = ANY (ARRAY[id * 1.5, '1.5']))}, which gives all items one type. */
    private Optional<Edit> literalInAList() {
        if (nodes(Expr.InList.class).noneMatch(this::isAtMistake)) {
            return Optional.empty();
        }
        int keyword = tokenAt(offset);
        boolean negated = tokens.get(keyword).is("not");
        int open = keyword + (negated ? 2 : 1);
        int close = closing(open);
        return firstOfTerm(keyword, close)
                .map(first -> new Edit(
                        tokens.get(first).start,
                        tokens.get(close).end,
                        "(%s %s (ARRAY[%s]))"
                                .formatted(
                                        text(first, keyword - 1),
                                        negated ? "<> ALL" : "= ANY",
                                        text(open + 1, close - 1)),
                        "gave all items of a list one type"));
    }

    /** {@code ORDER BY s COLLATE "C"} to {@code ORDER BY s}, for all keys of the innermost query in which that helps. */
    private List<Edit> collatedOutputs() {
        return nodes(Query.class)
                .map(this::withoutCollations)
                .filter(edits -> !edits.isEmpty() && endsMistake(edits))
                .findFirst()
                .orElse(List.of());
    }

    private List<Edit> withoutCollations(Query query) {
        List<Expr> distinctOn = query.body() instanceof Query.Select select ? select.distinctOn() : List.of();
        return Stream.concat(query.order().stream().map(Ordering::value), distinctOn.stream())
                .filter(key -> key instanceof Expr.Collated collated
                        && collated.column().table().isEmpty())
                .map(key -> {
                    int name = tokenAt(key.offset());
                    int keyword = name + 1;
                    // Closing parentheses may come between.
                    while (!tokens.get(keyword).is("collate")) {
                        keyword++;
                    }
                    return new Edit(
                            key.offset(),
                            tokens.get(keyword + 1).end,
                            text(name, keyword - 1),
                            "took a name with COLLATE for the output column");
                })
                .toList();
    }

    /** The edits are padded to the length of what they replace, so that another mistake is told by its place. */
    private boolean endsMistake(List<Edit> edits) {
        List<Edit> padded = edits.stream()
                .map(edit -> new Edit(
                        edit.start,
                        edit.end,
                        edit.text + " ".repeat(edit.end - edit.start - edit.text.length()),
                        edit.reason))
                .toList();
        return mistakeWith(padded).filter(other -> offsetOf(other) == offset).isEmpty();
    }

    /** Where the term with this operator and last token starts: at the nearest token from which parentheses leave the syntax tree as it is. */
    private Optional<Integer> firstOfTerm(int operator, int last) {
        Optional<String> shape = shapeOf(sql);
        return Stream.iterate(operator - 1, first -> first >= 0, first -> first - 1)
                .filter(first -> shapeOf(sql.substring(0, tokens.get(first).start) + "(" + text(first, last) + ")"
                                + sql.substring(tokens.get(last).end))
                        .equals(shape))
                .findFirst();
    }

    private static Optional<String> shapeOf(String definition) {
        try {
            Object body = switch (DefinitionParser.parse(definition).getFirst()) {
                case Definition.View view -> view.query();
                case Definition.Table table -> table.columns();
                case Definition other -> other;
            };
            return Optional.of(body.toString().replaceAll("offset=\\d+|continued=\\w+", ""));
        } catch (SourceError _) {
            return Optional.empty();
        }
    }

    private Optional<Mistake> mistakeWith(List<Edit> edits) {
        return reader.mistakesIn(graphWith(edits)).stream()
                .filter(other -> other.definition()
                        .name()
                        .text()
                        .equals(mistake.definition().name().text()))
                .findFirst();
    }

    private List<SourceFile> graphWith(List<Edit> edits) {
        var text = new StringBuilder(mistake.file().text());
        int base = mistake.definition().offset();
        edits.stream()
                .sorted(Comparator.comparingInt(Edit::start).reversed())
                .forEachOrdered(edit -> text.replace(base + edit.start, base + edit.end, edit.text));
        return graph.stream()
                .map(file -> file.equals(mistake.file()) ? new SourceFile(file.path(), text.toString()) : file)
                .toList();
    }

    private static int offsetOf(Mistake mistake) {
        return mistake.error().offset() - mistake.definition().offset();
    }

    private boolean isAtMistake(Object node) {
        return node instanceof Expr term && term.offset() == offset;
    }

    private int tokenAt(int position) {
        return (int) tokens.stream().filter(token -> token.end <= position).count();
    }

    private int closing(int open) {
        int index = open;
        for (int depth = 1; depth > 0; ) {
            Token token = tokens.get(++index);
            depth += token.is("(") || token.is("[") ? 1 : token.is(")") || token.is("]") ? -1 : 0;
        }
        return index;
    }

    private String text(int first, int last) {
        return sql.substring(tokens.get(first).start, tokens.get(last).end);
    }

    private <T> Stream<T> nodes(Class<T> kind) {
        return tree.stream().filter(kind::isInstance).map(kind::cast);
    }

    /** Each after its parts. */
    private static Stream<Record> nodesOf(Object value) {
        return switch (value) {
            case Record node ->
                Stream.concat(
                        Stream.of(node.getClass().getRecordComponents()).flatMap(part -> nodesOf(valueOf(part, node))),
                        Stream.of(node));
            case Collection<?> parts -> parts.stream().flatMap(MisreadSql::nodesOf);
            case Optional<?> part -> part.stream().flatMap(MisreadSql::nodesOf);
            case null, default -> Stream.empty();
        };
    }

    private static Object valueOf(RecordComponent part, Record node) {
        try {
            return part.getAccessor().invoke(node);
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException(e);
        }
    }
}
