package dev.shunt.change;

import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Durations, sizes and shares, as people write them. What is printed can be parsed again. */
public final class Units {
    private static final Pattern AMOUNT = Pattern.compile("(\\d+(?:\\.\\d+)?) ?([a-z%]*)");
    private static final Map<String, Double> MILLIS = Map.of("ms", 1.0, "s", 1e3, "m", 60e3, "h", 3600e3);
    private static final Map<String, Double> SHARES = Map.of("", 1.0, "%", 0.01);
    private static final Map<String, Double> BYTES = Map.of(
            "b", 1.0, "k", 0x1p10, "kb", 0x1p10, "m", 0x1p20, "mb", 0x1p20, "g", 0x1p30, "gb", 0x1p30, "t", 0x1p40,
            "tb", 0x1p40);
    private static final List<String> SIZES = List.of("kB", "MB", "GB", "TB");

    private Units() {}

    public static long millis(String text) {
        return (long) parse(text, MILLIS, "a duration is a number and ms, s, m or h, such as 90s");
    }

    public static long bytes(String text) {
        return (long) parse(text, BYTES, "a size is a number and kB, MB, GB or TB, such as 20GB");
    }

    public static double share(String text) {
        String rule = "a share is above 0 and at most 1, such as 0.25 or 25%";
        double share = parse(text, SHARES, rule);
        if (share <= 0 || share > 1) {
            throw new IllegalArgumentException(rule + ", and not " + text);
        }
        return share;
    }

    /** Rounds up. */
    public static String size(long bytes) {
        double amount = bytes / 1024.0;
        int unit = 0;
        while (amount >= 10_000 && unit < SIZES.size() - 1) {
            amount /= 1024;
            unit++;
        }
        return (long) Math.ceil(amount) + SIZES.get(unit);
    }

    /** Rounds up, to two digits. */
    public static String percent(double share) {
        return BigDecimal.valueOf(share)
                        .movePointRight(2)
                        .round(new MathContext(share < 1 ? 2 : 3, RoundingMode.CEILING))
                        .stripTrailingZeros()
                        .toPlainString()
                + "%";
    }

    private static double parse(String text, Map<String, Double> units, String rule) {
        Matcher parts = AMOUNT.matcher(text.toLowerCase(Locale.ROOT));
        if (!parts.matches() || !units.containsKey(parts.group(2))) {
            throw new IllegalArgumentException(rule + ", and not " + text);
        }
        return Double.parseDouble(parts.group(1)) * units.get(parts.group(2));
    }
}
