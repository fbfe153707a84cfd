package dev.shunt.system.dialect;

import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Writes a call of {@code format} as a concatenation. */
final class FormatCalls {
    private static final Pattern LITERAL = Pattern.compile("'((?:[^']++|'')*+)'");
    private static final Pattern PART = Pattern.compile("[^%]+|%.?", Pattern.DOTALL);

    private FormatCalls() {}

    /** The arguments must have been rewritten. Empty unless the first is a literal. */
    static Optional<Piece> expand(List<String> arguments) {
        Matcher literal = LITERAL.matcher(arguments.isEmpty() ? "" : arguments.getFirst());
        if (!literal.matches()) {
            return Optional.empty();
        }
        Iterator<String> values = arguments.listIterator(1);
        var parts = new ArrayList<>(List.of("''::text"));
        PART.matcher(literal.group(1)).results().forEach(part -> parts.add(written(part.group(), values)));
        return Optional.of(new Piece.Done("concat(" + String.join(", ", parts) + ")"));
    }

    private static String written(String part, Iterator<String> values) {
        if (!part.startsWith("%") || part.equals("%%")) {
            return "'" + part.replace("%%", "%") + "'";
        }
        if (!List.of("%s", "%I", "%L").contains(part)) {
            throw new SqlException(SqlState.FEATURE_NOT_SUPPORTED, "format() supports only %s, %I, %L and %%");
        }
        if (!values.hasNext()) {
            throw new SqlException(SqlState.INVALID_PARAMETER_VALUE, "too few arguments for format()");
        }
        return Functions.require("shunt_format_" + part.substring(1), values.next())
                .sql();
    }
}
