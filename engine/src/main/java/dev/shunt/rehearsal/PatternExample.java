package dev.shunt.rehearsal;

import dev.shunt.expression.builtin.RegularExpression;
import dev.shunt.value.SqlException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Makes up a text that a regular expression is likely to match. */
final class PatternExample {
    private static final Pattern TOKEN = Pattern.compile(
            "\\\\.|\\(\\?:|\\[\\^?+]?+(?:\\[:[a-z]+:]|\\\\.|[^]])*+]|[*+?]\\??|\\{(?<least>\\d{1,3})(?:,\\d*)?}\\??|.",
            Pattern.DOTALL);

    private static final String CHARACTERS =
            "123456789ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0 -_.,:;/@#+*=!?&%$'\"()[]{}<>|\\^~";

    /** Nested counts multiply. */
    private static final int LONGEST_PIECE = 200;

    private final Matcher tokens;
    private final int variant;

    private PatternExample(String pattern, int variant) {
        this.tokens = TOKEN.matcher(pattern);
        this.variant = variant;
    }

    /** Other variants take other branches and characters. */
    static String of(String pattern, int variant) {
        return new PatternExample(pattern, variant).group();
    }

    private String group() {
        var branches = new ArrayList<String>();
        List<String> pieces = new ArrayList<>();
        while (tokens.find() && !tokens.group().equals(")")) {
            String token = tokens.group();
            if (token.equals("|")) {
                branches.add(String.join("", pieces));
                pieces.clear();
            } else if (!pieces.isEmpty() && (tokens.group("least") != null || "*+?".contains(token.substring(0, 1)))) {
                String piece = pieces.removeLast();
                int times = tokens.group("least") == null ? 1 : Integer.parseInt(tokens.group("least"));
                pieces.add(piece.length() * times > LONGEST_PIECE ? piece : piece.repeat(times));
            } else {
                pieces.add(token.startsWith("(") ? group() : atom(token));
            }
        }
        branches.add(String.join("", pieces));
        return branches.get(variant % branches.size());
    }

    private String atom(String token) {
        if (token.length() == 1) {
            return "^$".contains(token) ? "" : token;
        }
        try {
            var one = new RegularExpression("^" + token + "$", "");
            List<String> matching = CHARACTERS
                    .chars()
                    .mapToObj(Character::toString)
                    .filter(one::occursIn)
                    .limit(variant + 1L)
                    .toList();
            return matching.isEmpty() ? "" : matching.getLast();
        } catch (SqlException notAPattern) {
            return token;
        }
    }
}
