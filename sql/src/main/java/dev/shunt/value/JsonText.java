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
    /** Functions walk nodes by recursion. */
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

    static String format(Jsonb json) {
        LongNumbers.reserveToPrint(json);
        return print(json, BigDecimal::toPlainString);
    }

    /** Without the limit on long numbers, as it gives those an exponent. */
    static String formatStored(Jsonb json) {
        return print(json, NumberText::formatStored);
    }

    private static String print(Jsonb json, Function<BigDecimal, String> numbers) {
        var out = new StringBuilder();
        json.walk(new JsonWalk() {
            @Override
            public void node(Object node) {
                switch (node) {
                    case String text -> out.append(quoted(text));
                    case BigDecimal number -> out.append(numbers.apply(number));
                    case List<?> _ -> out.append('[');
                    case Map<?, ?> _ -> out.append('{');
                    case null, default -> out.append(node);
                }
            }

            @Override
            public void part(String key, boolean first) {
                out.append(first ? "" : ", ");
                if (key != null) {
                    out.append(quoted(key)).append(": ");
                }
            }

            @Override
            public void end(Object container) {
                out.append(container instanceof List ? ']' : '}');
            }
        });
        return out.toString();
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
        var tree = new JsonBuilder();
        for (JsonToken token = parser.currentToken(); ; token = parser.nextValue()) {
            if (token.isStructEnd()) {
                tree.end();
            } else {
                nodes.count();
                String key = tree.isInObject() ? storable(parser.currentName()) : null;
                if (token.isStructStart()) {
                    tree.begin(key, token == JsonToken.START_OBJECT);
                } else {
                    tree.add(key, scalar(parser, number));
                }
            }
            if (tree.isDone()) {
                return tree.root();
            }
        }
    }

    private static Object scalar(JsonParser parser, Function<String, BigDecimal> number) throws IOException {
        JsonToken token = parser.currentToken();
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
        for (int at = 0; at < text.length(); at += Character.charCount(text.codePointAt(at))) {
            if (text.codePointAt(at) <= Character.MAX_SURROGATE && Character.isSurrogate(text.charAt(at))) {
                throw invalid();
            }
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
