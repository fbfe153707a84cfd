package dev.shunt.expression.builtin;

import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** RE2/J writes out counted repeats, and recurses on groups, with no limit of its own. This is that limit. */
final class RegularExpressionSize {
    private static final int MAX_ITEMS = 10_000;
    private static final int MAX_DEPTH = 100;

    /** A count, or one item. A bracket in an escape or a class must not be taken for a group's. */
    private static final Pattern TOKEN = Pattern.compile(
            "\\{0*(\\d{1,4})(?:,0*(\\d{0,4}))?}|\\\\.|\\[\\^?+]?+(?:\\[:\\^?[a-z]+:]|\\\\.|[^]])*+]|.", Pattern.DOTALL);

    private RegularExpressionSize() {}

    /** Gives the number of items, with repeats written out. */
    static long check(String source) {
        require(source.length() <= MAX_ITEMS);
        Deque<Long> beforeGroups = new ArrayDeque<>();
        long items = 0;
        long last = 0;
        for (Matcher token = TOKEN.matcher(source); token.find(); ) {
            if (token.group(1) != null) {
                String most = token.group(2) == null || token.group(2).isEmpty() ? token.group(1) : token.group(2);
                long repeated = last * Math.max(1, Long.parseLong(most));
                items += repeated - last;
                last = repeated;
            } else if (token.group().equals("(")) {
                beforeGroups.push(items++);
            } else if (token.group().equals(")") && !beforeGroups.isEmpty()) {
                last = items - beforeGroups.pop();
            } else {
                items++;
                last = "*+?".contains(token.group()) ? last + 1 : 1;
            }
            require(items <= MAX_ITEMS && beforeGroups.size() <= MAX_DEPTH);
        }
        return items;
    }

    private static void require(boolean small) {
        if (!small) {
            throw new SqlException(
                    SqlState.INVALID_REGULAR_EXPRESSION,
                    "invalid regular expression: regular expression is too complex");
        }
    }
}
