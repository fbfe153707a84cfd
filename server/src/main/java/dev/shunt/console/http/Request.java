package dev.shunt.console.http;

import java.util.Map;
import java.util.Optional;

/**
 * One request, whole.
 *
 * @param path as it was sent, without the query
 * @param headers by their names in lower case
 * @param client its address, for the log
 */
public record Request(String method, String path, Map<String, String> headers, String body, String client) {
    public Optional<String> header(String name) {
        return Optional.ofNullable(headers.get(name));
    }

    /** Leaves out the headers and the body, which may hold a password. */
    @Override
    public String toString() {
        return method + " " + path + " from " + client;
    }
}
