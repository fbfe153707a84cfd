package dev.shunt.audit.history;

import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.shunt.audit.model.Change;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;

/** The events of one run, in the order in which they ended. */
public record History(List<Event> events) {
    public static final long SECOND = 1_000_000;

    static final ObjectMapper JSON = new ObjectMapper();

    static {
        JSON.registerSubtypes(Event.class.getPermittedSubclasses());
        JSON.registerSubtypes(Event.Request.class.getPermittedSubclasses());
        JSON.registerSubtypes(Change.class.getPermittedSubclasses());
    }

    public static History read(Path file) throws IOException {
        try (MappingIterator<Event> lines = JSON.readerFor(Event.class).readValues(file.toFile())) {
            return new History(lines.readAll());
        }
    }

    public <T extends Event> List<T> all(Class<T> type) {
        return events.stream().filter(type::isInstance).map(type::cast).toList();
    }

    public Event.Run run() {
        return all(Event.Run.class).getFirst();
    }

    /** The reads that got as far as to learn their point. */
    public List<Event.Read> snapshots() {
        return all(Event.Read.class).stream()
                .filter(read -> !read.points().isEmpty())
                .toList();
    }

    public static String seconds(long time) {
        return String.format(Locale.ROOT, "%.3f s", (double) time / SECOND);
    }
}
