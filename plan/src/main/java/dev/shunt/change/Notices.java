package dev.shunt.change;

import java.util.List;

/**
 * How a plan bears on other people's work.
 *
 * @param undoes a sentence for each recent migration whose change it would undo
 * @param keeps the definitions that stay as they are live, though the folder has another text, or none
 * @param waitsFor what it would queue behind, if it were applied now
 */
public record Notices(List<String> undoes, List<String> keeps, List<Blocker> waitsFor) {
    public static final Notices NONE = new Notices(List.of(), List.of(), List.of());
}
