package dev.shunt.expression.builtin;

import dev.shunt.value.ArrayValue;
import dev.shunt.value.JsonMembers;
import dev.shunt.value.JsonText;
import dev.shunt.value.Jsonb;
import dev.shunt.value.Real;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import dev.shunt.value.Supervision;
import dev.shunt.value.Timestamp;
import dev.shunt.value.Type;
import dev.shunt.value.ValueText;
import dev.shunt.value.Zone;
import dev.shunt.value.ZonedTimestamp;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;

/** Functions of JSON. One that takes an {@code Object} takes a {@link Jsonb} or the text of a JSON, and gives the same sort. */
public final class Jsons {
    private static final Pattern INDEX = Pattern.compile("\\s*[+-]?\\d{1,9}");

    private Jsons() {}

    public static String typeOf(Object json) {
        if (json instanceof Jsonb binary) {
            return switch (binary.node()) {
                case null -> "null";
                case Map<?, ?> _ -> "object";
                case List<?> _ -> "array";
                case String _ -> "string";
                case Boolean _ -> "boolean";
                case Object _ -> "number";
            };
        }
        return switch (((String) json).strip().charAt(0)) {
            case 'n' -> "null";
            case '{' -> "object";
            case '[' -> "array";
            case '"' -> "string";
            case 't', 'f' -> "boolean";
            default -> "number";
        };
    }

    /** An object's member by its key, or an array's element by its place, which counts from the end if it is negative. */
    public static Object child(Object json, Object step) {
        if (json instanceof Jsonb binary && step instanceof String key) {
            return binary.member(key);
        }
        String type = typeOf(json);
        if (step instanceof Long index) {
            // PostgreSQL keeps a scalar JSONB as an array of one.
            ArrayValue elements = type.equals("array")
                    ? children(json)
                    : json instanceof Jsonb && !type.equals("object") ? SqlArrays.single(json) : ArrayValue.EMPTY;
            return elements.get(1 + (index < 0 ? elements.size() + index : index));
        }
        if (!type.equals("object")) {
            return null;
        }
        if (JsonMembers.canSearch((String) json)) {
            return JsonMembers.find((String) json, (String) step).orElse(null);
        }
        return JsonText.members((String) json).reversed().stream()
                .filter(member -> member.key().equals(step))
                .map(JsonText.Member::text)
                .findFirst()
                .orElse(null);
    }

    public static Object follow(Object json, ArrayValue path) {
        Object reached = json instanceof String text
                ? (Set.of("array", "object").contains(typeOf(text)) ? text.strip() : text.stripTrailing())
                : json;
        for (Object step : path.elements()) {
            if (reached == null || step == null) {
                return null;
            }
            boolean isIndex =
                    INDEX.matcher((String) step).matches() && typeOf(reached).equals("array");
            reached = child(reached, isIndex ? Long.valueOf(((String) step).strip()) : step);
        }
        return reached;
    }

    /** A string without its quotes, NULL for JSON's null, and anything else as it is printed. */
    public static String text(Object json) {
        if (json == null || typeOf(json).equals("null")) {
            return null;
        }
        if (json instanceof String text
                && text.startsWith("\"")
                && text.endsWith("\"")
                && JsonMembers.canSearch(text)) {
            return text.substring(1, text.length() - 1);
        }
        return typeOf(json).equals("string")
                ? (String) (json instanceof Jsonb binary ? binary : JsonText.parse((String) json)).node()
                : json.toString();
    }

    public static long length(Object json) {
        return elements(json).size();
    }

    public static ArrayValue elements(Object json) {
        return children(require(json, "array"));
    }

    public static ArrayValue records(Object json, boolean many) {
        ArrayValue objects = many ? elements(json) : SqlArrays.single(json);
        objects.elements().forEach(object -> require(object, "object"));
        return objects;
    }

    /** The texts of an array's elements. A string is read as an array's literal. */
    public static Object asTexts(Object json) {
        return switch (typeOf(json)) {
            case "null" -> null;
            case "string" -> ValueText.parse(text(json), Type.TEXT.array());
            case "array" -> {
                List<Object> elements = children(json).elements();
                if (!elements.isEmpty() && typeOf(elements.getFirst()).equals("array")) {
                    throw new SqlException(
                            SqlState.FEATURE_NOT_SUPPORTED, "an array of more than one dimension is not supported");
                }
                yield ArrayValue.converted(elements, Jsons::text);
            }
            default -> throw new SqlException(SqlState.INVALID_TEXT_REPRESENTATION, "expected a JSON array");
        };
    }

    public static ArrayValue values(Object json) {
        return children(require(json, "object"));
    }

    public static ArrayValue keys(Object json) {
        return ArrayValue.of(
                require(json, "object") instanceof Jsonb binary && binary.node() instanceof Map<?, ?> members
                        ? members.keySet().stream()
                        : JsonText.members((String) json).stream().map(JsonText.Member::key));
    }

    public static boolean has(Jsonb json, String key) {
        return json.node() instanceof Map<?, ?> members
                ? members.containsKey(key)
                : asList(json.node()).contains(key);
    }

    public static boolean hasAny(Jsonb json, ArrayValue keys) {
        return keys.elements().stream().anyMatch(key -> key != null && has(json, (String) key));
    }

    public static boolean hasAll(Jsonb json, ArrayValue keys) {
        return keys.elements().stream().allMatch(key -> key == null || has(json, (String) key));
    }

