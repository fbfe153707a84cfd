package dev.shunt.admin;

import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.lang.reflect.RecordComponent;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;

/** Reads what a client sent. Parts of a request go into the log, where a null would be met again in every replay. */
public final class Requests {
    private static final ClassValue<Map<String, RecordComponent>> COMPONENTS = new ClassValue<>() {
        @Override
        protected Map<String, RecordComponent> computeValue(Class<?> type) {
            var byName = new LinkedHashMap<String, RecordComponent>();
            for (RecordComponent component : type.getRecordComponents()) {
                byName.put(component.getName().replaceAll("([A-Z])", "_$1").toLowerCase(Locale.ROOT), component);
            }
            return byName;
        }
    };

    private Requests() {}

    /** @throws SqlException unless all is there, at any depth, but for what is declared as optional */
    public static <T> T read(String json, Class<T> type) {
        T request = Json.read(json, type);
        requireWhole(request, "request");
        return request;
    }

    /** @throws SqlException which tells the client that its request is bad, and why */
    public static void require(boolean holds, String otherwise) {
        if (!holds) {
            throw new SqlException(SqlState.INVALID_PARAMETER_VALUE, otherwise);
        }
    }

    private static void requireWhole(Object value, String path) {
        require(value != null, path + " is missing");
        switch (value) {
            case Optional<?> optional -> optional.ifPresent(part -> requireWhole(part, path));
            case Collection<?> parts -> parts.forEach(part -> requireWhole(part, path + "[]"));
            case Map<?, ?> parts -> parts.forEach((key, part) -> requireWhole(part, path + "." + key));
            case Record whole -> {
                COMPONENTS
                        .get(whole.getClass())
                        .forEach((name, component) -> requireWhole(valueOf(component, whole), path + "." + name));
            }
            default -> {}
        }
    }

    private static Object valueOf(RecordComponent component, Record whole) {
        try {
            return component.getAccessor().invoke(whole);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("The records of a request are public", e);
        }
    }
}
