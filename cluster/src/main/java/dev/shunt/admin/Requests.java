package dev.shunt.admin;

import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.lang.reflect.RecordComponent;
import java.util.Collection;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;

/** Reads what a client sent. Parts of a request go into the log, where a null would be met again in every replay. */
public final class Requests {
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
                for (RecordComponent component : whole.getClass().getRecordComponents()) {
                    String name = component.getName().replaceAll("([A-Z])", "_$1");
                    requireWhole(valueOf(component, whole), path + "." + name.toLowerCase(Locale.ROOT));
                }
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
