package dev.shunt.audit.history;

import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.shunt.audit.model.Change;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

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

    public List<Claim> claims() {
        return Stream.of(snapshots(), all(Event.StoppedRead.class), all(Event.HeldRead.class))
                .<Claim>flatMap(List::stream)
                .toList();
    }

    /** The commands of these kinds. */
    public List<Event.Command> commands(Event.Migration.Kind... kinds) {
        return all(Event.Migration.class).stream()
                .filter(migration -> List.of(kinds).contains(migration.kind()))
                .flatMap(migration -> migration.commands().stream())
                .toList();
    }

    /** The only times in which views may stand still: from the start of a rebuild that was admitted to its end. */
    public List<Event.Command> admittedRebuilds() {
        return commands(Event.Migration.Kind.REBUILD, Event.Migration.Kind.CANCELLED_REBUILD).stream()
                .filter(command -> command.exit() != Event.Command.REFUSED)
                .toList();
    }

    public static String seconds(long time) {
        return String.format(Locale.ROOT, "%.3f s", (double) time / SECOND);
    }
}
