package dev.shunt.codec;

import dev.shunt.value.Since;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Something in a value that is marked {@link Since} a feature level. */
public record Feature(String name, int level) {
    /** Finds a part of the value that a release of this level could not read. It visits every part, so it is slow. */
    public static Optional<Feature> newerThan(int level, Object value) {
        Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>());
        var waiting = new ArrayDeque<Object>(List.of(value));
        while (!waiting.isEmpty()) {
            Object part = waiting.pop();
            Optional<Feature> newer =
                    usedBy(part).filter(feature -> feature.level > level).findFirst();
            if (newer.isPresent()) {
                return newer;
            }
            partsOf(part).filter(Objects::nonNull).filter(seen::add).forEach(waiting::push);
        }
        return Optional.empty();
    }

    private static Stream<Feature> usedBy(Object value) {
        if (value instanceof Enum<?> constant) {
            return Stream.of(constant.getDeclaringClass().getFields())
                    .filter(field -> field.getName().equals(constant.name()))
                    .flatMap(field -> marked(field, constant.name()));
        }
        String type = value.getClass().getSimpleName();
        return Stream.concat(
                marked(value.getClass(), type),
                fieldsOf(value)
                        .filter(field -> !Optional.empty().equals(read(field, value)))
                        .flatMap(field -> marked(field, type + "." + field.getName())));
    }

    private static Stream<Feature> marked(AnnotatedElement element, String name) {
        return Stream.ofNullable(element.getAnnotation(Since.class)).map(since -> new Feature(name, since.value()));
    }

    private static Stream<?> partsOf(Object value) {
        return switch (value) {
            case Enum<?> _ -> Stream.empty();
            case Optional<?> optional -> optional.stream();
            case Collection<?> collection -> collection.stream();
            case Map<?, ?> map -> Stream.concat(map.keySet().stream(), map.values().stream());
            case Object[] array -> Arrays.stream(array);
            default -> fieldsOf(value).map(field -> read(field, value));
        };
    }

    private static Stream<Field> fieldsOf(Object value) {
        return value.getClass().getName().startsWith("dev.shunt.")
                ? Stream.of(value.getClass().getDeclaredFields())
                        .filter(field -> !Modifier.isStatic(field.getModifiers()))
                : Stream.empty();
    }

    private static Object read(Field field, Object owner) {
        try {
            field.setAccessible(true);
            return field.get(owner);
        } catch (IllegalAccessException e) {
            throw new LinkageError("The field was just made accessible", e);
        }
    }
}
