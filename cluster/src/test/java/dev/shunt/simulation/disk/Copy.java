package dev.shunt.simulation.disk;

import dev.shunt.storage.CheckpointId;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** What one disk has of one shard. */
public record Copy(Image installed, List<Image> staged) {
    private static final int KEPT_WHILE_BEHIND = 8;

    static Copy empty() {
        return new Copy(Image.origin(), List.of());
    }

    Optional<Image> reach(CheckpointId checkpoint) {
        if (installed.id().equals(checkpoint)) {
            return Optional.of(installed);
        }
        return staged.stream()
                .filter(file ->
                        file.id().equals(checkpoint) && reach(file.parent()).isPresent())
                .findFirst();
    }

    /** The newest that it holds of that one's generation, unless that is an earlier one. */
    Optional<Image> newestFrom(CheckpointId earliest) {
        return Stream.concat(Stream.of(installed), staged.stream())
                .map(Image::id)
                .filter(id -> id.generation() == earliest.generation() && !id.precedes(earliest))
                .flatMap(id -> reach(id).stream())
                .max(Comparator.comparingLong(image -> image.id().number()));
    }

    Copy stage(Image file) {
        Stream<Image> others = staged.stream().filter(other -> !other.id().equals(file.id()));
        return new Copy(installed, Stream.concat(others, Stream.of(file)).toList());
    }

    Copy install(CheckpointId recorded) {
        Image next = reach(recorded).orElse(installed);
        return new Copy(
                next,
                staged.stream()
                        .filter(file -> file.id().number() > next.id().number() && mayCount(file.id(), recorded))
                        .toList());
    }

    private static boolean mayCount(CheckpointId file, CheckpointId recorded) {
        if (file.number() > recorded.number()) {
            return file.generation() >= recorded.generation();
        }
        return file.number() == recorded.number()
                ? file.equals(recorded)
                : file.number() >= recorded.number() - KEPT_WHILE_BEHIND;
    }
}
