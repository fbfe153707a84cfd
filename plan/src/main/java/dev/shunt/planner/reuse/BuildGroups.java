package dev.shunt.planner.reuse;

/** Builds new groups from their inputs. An accumulator is still rolled up, with or without a patch, if it can be. */
final class BuildGroups implements ReuseRule<WantedGroups> {
    @Override
    public Proof<Candidate> consider(WantedGroups wanted) {
        return new Proof.Proven<>(() -> new GroupAssembly(wanted).create(true));
    }
}
