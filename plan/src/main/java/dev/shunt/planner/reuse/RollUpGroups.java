package dev.shunt.planner.reuse;

import java.util.Optional;

/**
 * Fills new groups from finer live ones, in place of the rows beneath those.
 *
 * <p>Safety: see {@link RollUp}.
 */
final class RollUpGroups implements ReuseRule<WantedGroups> {
    @Override
    public Proof<Candidate> consider(WantedGroups wanted) {
        boolean rowsAreGrouped =
                !wanted.reuse().live().grouping(wanted.design().input()).isEmpty();
        return Proof.of(
                        wanted.rolledUp(0),
                        rowsAreGrouped
                                ? "its keys do not follow from those of any live groups of its rows"
                                : "no live groups are of the same rows")
                .map(_ -> () -> new GroupAssembly(wanted).create(true));
    }

    @Override
    public Optional<Shortcut> shortcut() {
        return Optional.of(Shortcut.ROLL_UP);
    }
}
