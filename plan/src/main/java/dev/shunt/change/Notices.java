package dev.shunt.change;

import java.util.List;

/**
 * How a plan bears on other people's work.
 *
 * @param undoes a sentence for each recent migration whose change it would undo
 * @param keeps the definitions that stay as they are live, though the folder has another text, or none
 * @param waitsFor what it would queue behind, if it were applied now
 * @param sinks a sentence for each sink that it reaches
 */
public record Notices(List<String> undoes, List<String> keeps, List<Blocker> waitsFor, List<String> sinks) {
    public static final Notices NONE = new Notices(List.of(), List.of(), List.of());

    public Notices {
        // A plan that an earlier release saved has none.
        sinks = sinks == null ? List.of() : sinks;
    }

    public Notices(List<String> undoes, List<String> keeps, List<Blocker> waitsFor) {
        this(undoes, keeps, waitsFor, List.of());
    }
}
