package dev.shunt.session.syntax;

import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.nio.charset.Charset;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** The JDK's character sets, under PostgreSQL's names. */
final class Encodings {
    /** The parts of ISO 8859 that LATIN1 to LATIN10 are. */
    private static final List<Integer> LATIN_PARTS = List.of(1, 2, 3, 4, 9, 10, 13, 14, 15, 16);

    private static final Map<String, String> OTHER_NAMES = Map.of(
            "utf8", "UTF-8",
            "unicode", "UTF-8",
            "sqlascii", "UTF-8",
            "win866", "IBM866",
            "koi8r", "KOI8-R",
            "koi8u", "KOI8-U",
            "sjis", "windows-31j",
            "shiftjis", "windows-31j",
            "uhc", "x-windows-949");

    private Encodings() {}

    /** The JDK's own names are taken too, such as UTF-16. */
    static Charset named(String name) {
        String bare = name.toLowerCase(Locale.ROOT).replaceAll("[-_ ]", "");
        try {
            return Charset.forName(
                    switch (bare) {
                        case String known when OTHER_NAMES.containsKey(known) -> OTHER_NAMES.get(known);
                        case String latin
                        when latin.matches("latin([1-9]|10)") ->
                            "ISO-8859-" + LATIN_PARTS.get(Integer.parseInt(latin.substring("latin".length())) - 1);
                        case String iso when iso.matches("iso8859\\d+") -> iso.replace("iso8859", "ISO-8859-");
                        case String windows when windows.matches("win\\d+") -> windows.replace("win", "windows-");
                        case String _ -> name;
                    });
        } catch (IllegalArgumentException _) {
            throw new SqlException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "COPY encoding \"" + name + "\" is not known; use a name such as UTF8, LATIN1 or WIN1252");
        }
    }
}
