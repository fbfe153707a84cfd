package dev.shunt.topology;

import dev.shunt.value.Since;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.util.HashMap;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Describes types as a mapper sees them, a line for each, and all the types of ours that they hold. */
final class RecordShapes {
    private final Map<Class<?>, String> lines = new HashMap<>();

    private final int level;

    private RecordShapes(int level) {
        this.level = level;
    }

    /** As a release of this feature level has them. */
    static SortedSet<String> of(int level, Stream<Class<?>> roots) {
        var shapes = new RecordShapes(level);
        roots.filter(root -> existsAt(level, root)).forEach(shapes::visit);
        return new TreeSet<>(shapes.lines.values());
    }

    static boolean existsAt(int level, AnnotatedElement element) {
        return !element.isAnnotationPresent(Since.class)
                || element.getAnnotation(Since.class).value() <= level;
    }

    /** Gives the type's name. Packages are left out, as they are in what is stored. */
    private String visit(Type type) {
        return switch (type) {
            case ParameterizedType generic ->
                visit(generic.getRawType())
                        + Stream.of(generic.getActualTypeArguments())
                                .map(this::visit)
                                .collect(Collectors.joining(", ", "<", ">"));
            case Class<?> array when array.isArray() -> visit(array.componentType()) + "[]";
            case Class<?> plain -> {
                String name = plain.getName().substring(plain.getName().lastIndexOf('.') + 1);
                if (plain.getName().startsWith("dev.shunt.") && lines.putIfAbsent(plain, "") == null) {
                    lines.put(plain, name + ": " + members(plain).sorted().collect(Collectors.joining(", ")));
                }
                yield name;
            }
            default -> type.getTypeName();
        };
    }

    private Stream<String> members(Class<?> type) {
        if (type.isEnum()) {
            return Stream.of(type.getFields())
                    .filter(field -> field.isEnumConstant() && existsAt(level, field))
                    .map(Field::getName);
        } else if (type.isSealed()) {
            return Stream.of(type.getPermittedSubclasses())
                    .filter(subclass -> existsAt(level, subclass))
                    .map(this::visit);
        }
        return Stream.of(type.getDeclaredFields())
                .filter(field -> !Modifier.isStatic(field.getModifiers()) && existsAt(level, field))
                .map(field -> field.getName() + " " + visit(field.getGenericType()));
    }
}
