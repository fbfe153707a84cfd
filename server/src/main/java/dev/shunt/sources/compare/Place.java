package dev.shunt.sources.compare;

import java.util.List;
import java.util.Optional;

/**
 * How far a {@link Round} has got. It first goes through the origin's rows, and then through those here that it has not met there.
 *
 * @param there the last key of the first pass, as the origin prints it
 * @param here present in the second pass: its last key, as it is stored here, in Base64
 */
public record Place(List<String> there, Optional<String> here) {
    static final Place BEGINNING = new Place(List.of(), Optional.empty());

    private static final int LONGEST = 1_000;

    /** A place is written with every commit. */
    boolean isShort() {
        return there.stream().mapToInt(String::length).sum() + here.orElse("").length() <= LONGEST;
    }
}
