package dev.shunt.dbt;

import com.fasterxml.jackson.databind.JsonNode;
import dev.shunt.algebra.SourceFile;
import dev.shunt.graphtest.DataTest;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Turns compiled models into views, whatever their materialization, and compiled tests into queries of those. */
final class Models {
    private static final String NAME = "(?:\"(?:[^\"]++|\"\")*+\"|[\\p{L}_][\\p{L}\\p{N}_$]*+)";

    /** Strings and comments are matched only to be stepped over: macros do put relations' names into strings. */
    private static final Pattern PIECE = Pattern.compile(
            "'(?:[^']++|'')*+'|--[^\n]*+|/\\*.*?\\*/|" + NAME + "(?:\\." + NAME + ")*+", Pattern.DOTALL);

    private static final Pattern CAPITALS = Pattern.compile("[A-Z]+");

    private final Map<String, String> shortNames = new HashMap<>();
    private final FullRefresh fullRefresh;

    Models(Collection<ManifestNode> relations, FullRefresh fullRefresh) {
        this.fullRefresh = fullRefresh;
        relations.forEach(node -> shortNames.put(node.qualifiedName(), node.sqlName()));
    }

    /** The statement begins on the query's first line, so that an error's line is that of the compiled file. */
    SourceFile view(ManifestNode model) {
        if (model.text("language").equals("python")) {
            throw new IllegalArgumentException(model.label() + " is in Python. Only SQL models can become views.");
        }
        String code = compiledCodeOf(model);
        if (PIECE.matcher(code).results().anyMatch(piece -> piece.group().equals(model.qualifiedName()))) {
            throw new IllegalArgumentException(
                    model.label()
                            + " reads itself, as an incremental run does. Run dbt compile --full-refresh: Shunt keeps every view up to date by itself.");
        }
        fullRefresh.requireOf(model, code);
        return new SourceFile(
                model.path(),
                "CREATE MATERIALIZED VIEW " + model.sqlName() + " AS "
                        + withOwnNames(code).stripTrailing() + "\n;\n");
    }

    DataTest dataTest(ManifestNode test, List<String> alsoOf) {
        String query = withOwnNames(compiledCodeOf(test));
        JsonNode limit = test.config("limit");
        return new DataTest(
                test.text("name"),
                test.path(),
                limit.isNumber() ? "SELECT * FROM (%s\n) AS limited LIMIT %d".formatted(query, limit.asLong()) : query,
                test.config("fail_calc").asText(DataTest.COUNT),
                Optional.of(test.config("error_if").asText(DataTest.ANY))
                        .filter(_ -> !test.config("severity").asText().equalsIgnoreCase("warn")),
                test.config("warn_if").asText(DataTest.ANY),
                alsoOf);
    }

    private static String compiledCodeOf(ManifestNode node) {
        String code = node.text(node.json().has("compiled_sql") ? "compiled_sql" : "compiled_code");
        if (code.isBlank()) {
            throw new IllegalArgumentException(
                    node.label() + " is not compiled in this manifest. Run dbt compile, without --select.");
        }
        return code;
    }

    private String withOwnNames(String code) {
        Set<String> words = PIECE.matcher(code)
                .results()
                .map(MatchResult::group)
                .map(piece -> piece.startsWith("\"") ? piece : ManifestNode.quoted(folded(piece)))
                .collect(Collectors.toSet());
        return PIECE.matcher(code).replaceAll(piece -> Matcher.quoteReplacement(shorten(piece.group(), words)));
    }

    /** PostgreSQL folds only ASCII letters. */
    private static String folded(String word) {
        return CAPITALS.matcher(word).replaceAll(run -> run.group().toLowerCase(Locale.ROOT));
    }

    /** A relation's name may have a column after it. */
    private String shorten(String piece, Set<String> words) {
        int dot = piece.lastIndexOf('.');
        if (!shortNames.containsKey(piece) && dot > 0 && shortNames.containsKey(piece.substring(0, dot))) {
            return nameOf(piece.substring(0, dot), words) + piece.substring(dot);
        }
        return shortNames.containsKey(piece) ? nameOf(piece, words) : piece;
    }

    /** If the model has the bare name too, that may be a CTE or an alias, which hides all but a qualified name. */
    private String nameOf(String relation, Set<String> words) {
        String name = shortNames.get(relation);
        return words.contains(name) ? "public." + name : name;
    }
}
