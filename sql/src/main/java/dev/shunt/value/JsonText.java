package dev.shunt.value;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** Reads and prints JSON. */
public final class JsonText {
    /** Nodes are walked by recursion. */
    static final int MAX_DEPTH = 500;

    private static final String CONTROLS = "\b\f\n\r\t";
    private static final String CONTROL_LETTERS = "bfnrt";
    private static final JsonFactory FACTORY = JsonFactory.builder()
            .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxNestingDepth(MAX_DEPTH)
                    .maxStringLength(Integer.MAX_VALUE)
                    .maxNumberLength(Numerics.MAX_INTEGER_DIGITS)
                    .build())
            .build();

    private static final JsonFactory WITHOUT_LIMITS = FACTORY.rebuild()
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxNestingDepth(Integer.MAX_VALUE)
                    .maxStringLength(Integer.MAX_VALUE)
                    .maxNameLength(Integer.MAX_VALUE)
                    .maxNumberLength(Integer.MAX_VALUE)
                    .build())
            .build();

    /** An array's element, whose key is null, or an object's member. {@code text} is its value as it was written. */
    public record Member(String key, String text) {}

    private interface Reading<T> {
        T from(JsonParser parser) throws IOException;
    }

    private JsonText() {}

    public static Jsonb parse(String text) {
        return new Jsonb(read(text, parser -> node(parser, NumberText::parseNumeric, new PartCounter())));
    }

    static Jsonb parseStored(String text) {
        return new Jsonb(
                read(WITHOUT_LIMITS, text, parser -> node(parser, NumberText::parseAnyNumeric, new PartCounter())));
    }

    static String validatedStored(String text) {
        read(WITHOUT_LIMITS, text, JsonParser::skipChildren);
        return text;
    }

    static String validated(String text) {
        read(text, JsonParser::skipChildren);
        return text;
    }

    /** What an array or an object holds, in the order written. A scalar holds nothing. */
    public static List<Member> members(String text) {
        return read(text, parser -> {
            var members = new ArrayList<Member>();
            var parts = new PartCounter();
            boolean container = parser.currentToken().isStructStart();
            while (container && !parser.nextValue().isStructEnd()) {
                parts.count();
                String key = parser.currentName();
                int start = (int) parser.currentTokenLocation().getCharOffset();
                parser.skipChildren().finishToken();
                members.add(new Member(key, text.substring(start, (int)
                        parser.currentLocation().getCharOffset())));
            }
            return members;
        });
    }

    static String format(Object node) {
        LongNumbers.reserveToPrint(node);
        var out = new StringBuilder();
        append(out, node);
        return out.toString();
    }

    /** One frame for each level, so that whatever could be stored can be printed. */
    private static void append(StringBuilder out, Object node) {
        String separator = "";
        switch (node) {
            case null -> out.append("null");
            case String text -> out.append(quoted(text));
            case BigDecimal number -> out.append(number.toPlainString());
            case List<?> elements -> {
                out.append('[');
                for (Object element : elements) {
                    append(out.append(separator), element);
                    separator = ", ";
                }
                out.append(']');
            }
            case Map<?, ?> members -> {
                out.append('{');
                for (Map.Entry<?, ?> member : members.entrySet()) {
                    append(out.append(separator), member.getKey());
                    append(out.append(": "), member.getValue());
                    separator = ", ";
                }
                out.append('}');
            }
            case Object truth -> out.append(truth);
        }
    }

    private static <T> T read(String text, Reading<T> reading) {
        return read(FACTORY, text, reading);
    }

    private static <T> T read(JsonFactory factory, String text, Reading<T> reading) {
        try (JsonParser parser = factory.createParser(text.toCharArray())) {
            if (parser.nextToken() == null) {
                throw invalid();
            }
            T result = reading.from(parser);
            if (parser.nextToken() != null) {
                throw invalid();
            }
            return result;
        } catch (IOException malformed) {
            throw invalid();
        }
    }

    private static Object node(JsonParser parser, Function<String, BigDecimal> number, PartCounter nodes)
            throws IOException {
        nodes.count();
        JsonToken token = parser.currentToken();
        if (token == JsonToken.START_ARRAY) {
            var elements = new ArrayList<>();
            while (parser.nextToken() != JsonToken.END_ARRAY) {
                elements.add(node(parser, number, nodes));
            }
            return elements;
        }
        if (token == JsonToken.START_OBJECT) {
            Map<String, Object> members = Jsonb.newObject();
            while (parser.nextValue() != JsonToken.END_OBJECT) {
                members.put(storable(parser.currentName()), node(parser, number, nodes));
            }
            return members;
        }
        if (token.isNumeric()) {
            return number.apply(parser.getText());
        }
        return token == JsonToken.VALUE_NULL
                ? null
                : token.isBoolean() ? (Object) parser.getBooleanValue() : storable(parser.getText());
    }

    /** An escape can name what no text may hold. */
    private static String storable(String text) {
        if (text.indexOf(0) >= 0) {
            throw new SqlException(SqlState.UNTRANSLATABLE_CHARACTER, "unsupported Unicode escape sequence");
        }
        if (text.codePoints().anyMatch(character -> Character.getType(character) == Character.SURROGATE)) {
            throw invalid();
        }
        return text;
    }

    private static String quoted(String text) {
        var out = new StringBuilder("\"");
        for (int i = 0; i < text.length(); i++) {
            char next = text.charAt(i);
            if (next >= ' ') {
                out.append(next == '"' || next == '\\' ? "\\" : "").append(next);
            } else if (CONTROLS.indexOf(next) >= 0) {
                out.append('\\').append(CONTROL_LETTERS.charAt(CONTROLS.indexOf(next)));
            } else {
                out.append("\\u").append(HexFormat.of().toHexDigits(next));
            }
        }
        return out.append('"').toString();
    }

    private static SqlException invalid() {
        return new SqlException(SqlState.INVALID_TEXT_REPRESENTATION, "invalid input syntax for type json");
    }
}
