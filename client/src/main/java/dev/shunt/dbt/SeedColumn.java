package dev.shunt.dbt;

import dev.shunt.algebra.SourceFile;
import dev.shunt.sql.GraphReader;
import dev.shunt.value.SqlException;
import dev.shunt.value.Type;
import dev.shunt.value.ValueText;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** One column of a seed: its type, and each row's value in SQL. */
record SeedColumn(String type, List<String> literals) {
    /** {@code fits} is given a value without the spaces around it. */
    private record Guess(String type, Predicate<String> fits) {
        Guess(String type, String form) {
            this(type, Pattern.compile(form).asMatchPredicate());
        }

        /** The form leaves out words such as {@code today}, and the reader days such as {@code 0000-00-00}. */
        Guess(Type type, String name, String form) {
            this(name, Pattern.compile(form).asMatchPredicate().and(value -> isReadable(value, type)));
        }
    }

    private static final String DAY = "\\d{4}-\\d\\d?-\\d\\d?";
    private static final String SPACED_TIME = DAY + "( +|T)\\d\\d?:\\d\\d?(:\\d\\d?(\\.\\d+)?)?";
    private static final String ISO_TIME = "\\d{4}-?\\d\\d-?\\d\\dT\\d\\d(:?\\d\\d(:?\\d\\d(\\.\\d+)?)?)?";
    private static final String ZONE = "(Z|[+-]\\d\\d(:?\\d\\d)?)";
    private static final Pattern ZONED_TIME = Pattern.compile("(%s|%s)%s".formatted(SPACED_TIME, ISO_TIME, ZONE));
    private static final String TIMESTAMP = "timestamp";

    /** A column has the first type that all its values fit. */
    private static final List<Guess> GUESSES = List.of(
            new Guess("integer", "-?\\d{1,9}"),
            new Guess("bigint", "-?\\d{1,18}"),
            new Guess("numeric", "-?(\\d+\\.?\\d*|\\.\\d+)"),
            new Guess("double precision", "-?(\\d+\\.?\\d*|\\.\\d+|(?i:inf|infinity|nan))"),
            new Guess("boolean", "(?i)true|false"),
            new Guess(Type.DATE, "date", DAY),
            new Guess(Type.TIMESTAMP, TIMESTAMP, "%s|(%s|%s)%s?".formatted(DAY, SPACED_TIME, ISO_TIME, ZONE)));

    /** What dbt takes for a number. It drops commas, currency signs and percent signs, so {@code 5%} is 5. */
    private static final Pattern NUMBER = Pattern.compile("%*(?<outerSign>-?)\\p{Sc}*\\h*(?<sign>[+-]?)"
            + "(?<digits>(?=[,.]*\\d)[\\d,]*(\\.[\\d,]*)?)(?<exponent>([eE][+-]?\\d{1,3})?)\\h*\\p{Sc}*%*");

    /** Commas between thousands, or between lakhs and crores. */
    private static final Pattern GROUPED = Pattern.compile("[1-9]\\d{0,2}(,\\d{2,3})*,\\d{3}(\\.\\d*)?");

    /** Throws if a value is too long, as an INSERT would. The view's CAST would cut it short. */
    static SeedColumn declared(String type, List<String> fields, String place) throws IOException {
        Type bound;
        try {
            bound = new GraphReader()
                    .read(List.of(new SourceFile(
                            "column_types", "CREATE VIEW v AS SELECT CAST(NULL AS %s) AS c".formatted(type))))
                    .views()
                    .getFirst()
                    .fields()
                    .getFirst()
                    .type();
        } catch (SqlException noType) {
            throw new IOException("%s: cannot use the type %s: %s".formatted(place, type, noType.getMessage()), noType);
        }
        for (String field : fields) {
            try {
                var _ = ValueText.parse(isNull(field) ? null : field, bound);
            } catch (SqlException unfit) {
                throw new IOException(
                        "%s, \"%s\": %s. Mend the value, or the seed's column_types."
                                .formatted(place, field, unfit.getMessage()),
                        unfit);
            }
        }
        return new SeedColumn(type, fields.stream().map(SeedColumn::literalOf).toList());
    }

    /** Throws if a comma may be a decimal one: dbt would read {@code 1,5} as 15. */
    static SeedColumn inferred(List<String> fields, String place) throws IOException {
        if (!allFit(fields, NUMBER.asMatchPredicate())) {
            return guessed(fields);
        }
        Optional<String> doubtful =
                fields.stream().filter(SeedColumn::hasStrayComma).findFirst();
        if (doubtful.isPresent()) {
            throw new IOException(
                    ("%s: \"%s\" has a comma that does not separate thousands. Write decimals with a point,"
                                    + " or declare the column as text in the seed's column_types.")
                            .formatted(place, doubtful.get()));
        }
        return guessed(fields.stream().map(SeedColumn::plainNumber).toList());
    }

    private static SeedColumn guessed(List<String> values) {
        String type = typeOf(values);
        return new SeedColumn(
                type,
                values.stream()
                        .map(type.equals(TIMESTAMP) ? SeedColumn::localTimeOf : SeedColumn::literalOf)
                        .toList());
    }

    /** As in dbt, a time with an offset is shown in the graph's zone. A plain cast would drop the offset. */
    private static String localTimeOf(String value) {
        return ZONED_TIME.matcher(value.strip()).matches()
                ? literalOf(value) + "::timestamptz::timestamp"
                : literalOf(value);
    }

    private static String literalOf(String value) {
        return isNull(value) ? "NULL" : "'" + value.replace("'", "''") + "'";
    }

    private static String typeOf(List<String> values) {
        return GUESSES.stream()
                .filter(guess -> allFit(values, guess.fits))
                .map(Guess::type)
                .findFirst()
                .orElse("text");
    }

    private static boolean allFit(List<String> values, Predicate<String> fits) {
        return values.stream().allMatch(value -> isNull(value) || fits.test(value.strip()));
    }

    private static boolean isReadable(String value, Type type) {
        try {
            var _ = ValueText.parse(value, type);
            return true;
        } catch (SqlException _) {
            return false;
        }
    }

    private static boolean hasStrayComma(String field) {
        Matcher number = NUMBER.matcher(field.strip());
        return field.contains(",")
                && number.matches()
                && !GROUPED.matcher(number.group("digits")).matches();
    }

    private static String plainNumber(String field) {
        Matcher number = NUMBER.matcher(field.strip());
        if (!number.matches()) {
            return field;
        }
        String digits = number.group("digits").replace(",", "");
        String exponent = number.group("exponent");
        boolean negative =
                number.group("outerSign").equals("-") != number.group("sign").equals("-");
        return (negative ? "-" : "")
                + (exponent.isEmpty() ? digits : new BigDecimal(digits + exponent).toPlainString());
    }

    private static boolean isNull(String value) {
        return value.isBlank() || value.strip().equalsIgnoreCase("null");
    }
}