    /** An array that is the whole value also contains each of its scalars. */
    public static boolean contains(Jsonb whole, Jsonb part) {
        boolean scalarInArray = whole.node() instanceof List<?> && !(part.node() instanceof Map<?, ?>);
        return containsNode(whole.node(), scalarInArray ? asList(part.node()) : part.node());
    }

    public static Jsonb concatenate(Jsonb first, Jsonb second) {
        if (first.node() instanceof Map<?, ?> left && second.node() instanceof Map<?, ?> right) {
            Map<String, Object> members = copy(left);
            members.putAll(copy(right));
            return new Jsonb(members);
        }
        return new Jsonb(
                SqlArrays.concatenate(new ArrayValue(asList(first.node())), new ArrayValue(asList(second.node())))
                        .elements());
    }

    /** Takes a key, an array of keys, or the place of an element. */
    public static Jsonb without(Jsonb json, Object unwanted) {
        if (unwanted instanceof Long index) {
            var elements = new ArrayList<>(asList(((Jsonb) require(json, "array")).node()));
            long place = index < 0 ? elements.size() + index : index;
            if (place >= 0 && place < elements.size()) {
                elements.remove((int) place);
            }
            return new Jsonb(elements);
        }
        var keys =
                new HashSet<>((unwanted instanceof ArrayValue array ? array : SqlArrays.single(unwanted)).elements());
        if (json.node() instanceof Map<?, ?> members) {
            Map<String, Object> kept = copy(members);
            kept.keySet().removeIf(keys::contains);
            return new Jsonb(kept);
        }
        return new Jsonb(asList(((Jsonb) require(json, "array")).node()).stream()
                .filter(element -> !(element instanceof String && keys.contains(element)))
                .toList());
    }

    /** {@code to_jsonb}. {@code isJson} tells the text of a JSON from any other. */
    public static Jsonb of(Object value, boolean isJson, Zone zone) {
        return switch (value) {
            case null -> new Jsonb(null);
            case Jsonb json -> json;
            case String text -> isJson ? JsonText.parse(text) : new Jsonb(text);
            case Boolean truth -> new Jsonb(truth);
            case ArrayValue array
            when array.isVeryLong() ->
                Jsonb.packedArrayOf(array.size(), array.elements().stream().map(element -> of(element, isJson, zone)));
            case ArrayValue array ->
                new Jsonb(array.elements().stream()
                        .map(element -> of(element, isJson, zone).node())
                        .toList());
            case Timestamp _ -> new Jsonb(ValueText.format(value).replaceFirst(" ", "T"));
            case ZonedTimestamp _ ->
                new Jsonb(ValueText.format(value, zone)
                        .replaceFirst(" ", "T")
                        .replaceFirst("(?<=[+-]\\d\\d)(?=$| BC)", ":00"));
            case Object other -> {
                String text = ValueText.format(other);
                boolean finite = (other instanceof Number || other instanceof Real)
                        && Character.isDigit(text.charAt(text.length() - 1));
                yield new Jsonb(finite ? ValueText.parse(text, Type.NUMERIC) : text);
            }
        };
    }

    /** Of JSONB values and NULLs. */
    public static Jsonb array(Object[] elements) {
        return of(new ArrayValue(Arrays.asList(elements)), false, Zone.UTC);
    }

    /** Of keys and values in turn, all JSONB or NULL. */
    public static Jsonb object(Object[] parts) {
        Map<String, Object> members = Jsonb.newObject();
        for (int i = 0; i < parts.length; i += 2) {
            if (i + 1 == parts.length
                    || text(parts[i]) == null
                    || Set.of("array", "object").contains(typeOf(parts[i]))) {
                throw new SqlException(
                        SqlState.INVALID_PARAMETER_VALUE,
                        "each value needs a key, which must be a scalar and not null");
            }
            members.put(text(parts[i]), of(parts[i + 1], false, Zone.UTC).node());
        }
        return new Jsonb(members);
    }

    private static boolean containsNode(Object whole, Object part) {
        Supervision.check();
        if (whole instanceof Map<?, ?> members && part instanceof Map<?, ?> wanted) {
            return wanted.entrySet().stream()
                    .allMatch(member -> members.containsKey(member.getKey())
                            && containsNode(members.get(member.getKey()), member.getValue()));
        }
        if (whole instanceof List<?> elements && part instanceof List<?> wanted) {
            return wanted.stream().allMatch(each -> elements.stream().anyMatch(element -> containsNode(element, each)));
        }
        return new Jsonb(whole).compareWith(new Jsonb(part)) == 0;
    }

    private static ArrayValue children(Object container) {
        if (container instanceof Jsonb binary) {
            Object node = binary.node();
            return ArrayValue.of((node instanceof Map<?, ?> members ? members.values() : (List<?>) node)
                    .stream().map(Jsonb::new));
        }
        return ArrayValue.of(JsonText.members((String) container).stream().map(JsonText.Member::text));
    }

    private static List<Object> asList(Object node) {
        return node instanceof List<?> elements ? new ArrayList<>(elements) : Collections.singletonList(node);
    }

    private static Map<String, Object> copy(Map<?, ?> members) {
        Map<String, Object> copy = Jsonb.newObject();
        members.forEach((key, value) -> copy.put((String) key, value));
        return copy;
    }

    private static Object require(Object json, String type) {
        if (!typeOf(json).equals(type)) {
            throw new SqlException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "expected a JSON " + type + ", but the value is of type " + typeOf(json));
        }
        return json;
    }
}
