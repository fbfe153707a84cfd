package dev.shunt.topology;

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

    private RecordShapes() {}

    static SortedSet<String> of(Stream<Class<?>> roots) {
        var shapes = new RecordShapes();
        roots.forEach(shapes::visit);
        return new TreeSet<>(shapes.lines.values());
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
            return Stream.of(type.getEnumConstants()).map(constant -> ((Enum<?>) constant).name());
        } else if (type.isSealed()) {
            return Stream.of(type.getPermittedSubclasses()).map(this::visit);
        }
        return Stream.of(type.getDeclaredFields())
                .filter(field -> !Modifier.isStatic(field.getModifiers()))
                .map(field -> field.getName() + " " + visit(field.getGenericType()));
    }
}
