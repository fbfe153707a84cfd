package dev.shunt.change;

/** A migration that another must wait for. The reason completes "as ...". */
public record Blocker(long migration, String author, Phase phase, String reason) {
    /** Such as "migration 7 by ann, as it changes orders, which this one reads". */
    public String inWords() {
        return "migration %d by %s%s, as %s"
                .formatted(
                        migration,
                        author,
                        phase == Phase.HELD ? ", which is held until promote or cancel" : "",
                        reason);
    }
}
