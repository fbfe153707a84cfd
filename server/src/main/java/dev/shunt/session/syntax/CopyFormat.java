package dev.shunt.session.syntax;

import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.nio.charset.Charset;
import java.util.List;

/** The options of a COPY. All three characters are ASCII; the quote, the escape and the forcing are for CSV only. */
public record CopyFormat(
        boolean csv,
        Charset encoding,
        boolean header,
        boolean matchesHeader,
        char delimiter,
        String nullText,
        char quote,
        char escape,
        List<String> forceQuote,
        List<String> forceNull,
        List<String> forceNotNull) {
    /** Stands for every column in {@code forceQuote}. */
    public static final String ALL_COLUMNS = "*";

    public CopyFormat {
        require(delimiter != '\n' && delimiter != '\r', "COPY delimiter cannot be newline or carriage return");
        require(
                csv
                        || !(delimiter == '\\'
                                || delimiter == '.'
                                || Character.isDigit(delimiter)
                                || Character.isLowerCase(delimiter)),
                "COPY delimiter cannot be \"" + delimiter + '"');
        require(!csv || delimiter != quote, "COPY delimiter and quote must be different");
        require(nullText.indexOf(delimiter) < 0, "COPY delimiter must not appear in the NULL specification");
    }

    private static void require(boolean valid, String complaint) {
        if (!valid) {
            throw new SqlException(SqlState.INVALID_PARAMETER_VALUE, complaint);
        }
    }
}
