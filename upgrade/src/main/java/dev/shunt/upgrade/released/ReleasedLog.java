package dev.shunt.upgrade.released;

import java.util.Optional;
import java.util.Set;

/**
 * What a voter's log holds, as far as the old build would have kept it at a start.
 *
 * @param term the latest that the node has voted in or has an entry of
 * @param voters by its last entry that sets them, committed or not
 * @param damage present if the old build would have distrusted the disk, as it has lost entries or a vote. It names the file
 */
public record ReleasedLog(long term, Position last, Voters voters, Optional<String> damage) {
    public record Position(long term, long index) {
        static final Position EMPTY = new Position(0, -1);
    }

    /** {@code previous} is empty unless the voters are being moved, when a decision needs a majority of both sets. */
    public record Voters(Set<Integer> current, Set<Integer> previous) {}
}
