package dev.shunt.console;

import dev.shunt.console.http.HttpRefusal;
import dev.shunt.console.http.Response;
import dev.shunt.console.http.Status;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The console's files, from the jar. */
final class Pages {
    /** It has no room for a dot in a folder's name, and so no way out of the console's own. */
    private static final Pattern FILE = Pattern.compile("/(?:[a-z]+/)?[a-z-]+\\.(html|css|js|svg)");

    private static final Map<String, String> MEDIA_TYPES =
            Map.of("html", "text/html", "css", "text/css", "js", "text/javascript", "svg", "image/svg+xml");

    private Pages() {}

    static Response at(String path) {
        Matcher name = FILE.matcher(path.equals("/") ? "/index.html" : path);
        try (InputStream file = name.matches() ? Pages.class.getResourceAsStream("web" + name.group()) : null) {
            if (file == null) {
                throw new HttpRefusal(Status.NOT_FOUND, "There is no such page.");
            }
            return Response.of(
                    Status.OK, MEDIA_TYPES.get(name.group(1)), new String(file.readAllBytes(), StandardCharsets.UTF_8));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
