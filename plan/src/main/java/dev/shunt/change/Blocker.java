package dev.shunt.change;

/** A migration that another must wait for. The reason completes "as ...". */
public record Blocker(long migration, String author, Phase phase, String reason) {
    /** It is no migration, and has a number that none has. */
    public static final Blocker LARGE_LOAD = new Blocker(0, "", Phase.FILLING, "it could not end before that does");

    /** Such as "migration 7 by ann, as it changes orders, which this one reads". */
    public String inWords() {
        if (migration == LARGE_LOAD.migration) {
            return "a large transaction, as " + reason;
        }
        return "migration %d by %s%s, as %s"
                .formatted(
                        migration,
                        author,
                        phase == Phase.HELD ? ", which is held until promote or cancel" : "",
                        reason);
    }
}
