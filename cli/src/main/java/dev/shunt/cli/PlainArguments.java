package dev.shunt.cli;

import dev.shunt.cli.common.ClusterOptions;
import dev.shunt.client.ClusterUrl;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * Fills a command's annotated fields from arguments that are valid and spelt out, as in {@code graph --yes --window 5m}.
 * That spares starting picocli, which is left all else, help and mistakes included. See journal/command-start-up.md.
 */
final class PlainArguments {
    private record Target(Object owner, Field field, List<String> names) {}

    /** Those that have not been given yet. */
    private final Map<String, Target> options = new HashMap<>();

    private final Deque<Target> parameters = new ArrayDeque<>();

    private PlainArguments() {}

    /** Empty unless the arguments are plain. */
    static <C> Optional<C> parse(Class<C> type, List<String> arguments) {
        // The JVM makes a class for each kind of annotation that is read, and the one that takes longest comes last.
        Thread.ofPlatform()
                .daemon()
                .start(() -> Stream.of(ClusterOptions.class.getDeclaredFields()).forEach(field -> {
                    var _ = field.getAnnotation(Option.class);
                }));
        try {
            var parser = new PlainArguments();
            C command = parser.create(type);
            parser.take(new ArrayDeque<>(arguments));
            return Optional.of(command);
        } catch (ReflectiveOperationException | IllegalArgumentException notPlain) {
            return Optional.empty();
        }
    }

    private <C> C create(Class<C> type) throws ReflectiveOperationException {
        Constructor<C> constructor = type.getDeclaredConstructor();
        constructor.setAccessible(true);
        C owner = constructor.newInstance();
        for (Field field : type.getDeclaredFields()) {
            field.setAccessible(true);
            if (field.isAnnotationPresent(Mixin.class)) {
                field.set(owner, create(field.getType()));
            } else if (field.isAnnotationPresent(Parameters.class)) {
                parameters.add(new Target(owner, field, List.of()));
            } else if (field.isAnnotationPresent(Option.class)) {
                var target = new Target(
                        owner, field, List.of(field.getAnnotation(Option.class).names()));
                target.names.forEach(name -> options.put(name, target));
            }
        }
        return owner;
    }

    private void take(Deque<String> arguments) throws IllegalAccessException {
        while (!arguments.isEmpty()) {
            Target target = arguments.peek().startsWith("-") ? options.get(arguments.remove()) : parameters.poll();
            require(target != null);
            target.names.forEach(options::remove);
            Type type = target.field.getGenericType();
            target.field.set(target.owner, type == boolean.class ? true : convert(arguments.poll(), type));
        }
        require(parameters.isEmpty());
    }

    private static Object convert(String value, Type type) {
        // To picocli, @name stands for the arguments in that file.
        require(value != null && !value.startsWith("-") && !value.startsWith("@"));
        if (type instanceof ParameterizedType optional && optional.getRawType() == Optional.class) {
            return Optional.of(convert(value, optional.getActualTypeArguments()[0]));
        } else if (type == Path.class) {
            require(!LocalPaths.isUrl(value));
            return Path.of(value);
        } else if (type == ClusterUrl.class) {
            return ClusterUrl.parse(value);
        }
        require(type == String.class);
        return value;
    }

    private static void require(boolean isPlain) {
        if (!isPlain) {
            throw new IllegalArgumentException("not plain");
        }
    }
}
