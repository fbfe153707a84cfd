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
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** One column of a seed: its type, and each row's value as that type reads it. */
record SeedColumn(String type, List<String> values) {
    private record Guess(String type, Pattern form) {
        Guess(String type, String form) {
            this(type, Pattern.compile(form));
        }
    }

    /** A column has the first type that all its values fit. */
    private static final List<Guess> GUESSES = List.of(
            new Guess("integer", "-?\\d{1,9}"),
            new Guess("bigint", "-?\\d{1,18}"),
            new Guess("numeric", "-?(\\d+\\.?\\d*|\\.\\d+)"),
            new Guess("double precision", "-?(\\d+\\.?\\d*|\\.\\d+|(?i:inf|infinity|nan))"),
            new Guess("boolean", "(?i)true|false"),
            new Guess("date", "\\d{4}-\\d\\d-\\d\\d"),
            new Guess("timestamp", "\\d{4}-\\d\\d-\\d\\d([ T]\\d\\d:\\d\\d(:\\d\\d(\\.\\d+)?)?)?"));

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
        return new SeedColumn(type, fields);
    }

    /** Throws if a comma may be a decimal one: dbt would read {@code 1,5} as 15. */
    static SeedColumn inferred(List<String> fields, String place) throws IOException {
        if (!allMatch(fields, NUMBER)) {
            return new SeedColumn(typeOf(fields), fields);
        }
        Optional<String> doubtful =
                fields.stream().filter(SeedColumn::hasStrayComma).findFirst();
        if (doubtful.isPresent()) {
            throw new IOException(
                    ("%s: \"%s\" has a comma that does not separate thousands. Write decimals with a point,"
                                    + " or declare the column as text in the seed's column_types.")
                            .formatted(place, doubtful.get()));
        }
        List<String> numbers = fields.stream().map(SeedColumn::plainNumber).toList();
        return new SeedColumn(typeOf(numbers), numbers);
    }

    String literal(int row) {
        String value = values.get(row);
        return isNull(value) ? "NULL" : "'" + value.replace("'", "''") + "'";
    }

    private static String typeOf(List<String> values) {
        return GUESSES.stream()
                .filter(guess -> allMatch(values, guess.form))
                .map(Guess::type)
                .findFirst()
                .orElse("text");
    }

    private static boolean allMatch(List<String> values, Pattern form) {
        return values.stream()
                .allMatch(value -> isNull(value) || form.matcher(value.strip()).matches());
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
