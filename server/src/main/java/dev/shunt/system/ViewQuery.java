package dev.shunt.system;

import dev.shunt.sql.parse.DefinitionParser;
import dev.shunt.sql.scan.TokenKind;
import dev.shunt.sql.scan.TokenScanner;
import dev.shunt.sql.syntax.Definition;
import dev.shunt.sql.syntax.Name;
import dev.shunt.value.Quoting;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** A view's query as {@code pg_get_viewdef} gives it. The words are the author's, but it can be run by itself. */
record ViewQuery(Definition.View view) {
    private record Token(int start, int end, String word) {}

    /** Empty unless the statement defines a view. */
    static Optional<ViewQuery> of(String statement) {
        return DefinitionParser.parseAll(statement).stream()
                .filter(Definition.View.class::isInstance)
                .map(view -> new ViewQuery((Definition.View) view))
                .findFirst();
    }

    List<String> inputs() {
        return view.inputs().stream().map(Name::text).distinct().toList();
    }

    /** @param qualified whether bare names get their schema, for a search path that would find others or none */
    String text(boolean qualified) {
        List<Token> tokens = tokensOfQuery();
        Set<Integer> bare = view.inputs().stream()
                .filter(name -> qualified && !name.text().contains("."))
                .map(name -> name.offset() - view.offset())
                .collect(Collectors.toSet());
        var query = new StringBuilder();
        int done = tokens.getFirst().start;
        String before = "";
        for (Token token : tokens) {
            query.append(view.sql(), done, token.start)
                    .append(bare.contains(token.start) && !before.equals(".") ? "public." : "")
                    .append(view.sql(), token.start, token.end);
            done = token.end;
            before = token.word;
        }
        if (view.columns().isEmpty()) {
            return " " + query + ";";
        }
        String columns = view.columns().stream()
                .map(column -> Quoting.name(column.text()))
                .collect(Collectors.joining(", "));
        return " SELECT * FROM (%s) AS query (%s);".formatted(query, columns);
    }

    private List<Token> tokensOfQuery() {
        var tokens = new ArrayList<Token>();
        var scanner = new TokenScanner(view.sql(), 0, view.sql().length());
        for (scanner.advance(); scanner.kind() != TokenKind.END; scanner.advance()) {
            boolean quoted = scanner.kind() == TokenKind.STRING || scanner.kind() == TokenKind.QUOTED_NAME;
            tokens.add(new Token(scanner.start(), scanner.end(), quoted ? "" : scanner.value()));
        }
        List<String> words = tokens.stream().map(Token::word).toList();
        int start = 1;
        while (!words.get(start).equals("as") || words.get(start - 1).equals(".")) {
            start++;
        }
        int last = words.size();
        boolean withData = words.subList(last - 2, last).equals(List.of("with", "data"));
        return tokens.subList(start + 1, withData ? last - 2 : last);
    }
}
