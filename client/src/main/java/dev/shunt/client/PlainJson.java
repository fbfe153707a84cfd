package dev.shunt.client;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import dev.shunt.admin.Json;
import java.io.IOException;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.lang.reflect.Constructor;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;

/**
 * Gives what {@link Json} does, without its mapper, for public records of scalars, lists and optionals. Starting that mapper
 * takes longer than all else that {@code apply} does. See journal/command-start-up.md.
 */
public final class PlainJson {
    private static final JsonFactory FACTORY = new JsonFactory();
    private static final ClassValue<Shape> SHAPES = new ClassValue<>() {
        @Override
        protected Shape computeValue(Class<?> type) {
            return Shape.of(type);
        }
    };

    private record Shape(List<RecordComponent> components, List<String> names, Constructor<?> constructor) {
        static Shape of(Class<?> type) {
            RecordComponent[] components = type.getRecordComponents();
            var names = new ArrayList<String>();
            var types = new Class<?>[components.length];
            for (int i = 0; i < components.length; i++) {
                JsonProperty renamed = components[i].getAccessor().getAnnotation(JsonProperty.class);
                names.add(renamed == null ? snakeCase(components[i].getName()) : renamed.value());
                types[i] = components[i].getType();
            }
            try {
                return new Shape(List.of(components), names, type.getConstructor(types));
            } catch (NoSuchMethodException e) {
                throw new IllegalArgumentException(type + " is not public", e);
            }
        }
    }

    private PlainJson() {}

    /** Spares the first value of this type the reflection on it, and on all that it may hold. */
    static void prepare(Type type) {
        prepare(type, new HashSet<>());
    }

    private static void prepare(Type type, Set<Type> seen) {
        if (type instanceof ParameterizedType container) {
            prepare(container.getActualTypeArguments()[0], seen);
        } else if (type instanceof Class<?> plain && plain.isRecord() && seen.add(plain)) {
            SHAPES.get(plain).components.forEach(component -> prepare(component.getGenericType(), seen));
        }
    }

    /** It writes a record's components, and none of the fields that {@link Json} derives from them. */
    public static String write(Object value) {
        var text = new StringWriter();
        try (JsonGenerator out = FACTORY.createGenerator(text)) {
            write(value, out);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } catch (ReflectiveOperationException | IllegalArgumentException notPlain) {
            return Json.write(value);
        }
        return text.toString();
    }

    /** Whatever is not plain or not valid is left to {@link Json}. */
    public static <T> T read(String json, Class<T> type) {
        try (JsonParser in = FACTORY.createParser(json)) {
            in.nextToken();
            return type.cast(read(in, type));
        } catch (IOException | ReflectiveOperationException | IllegalArgumentException notPlain) {
            return Json.read(json, type);
        }
    }

    private static void write(Object value, JsonGenerator out) throws IOException, ReflectiveOperationException {
        // A switch over patterns would be linked at every start, which no cache spares.
        if (value instanceof String text) {
            out.writeString(text);
        } else if (value instanceof Number || value instanceof Boolean) {
            out.writeObject(value);
        } else if (value instanceof Enum<?> constant) {
            out.writeString(constant.name().toLowerCase(Locale.ROOT));
        } else if (value instanceof Optional<?> optional) {
            write(optional.orElse(null), out);
        } else if (value instanceof Collection<?> elements) {
            out.writeStartArray();
            for (Object element : elements) {
                write(element, out);
            }
            out.writeEndArray();
        } else if (value instanceof Record record) {
            writeRecord(record, out);
        } else {
            throw new IllegalArgumentException("not plain");
        }
    }

    private static void writeRecord(Record record, JsonGenerator out) throws IOException, ReflectiveOperationException {
        Shape shape = SHAPES.get(record.getClass());
        out.writeStartObject();
        for (int i = 0; i < shape.names.size(); i++) {
            Object part = shape.components.get(i).getAccessor().invoke(record);
            if (!Optional.empty().equals(part)) {
                out.writeFieldName(shape.names.get(i));
                write(part, out);
            }
        }
        out.writeEndObject();
    }

    private static Object read(JsonParser in, Type type) throws IOException, ReflectiveOperationException {
        if (type instanceof ParameterizedType container) {
            return readContainer(in, container.getRawType(), container.getActualTypeArguments()[0]);
        } else if (type == String.class && in.hasToken(JsonToken.VALUE_STRING)) {
            return in.getText();
        } else if (type == long.class || type == Long.class) {
            return in.getLongValue();
        } else if (type == int.class || type == Integer.class) {
            return in.getIntValue();
        } else if (type == double.class || type == Double.class) {
            return in.getDoubleValue();
        } else if (type == boolean.class || type == Boolean.class) {
            return in.getBooleanValue();
        } else if (type instanceof Class<?> plain && plain.isRecord() && in.isExpectedStartObjectToken()) {
            return readRecord(in, SHAPES.get(plain));
        } else if (type instanceof Class<?> plain && plain.isEnum()) {
            for (Object constant : plain.getEnumConstants()) {
                if (((Enum<?>) constant).name().toLowerCase(Locale.ROOT).equals(in.getText())) {
                    return constant;
                }
            }
        }
        throw new JsonParseException(in, "not plain");
    }

    private static Object readContainer(JsonParser in, Type kind, Type element)
            throws IOException, ReflectiveOperationException {
        if (kind == Optional.class) {
            return Optional.of(read(in, element));
        }
        if ((kind != List.class && kind != Set.class) || !in.isExpectedStartArrayToken()) {
            throw new JsonParseException(in, "not plain");
        }
        Collection<Object> elements = kind == List.class ? new ArrayList<>() : new LinkedHashSet<>();
        while (in.nextToken() != JsonToken.END_ARRAY) {
            elements.add(read(in, element));
        }
        return elements;
    }

    private static Object readRecord(JsonParser in, Shape shape) throws IOException, ReflectiveOperationException {
        var parts = new Object[shape.names.size()];
        for (String name = in.nextFieldName(); name != null; name = in.nextFieldName()) {
            int index = shape.names.indexOf(name);
            in.nextToken();
            if (index < 0) {
                in.skipChildren();
            } else {
                parts[index] = read(in, shape.components.get(index).getGenericType());
            }
        }
        for (int i = 0; i < parts.length; i++) {
            if (parts[i] == null && shape.components.get(i).getType() != Optional.class) {
                throw new JsonParseException(in, "not whole");
            }
            parts[i] = parts[i] == null ? Optional.empty() : parts[i];
        }
        return shape.constructor.newInstance(parts);
    }

    private static String snakeCase(String name) {
        var snake = new StringBuilder();
        for (int i = 0; i < name.length(); i++) {
            char letter = name.charAt(i);
            snake.append(Character.isUpperCase(letter) ? "_" : "").append(Character.toLowerCase(letter));
        }
        return snake.toString();
    }
}
