package dev.shunt.cli.show;

import java.math.BigDecimal;
import java.math.MathContext;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;

/** Figures and lists, no more exact than they are known. */
final class Words {
    private static final int MOST_NAMES = 6;
    private static final List<String> THOUSANDS = List.of("", "k", "M", "B");

    private Words() {}

    static String duration(double seconds) {
        if (seconds < 9.95) {
            return format("%.1f s", Math.max(0.1, seconds));
        }
        if (seconds < 100) {
            return format("%.0f s", seconds);
        }
        return seconds < 6000 ? format("%.0f min", seconds / 60) : format("%.1f h", seconds / 3600);
    }

    /** To three digits, such as 1.25M. */
    static String amount(double count) {
        BigDecimal rounded = BigDecimal.valueOf(Math.round(count)).round(new MathContext(3));
        int group = Math.min((Long.toString(rounded.longValue()).length() - 1) / 3, THOUSANDS.size() - 1);
        return rounded.movePointLeft(3 * group).stripTrailingZeros().toPlainString() + THOUSANDS.get(group);
    }

    /** The first few, and how many more there are. */
    static String some(Collection<?> names) {
        int shown = names.size() > MOST_NAMES ? MOST_NAMES - 1 : names.size();
        String first = names.stream().limit(shown).map(Object::toString).collect(Collectors.joining(", "));
        return shown == names.size() ? first : first + " and " + (names.size() - shown) + " more";
    }

    static String lower(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT);
    }

    static String format(String format, Object... arguments) {
        return String.format(Locale.ROOT, format, arguments);
    }
}
