package dev.shunt.console.http;

import java.nio.charset.StandardCharsets;
import java.util.LinkedHashMap;
import java.util.Map;

/** All that this server sends is text. */
public record Response(Status status, Map<String, String> headers, String body) {
    public static Response of(Status status, String mediaType, String body) {
        return new Response(status, Map.of("content-type", mediaType + "; charset=utf-8"), body);
    }

    public static Response text(Status status, String line) {
        return of(status, "text/plain", line + "\n");
    }

    public Response with(Map<String, String> more) {
        var all = new LinkedHashMap<>(headers);
        all.putAll(more);
        return new Response(status, all, body);
    }

    byte[] bytes() {
        return body.getBytes(StandardCharsets.UTF_8);
    }
}
