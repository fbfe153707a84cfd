package dev.shunt.expression.builtin;

import dev.shunt.value.ArrayValue;
import dev.shunt.value.Jsonb;
import dev.shunt.value.Real;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import dev.shunt.value.ValueText;
import dev.shunt.value.Zone;

/** Writes values as JSON. That type keeps its text, so each space is where PostgreSQL puts it. */
public final class JsonTexts {
    /** How an array or an object is written, which depends on the function that makes it. */
    public enum Layout {
        /** {@code to_json} of an array */
        DENSE_ARRAY("[", ",", ",", "]"),
        /** {@code json_build_array} and {@code json_agg} */
        ARRAY("[", ", ", ", ", "]"),
        /** {@code json_agg} of rows or arrays */
        LINES("[", ", ", ", ", "]"),
        /** {@code to_json} of a row */
        ROW("{", ":", ",", "}"),
        /** {@code json_build_object} */
        OBJECT("{", " : ", ", ", "}"),
        /** {@code json_object_agg} */
        WIDE_OBJECT("{ ", " : ", ", ", " }");

        private final String open;
        private final String afterOdd;
        private final String afterEven;
        private final String close;

        Layout(String open, String afterOdd, String afterEven, String close) {
            this.open = open;
            this.afterOdd = afterOdd;
            this.afterEven = afterEven;
            this.close = close;
        }

        /** Each part is a JSON or NULL. An object's are keys and values in turn. NULL if a key is, as one that has failed leniently. */
        public String join(ArrayValue parts) {
            var out = new StringBuilder(open);
            int count = 0;
            for (Object part : parts.elements()) {
                if (part == null && count % 2 == 0 && open.startsWith("{")) {
                    return null;
                }
                if (count > 0) {
                    out.append(count % 2 == 1 ? afterOdd : afterEven)
                            .append(this == LINES && part != null ? "\n " : "");
                }
                Texts.requireWithinLimit(out.append(part).length());
                count++;
            }
            Texts.requireLength(out.length());
            return out.append(close).toString();
        }
    }

    private JsonTexts() {}

    /** {@code to_json}. {@code isJson} tells the text of a JSON from any other. */
    public static String of(Object value, boolean isJson, Zone zone) {
        return switch (value) {
            case String text when isJson -> text;
            case ArrayValue array ->
                Layout.DENSE_ARRAY.join(ArrayValue.converted(
                        array.elements(), element -> element == null ? null : of(element, isJson, zone)));
            case Double real when Double.isFinite(real) -> ValueText.format(value);
            case Real(float real) when Float.isFinite(real) -> ValueText.format(value);
            case Object other -> Jsons.of(other, false, zone).toString();
        };
    }

    /** A scalar's JSON as an object's key, which is always a string. */
    public static String key(String json, boolean ofScalar) {
        if (json == null || !ofScalar) {
            throw new SqlException(
                    SqlState.INVALID_PARAMETER_VALUE, "a key must be a scalar, and not null, an array or JSON");
        }
        return json.startsWith("\"") ? json : new Jsonb(json).toString();
    }
}
