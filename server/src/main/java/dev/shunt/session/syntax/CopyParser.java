package dev.shunt.session.syntax;

import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.nio.charset.Charset;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Parses what follows the word COPY, with options in parentheses or in the older style without. */
final class CopyParser {
    private static final Set<String> CSV_ONLY =
            Set.of("quote", "escape", "force_quote", "force_null", "force_not_null");

    private final Span sql;
    private final Lexer lexer;
    private final Map<String, String> options = new HashMap<>();
    private final Map<String, List<String>> columnOptions = new HashMap<>();

    CopyParser(Span sql, Lexer lexer) {
        this.sql = sql;
        this.lexer = lexer;
    }

    Command copy() {
        if (lexer.at('(')) {
            Span query = parenthesizedQuery();
            lexer.expect("to");
            return new Command.CopyTo(query, formatOf("stdout"));
        }
        WrittenName table = lexer.tableName();
        List<String> columns = lexer.at('(') ? lexer.parenthesized(lexer::name) : List.of();
        if (lexer.accept("from")) {
            CopyFormat format = formatOf("stdin");
            return new Command.CopyFrom(
                    table,
                    columns,
                    format,
                    "binary".equalsIgnoreCase(options.get("format")),
                    options.containsKey("restore"));
        }
        lexer.expect("to");
        String selected = columns.isEmpty()
                ? "*"
                : columns.stream().map(CopyParser::quoted).collect(Collectors.joining(", "));
        String schema = table.qualified() && !table.text().contains(".") ? "public." : "";
        return new Command.CopyTo(
                Span.of("SELECT " + selected + " FROM " + schema + quoted(table.text())), formatOf("stdout"));
    }

    private Span parenthesizedQuery() {
        lexer.expect('(');
        int start = lexer.start();
        for (int depth = 0; depth > 0 || !lexer.at(')'); lexer.advance()) {
            lexer.require(!lexer.atEnd());
            depth += lexer.at('(') ? 1 : lexer.at(')') ? -1 : 0;
        }
        var query = new Span(sql.script(), start, lexer.start());
        lexer.expect(')');
        return query;
    }

    private CopyFormat formatOf(String stream) {
        if (!lexer.accept(stream)) {
            throw lexer.error(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "COPY works only FROM STDIN and TO STDOUT; psql's \\copy reads and writes files");
        }
        lexer.accept("with");
        if (lexer.accept('(')) {
            do {
                option(lexer.name());
            } while (lexer.accept(','));
            lexer.expect(')');
        } else {
            while (!lexer.atEnd()) {
                olderOption(lexer.name());
            }
        }
        return format(stream.equals("stdin"));
    }

    private void option(String name) {
        switch (name) {
            case "force_quote", "force_null", "force_not_null" ->
                columnOptions.put(
                        name, lexer.accept('*') ? List.of(CopyFormat.ALL_COLUMNS) : lexer.parenthesized(lexer::name));
            case "header", "freeze" -> options.put(name, lexer.at(',') || lexer.at(')') ? "on" : lexer.take());
            case "restore" -> options.put(name, "on");
            case "format", "delimiter", "null", "quote", "escape", "encoding" -> options.put(name, lexer.take());
            default -> throw new SqlException(SqlState.SYNTAX_ERROR, "option \"" + name + "\" not recognized");
        }
    }

    private void olderOption(String name) {
        switch (name) {
            case "csv", "binary" -> options.put("format", name);
            case "header", "freeze" -> options.put(name, "on");
            case "force" -> {
                String forced = "force_" + (lexer.accept("not") ? "not_" : "") + lexer.name();
                lexer.require(CSV_ONLY.contains(forced));
                columnOptions.put(
                        forced, lexer.accept('*') ? List.of(CopyFormat.ALL_COLUMNS) : lexer.list(lexer::name));
            }
            default -> {
                lexer.accept("as");
                option(name);
            }
        }
    }

    private CopyFormat format(boolean loading) {
        boolean csv =
                (loading ? choice("format", "text", "csv", "binary") : choice("format", "text", "csv")).equals("csv");
        Charset encoding = Encodings.named(options.getOrDefault("encoding", "UTF8"));
        if (!loading && !(encoding.canEncode() && "\n".getBytes(encoding).length == 1)) {
            throw new SqlException(SqlState.FEATURE_NOT_SUPPORTED, "COPY TO cannot write the encoding " + encoding);
        }
        for (String option : CSV_ONLY) {
            if (!csv && (options.containsKey(option) || columnOptions.containsKey(option))) {
                throw new SqlException(
                        SqlState.FEATURE_NOT_SUPPORTED, "COPY " + option + " is available only in CSV mode");
            }
        }
        String header = choice("header", "off", "false", "0", "on", "true", "1", "match");
        if (header.equals("match") && !loading) {
            throw new SqlException(SqlState.FEATURE_NOT_SUPPORTED, "cannot use \"match\" with HEADER in COPY TO");
        }
        char quote = character("quote", '"');
        return new CopyFormat(
                csv,
                encoding,
                Set.of("on", "true", "1", "match").contains(header),
                header.equals("match"),
                character("delimiter", csv ? ',' : '\t'),
                options.getOrDefault("null", csv ? "" : "\\N"),
                quote,
                character("escape", quote),
                columnOptions.getOrDefault("force_quote", List.of()),
                columnOptions.getOrDefault("force_null", List.of()),
                columnOptions.getOrDefault("force_not_null", List.of()));
    }

    /** The first choice is the default. */
    private String choice(String option, String... choices) {
        String value = options.getOrDefault(option, choices[0]).toLowerCase(Locale.ROOT);
        if (!List.of(choices).contains(value)) {
            throw new SqlException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "COPY %s \"%s\" is not supported; use one of %s"
                            .formatted(option, value, String.join(", ", choices)));
        }
        return value;
    }

    private char character(String option, char otherwise) {
        String value = options.getOrDefault(option, String.valueOf(otherwise));
        if (value.length() != 1 || value.charAt(0) >= 0x80) {
            throw new SqlException(
                    SqlState.FEATURE_NOT_SUPPORTED, "COPY " + option + " must be a single one-byte character");
        }
        return value.charAt(0);
    }

    static String quoted(String name) {
        return '"' + name.replace("\"", "\"\"") + '"';
    }
}
