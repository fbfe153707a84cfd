package dev.shunt.planner.reuse;

import dev.shunt.planner.form.Identity;
import java.util.Set;

/**
 * What one placement does without.
 *
 * @param views those that get no forks
 * @param forks the stores that are to be no forks
 * @param recomputations the stores that are not to be computed into forks, though they may be patched
 */
public record Abstentions(
        Set<String> views, Set<Shortcut> shortcuts, Set<Identity> forks, Set<Identity> recomputations) {}
