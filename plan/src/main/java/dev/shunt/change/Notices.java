package dev.shunt.change;

import dev.shunt.value.Since;
import java.util.List;
import java.util.Optional;

/**
 * How a plan bears on other people's work.
 *
 * @param undoes a sentence for each recent migration whose change it would undo
 * @param keeps the definitions that stay as they are live, though the folder has another text, or none
 * @param waitsFor what it would queue behind, if it were applied now
 * @param sinks a sentence for each sink that it reaches
 * @param access a sentence for each user or role that gains rights. It is only ever JSON, in which older releases pass over it
 * @param costs a sentence for each view in which a write will read a whole group. It too is only ever JSON
 * @param expiry a sentence for each table that is to lose rows by its retention, or whose new views lack those that it has lost
 */
public record Notices(
        List<String> undoes,
        List<String> keeps,
        List<Blocker> waitsFor,
        List<String> sinks,
        @Since(5) Optional<List<String>> access,
        @Since(6) Optional<List<String>> costs,
        @Since(6) Optional<List<String>> expiry) {
    public static final Notices NONE = new Notices(List.of(), List.of(), List.of());

    public Notices {
        // A plan that an earlier release saved has none.
        sinks = sinks == null ? List.of() : sinks;
    }

    public Notices(List<String> undoes, List<String> keeps, List<Blocker> waitsFor) {
        this(undoes, keeps, waitsFor, List.of(), Optional.empty(), Optional.empty(), Optional.empty());
    }

    public Notices withAccess(List<String> gains) {
        return new Notices(
                undoes, keeps, waitsFor, sinks, Optional.of(gains).filter(some -> !some.isEmpty()), costs, expiry);
    }

    public Notices withCosts(List<String> sentences) {
        return new Notices(
                undoes, keeps, waitsFor, sinks, access, Optional.of(sentences).filter(some -> !some.isEmpty()), expiry);
    }

    public Notices withExpiry(List<String> sentences) {
        return new Notices(
                undoes,
                keeps,
                waitsFor,
                sinks,
                access,
                costs,
                Optional.of(sentences).filter(some -> !some.isEmpty()));
    }
}
