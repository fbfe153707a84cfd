package dev.shunt.change;

/** A migration that another must wait for. The reason completes "as ...". */
public record Blocker(long migration, String author, Phase phase, String reason) {
    /** It is no migration, and has a number that none has. */
    public static final Blocker LARGE_LOAD = new Blocker(0, "", Phase.FILLING, "it could not end before that does");

    private static final long SOURCE = -1;

    /** A source's first copy of a table. It is no migration either, and the source is its author. */
    public static Blocker copyBy(String source, String reason) {
        return new Blocker(SOURCE, source, Phase.FILLING, reason);
    }

    public boolean awaitsSource() {
        return migration == SOURCE;
    }

    /** Such as "migration 7 by ann, as it changes orders, which this one reads". */
    public String inWords() {
        if (migration == LARGE_LOAD.migration) {
            return "a large transaction, as " + reason;
        } else if (awaitsSource()) {
            return "source %s, as %s".formatted(author, reason);
        }
        return "migration %d by %s%s, as %s"
                .formatted(
                        migration,
                        author,
                        phase == Phase.HELD ? ", which is held until promote or cancel" : "",
                        reason);
    }
}
