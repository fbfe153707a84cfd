package dev.shunt.expression.builtin;

import dev.shunt.value.LongNumbers;
import dev.shunt.value.Real;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import dev.shunt.value.Supervision;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A pattern of {@code to_char} for numbers, in the C locale. */
public final class NumberPattern {
    private static final String FIELDS = "FM|MI|PL|PR|SG|SP|RN|TH|EEEE|[SDGLBCV]";
    private static final Pattern TOKEN = Pattern.compile(
            "(?<field>[09.,]|%s|%s)|\"(?<quoted>(?:[^\"\\\\]|\\\\.?)*+)\"?|(?:\\\\(?=\"))?(?<plain>.)"
                    .formatted(FIELDS, FIELDS.toLowerCase(Locale.ROOT)),
            Pattern.DOTALL);
    private static final Pattern ESCAPED = Pattern.compile("\\\\(.)", Pattern.DOTALL);

    /** Each character can become an object, which takes as much memory as so many. */
    private static final int CHARACTERS_PER_PART = 16;

    private static final int DIGITS_OF_DOUBLE = 15;
    private static final int DIGITS_OF_REAL = 6;

    private enum Field {
        NINE,
        ZERO,
        POINT,
        COMMA,
        FM,
        S,
        MI,
        PL,
        SG,
        PR
    }

    /** Each is a {@link Field}, or a text that is copied. */
    private final List<Object> parts = new ArrayList<>();

    private final Set<Field> fields = EnumSet.noneOf(Field.class);
    private int wholePlaces;
    private int decimalPlaces;

    /** The place from which a number is padded with zeros, or -1. */
    private int firstZero = -1;

    /** How many places there are up to the last 0. */
    private int placesToLastZero;

    /** How many places stand before an S, if that comes before the point. */
    private int placesBeforeSign = -1;

    public NumberPattern(String pattern) {
        Supervision.reserveText((long) CHARACTERS_PER_PART * pattern.length());
        for (Matcher token = TOKEN.matcher(pattern); token.find(); ) {
            if (token.group("field") != null) {
                add(fieldNamed(token.group("field").toUpperCase(Locale.ROOT)));
            } else {
                parts.add(
                        token.group("plain") != null
                                ? token.group("plain")
                                : ESCAPED.matcher(token.group("quoted")).replaceAll("$1"));
            }
        }
    }

    private static Field fieldNamed(String name) {
        return switch (name) {
            case "9" -> Field.NINE;
            case "0" -> Field.ZERO;
            case ".", "D" -> Field.POINT;
            case ",", "G" -> Field.COMMA;
            case "FM", "S", "MI", "PL", "SG", "PR" -> Field.valueOf(name);
            default ->
                throw new SqlException(
                        SqlState.FEATURE_NOT_SUPPORTED,
                        "to_char() of a number does not support " + name
                                + ". To copy it as text, put it in double quotes");
        };
    }

    private void add(Field field) {
        switch (field) {
            case NINE, ZERO -> {
                refuseAfter(field, Field.PR);
                if (field == Field.ZERO && firstZero < 0 && !has(Field.POINT)) {
                    firstZero = wholePlaces;
                }
                decimalPlaces += has(Field.POINT) ? 1 : 0;
                wholePlaces += has(Field.POINT) ? 0 : 1;
                placesToLastZero = field == Field.ZERO ? wholePlaces + decimalPlaces : placesToLastZero;
            }
            case POINT -> refuseAfter(field, Field.POINT);
            case S -> {
                refuseAfter(field, Field.S, Field.MI, Field.PL, Field.SG, Field.PR);
                placesBeforeSign = has(Field.POINT) ? -1 : wholePlaces;
            }
            case MI, PL, SG -> refuseAfter(field, Field.S);
            case PR -> refuseAfter(field, Field.S, Field.MI, Field.PL, Field.SG);
            case COMMA, FM -> {}
        }
        fields.add(field);
        parts.add(field);
    }

    private void refuseAfter(Field field, Field... excluding) {
        for (Field earlier : excluding) {
            if (has(earlier)) {
                throw new SqlException(
                        SqlState.SYNTAX_ERROR,
                        field == Field.POINT
                                ? "multiple decimal points"
                                : "in a pattern of to_char(), %s cannot follow %s"
                                        .formatted(field.compareTo(Field.ZERO) <= 0 ? "a digit" : field, earlier));
            }
        }
    }

    private boolean has(Field field) {
        return fields.contains(field);
    }

    public String format(Object number) {
        return switch (number) {
            case Double real -> formatReal(real, DIGITS_OF_DOUBLE);
            case Real(float real) -> formatReal(real, DIGITS_OF_REAL);
            case Object other -> {
                LongNumbers.reserveToPrint(other);
                BigDecimal rounded = Casts.exactly(other).setScale(decimalPlaces, RoundingMode.HALF_UP);
                yield new Printing(rounded.abs().toPlainString(), rounded.signum() < 0, decimalPlaces).text();
            }
        };
    }

