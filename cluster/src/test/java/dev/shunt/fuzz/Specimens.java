package dev.shunt.fuzz;

import java.lang.reflect.Array;
import java.lang.reflect.Constructor;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;

/** Well-formed values of any message's type, for a fuzzer to start from. They need not make sense. */
public final class Specimens {
    private static final int TRIES = 8;
    private static final int MAX_DEPTH = 12;

    private final Random random = new Random(1);

    private Specimens() {}

    public static List<Object> of(Class<?> type) {
        var maker = new Specimens();
        var made = new ArrayList<>();
        for (int i = 0; i < TRIES; i++) {
            maker.make(type, 0).ifPresent(made::add);
        }
        return made;
    }

    /** Empty where a constructor objects, or the type is nested too deeply. */
    private Optional<Object> make(Type type, int depth) {
        if (depth > MAX_DEPTH) {
            return Optional.empty();
        } else if (type instanceof ParameterizedType generic) {
            return Optional.of(container(generic, depth));
        }
        Class<?> plain = (Class<?>) type;
        if (plain.isRecord()) {
            return construct(plain, depth);
        } else if (plain.isEnum()) {
            return Optional.of(anyOf(plain.getEnumConstants()));
        } else if (plain.isSealed()) {
            return make(anyOf(plain.getPermittedSubclasses()), depth + 1);
        } else if (plain.isArray() && plain.componentType().isPrimitive()) {
            return Optional.of(Array.newInstance(plain.componentType(), 2));
        }
        Map<Class<?>, Object> scalars = Map.of(
                int.class,
                1,
                Integer.class,
                1,
                long.class,
                2L,
                Long.class,
                2L,
                double.class,
                0.5,
                boolean.class,
                true,
                Boolean.class,
                true,
                String.class,
                "text",
                Object.class,
                new BigDecimal("1e40"));
        return Optional.ofNullable(scalars.get(plain));
    }

    private Object container(ParameterizedType type, int depth) {
        Type[] arguments = type.getActualTypeArguments();
        Optional<Object> item = make(arguments[0], depth + 1);
        Type raw = type.getRawType();
        if (raw == Map.class || raw == SortedMap.class) {
            var map = new TreeMap<>((_, _) -> 0);
            item.ifPresent(key -> make(arguments[1], depth + 1).ifPresent(value -> map.put(key, value)));
            return map;
        } else if (raw == Set.class || raw == SortedSet.class) {
            var set = new TreeSet<>((_, _) -> 0);
            item.ifPresent(set::add);
            return set;
        }
        return raw == Optional.class ? item : item.stream().toList();
    }

    private Optional<Object> construct(Class<?> type, int depth) {
        RecordComponent[] components = type.getRecordComponents();
        try {
            Constructor<?> constructor = type.getDeclaredConstructor(
                    Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new));
            constructor.setAccessible(true);
            return Optional.of(constructor.newInstance(Arrays.stream(components)
                    .map(component ->
                            make(component.getGenericType(), depth + 1).orElseThrow())
                    .toArray()));
        } catch (ReflectiveOperationException | RuntimeException _) {
            return Optional.empty();
        }
    }

    private <T> T anyOf(T[] choices) {
        return choices[random.nextInt(choices.length)];
    }
}
