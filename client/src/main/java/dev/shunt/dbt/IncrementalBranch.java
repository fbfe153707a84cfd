package dev.shunt.dbt;

import java.util.List;
import java.util.regex.Pattern;

/** Finds what {@code {% if is_incremental() %}} has put into a model's SQL. A view of that would have only the recent rows. */
final class IncrementalBranch {
    private static final Pattern BRANCH = Pattern.compile(
            "\\{%[-+]? ?if (?:(?!%}| or ).)*?(?<!not )\\bis_incremental ?\\( ?\\)(?:(?!%}| or ).)*%}(.*?)(?=\\{%[-+]? ?(?:elif|else|endif))");
    private static final Pattern JINJA = Pattern.compile("\\{\\{.*?}}|\\{%.*?%}");
    private static final Pattern JINJA_COMMENT = Pattern.compile("\\{#.*?#}");

    private IncrementalBranch() {}

    /** It is if the SQL has each piece of the branch's own text more often than the rest of the template does. */
    static boolean isCompiledIn(String template, String sql) {
        String live = JINJA_COMMENT.matcher(onOneLine(template)).replaceAll("{{}}");
        String rest = JINJA.matcher(BRANCH.matcher(live).replaceAll("")).replaceAll("\n");
        String compiled = onOneLine(sql);
        return BRANCH.matcher(live).results().anyMatch(branch -> {
            List<String> pieces = JINJA.splitAsStream(branch.group(1))
                    .map(String::strip)
                    .filter(piece -> !piece.isEmpty())
                    .toList();
            // A single word, such as WHERE, could come from any macro.
            return pieces.stream().anyMatch(piece -> piece.contains(" "))
                    && pieces.stream().allMatch(piece -> count(piece, compiled) > count(piece, rest));
        });
    }

    private static String onOneLine(String text) {
        return text.replaceAll("\\s+", " ");
    }

    private static long count(String piece, String text) {
        return Pattern.compile(piece, Pattern.LITERAL).matcher(text).results().count();
    }
}