    /** It gets no more decimals than are reliable, and keeps its sign even if it is rounded to zero. */
    private String formatReal(double real, int reliableDigits) {
        boolean negative = Double.compare(real, 0.0) < 0;
        if (!Double.isFinite(real)) {
            String word = Double.toString(Math.abs(real));
            return new Printing(word, negative, Math.clamp(reliableDigits - word.length(), 0, decimalPlaces)).text();
        }
        var size = new BigDecimal(Math.abs(real));
        int decimals = Math.clamp(
                reliableDigits - size.setScale(0, RoundingMode.HALF_EVEN).precision(), 0, decimalPlaces);
        return new Printing(size.setScale(decimals, RoundingMode.HALF_EVEN).toPlainString(), negative, decimals).text();
    }

    /** Lays one number's digits over the pattern's places. The point counts as a place. */
    private final class Printing {
        private final StringBuilder out = new StringBuilder();
        private final boolean compact = has(Field.FM);
        private final boolean negative;
        private final int decimals;
        private final String digits;
        private final int padding;

        /** With FM, the last of the digits that is shown. Otherwise, and without a point, -1. */
        private final int lastShown;

        private final int placeOfClosingSign;
        private final boolean bracketed;
        private boolean owesSign;
        private boolean afterDigit;
        private int place;
        private int digit;

        /** PostgreSQL's text ends where the pattern asks for a digit that the number lacks. */
        private int end = Integer.MAX_VALUE;

        Printing(String size, boolean negative, int decimals) {
            this.negative = negative;
            this.decimals = decimals;
            int whole = size.contains(".") ? size.indexOf('.') : size.length();
            digits = whole > wholePlaces ? "#".repeat(wholePlaces) + "." + "#".repeat(decimals) : size;
            padding = Math.max(0, wholePlaces - whole);
            lastShown = compact && has(Field.POINT) && digits.contains(".") ? lastToShow() : -1;

            boolean placedSign = has(Field.MI) || has(Field.PL) || has(Field.SG);
            boolean unsigned = !placedSign && !negative && compact;
            owesSign = placedSign ? !has(Field.MI) && !has(Field.SG) : !unsigned || has(Field.S);
            bracketed = has(Field.PR) && !unsigned;
            placeOfClosingSign =
                    wholePlaces + decimals - (owesSign || padding > 0 ? 1 : 2) + (has(Field.POINT) ? 1 : 0);
        }

        private int lastToShow() {
            int last = digits.length() - 1;
            while (digits.charAt(last) == '0') {
                last--;
            }
            return Math.max(last, Math.min(digits.length() - 1, placesToLastZero - padding));
        }

        String text() {
            String blank = compact ? "" : " ";
            for (Object part : parts) {
                switch (part) {
                    case Field.NINE, Field.ZERO, Field.POINT -> fillPlace(part == Field.ZERO);
                    case Field.COMMA -> out.append(afterDigit ? "," : blank);
                    case Field.MI -> out.append(negative ? "-" : blank);
                    case Field.PL -> out.append(negative ? blank : "+");
                    case Field.SG -> out.append(sign());
                    case Field _ -> {}
                    case Object text -> out.append(text);
                }
            }
            return out.substring(0, Math.min(end, out.length()));
        }

        private void fillPlace(boolean forced) {
            afterDigit = false;
            if (owesSign && (place >= padding || place == firstZero) && (!atLoneZero() || endsWithPoint())) {
                openSign();
            }
            if (place >= padding) {
                takeDigit(forced);
            } else if (firstZero >= 0 && place >= firstZero) {
                show('0');
            } else if (!compact) {
                out.append(' ');
            }
            if (place == placeOfClosingSign && digit != lastShown) {
                closeSign();
            }
            place++;
        }

        private void takeDigit(boolean forced) {
            boolean left = digit < digits.length();
            if (left && digits.charAt(digit) == '.') {
                out.append('.');
            } else if (atLoneZero()) {
                out.append(!compact ? " " : endsWithPoint() ? "0" : "");
            } else if (forced || lastShown < 0 || digit <= lastShown) {
                if (left) {
                    show(digits.charAt(digit));
                } else {
                    end = Math.min(end, out.length());
                }
            }
            digit += left ? 1 : 0;
        }

        private void show(char figure) {
            out.append(figure);
            afterDigit = true;
        }

        /** The zero of 0.5 is left out, unless the pattern asks for zeros. */
        private boolean atLoneZero() {
            return firstZero < 0 && digit == 0 && digits.charAt(0) == '0' && decimals > 0;
        }

        private boolean endsWithPoint() {
            return lastShown >= 0 && digits.charAt(lastShown) == '.';
        }

        private boolean signLeads() {
            return placesBeforeSign >= 0 && placesBeforeSign < wholePlaces;
        }

        private void openSign() {
            if (has(Field.S)) {
                out.append(signLeads() ? sign() : "");
                owesSign = !signLeads();
                return;
            }
            out.append(negative ? (bracketed ? "<" : "-") : bracketed || !compact ? " " : "");
            owesSign = false;
        }

        private void closeSign() {
            if (bracketed && !owesSign) {
                out.append(negative ? '>' : ' ');
            } else if (has(Field.S) && !signLeads()) {
                out.append(sign());
            }
        }

        private String sign() {
            return negative ? "-" : "+";
        }
    }
}
