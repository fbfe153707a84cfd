package dev.shunt.value;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Reads and prints arrays, such as <code>{1,NULL,"a b"}</code>. */
final class ArrayText {
    private static final String BLANKS = " \t\n\r\13\f";

    private final String text;
    private int at;

    private ArrayText(String text) {
        this.text = text;
    }

    static ArrayValue parse(String text, Type element, Zone zone) {
        return parse(text, item -> ValueText.parse(item, element, zone));
    }

    static ArrayValue parse(String text, Function<String, Object> element) {
        return ArrayValue.converted(new ArrayText(text).items(), element);
    }

    static String format(ArrayValue array, Zone zone) {
        LongNumbers.reserveToPrint(array);
        return format(array, element -> ValueText.format(element, zone));
    }

    static String format(ArrayValue array, Function<Object, String> elements) {
        return array.elements().stream()
                .map(element -> element == null ? "NULL" : quoted(elements.apply(element)))
                .collect(Collectors.joining(",", "{", "}"));
    }

    private static String quoted(String item) {
        boolean plain = !item.isEmpty()
                && !item.equalsIgnoreCase("null")
                && item.chars().noneMatch(character -> ("{},\"\\" + BLANKS).indexOf(character) >= 0);
        return plain ? item : '"' + item.replace("\\", "\\\\").replace("\"", "\\\"") + '"';
    }

    private List<String> items() {
        refuseIf(accept('['), "an array with its bounds written out");
        require(accept('{'));
        refuseIf(accept('{'), "an array of more than one dimension");
        var items = new ArrayList<String>();
        if (!accept('}')) {
            var counter = new PartCounter();
            do {
                counter.count();
                items.add(accept('"') ? quotedItem() : bareItem());
            } while (accept(','));
            require(accept('}'));
        }
        skipBlanks();
        require(at == text.length());
        return items;
    }

    private String quotedItem() {
        var item = new StringBuilder();
        for (char next = take(); next != '"'; next = take()) {
            item.append(next == '\\' ? take() : next);
        }
        return item.toString();
    }

    /** Null for NULL. Blanks at its end are dropped, unless they are escaped. */
    private String bareItem() {
        var item = new StringBuilder();
        int kept = 0;
        boolean escaped = false;
        for (char next = take(); next != ',' && next != '}'; next = take()) {
            require(next != '"' && next != '{');
            escaped |= next == '\\';
            item.append(next == '\\' ? take() : next);
            kept = BLANKS.indexOf(next) < 0 ? item.length() : kept;
        }
        at--;
        require(kept > 0);
        String bare = item.substring(0, kept);
        return !escaped && bare.equalsIgnoreCase("null") ? null : bare;
    }

    private boolean accept(char wanted) {
        skipBlanks();
        boolean present = at < text.length() && text.charAt(at) == wanted;
        at += present ? 1 : 0;
        return present;
    }

    private void skipBlanks() {
        while (at < text.length() && BLANKS.indexOf(text.charAt(at)) >= 0) {
            at++;
        }
    }

    private char take() {
        require(at < text.length());
        return text.charAt(at++);
    }

    private void require(boolean wellFormed) {
        if (!wellFormed) {
            throw new SqlException(SqlState.INVALID_TEXT_REPRESENTATION, "malformed array literal: \"" + text + "\"");
        }
    }

    private static void refuseIf(boolean present, String feature) {
        if (present) {
            throw new SqlException(SqlState.FEATURE_NOT_SUPPORTED, feature + " is not supported");
        }
    }
}
