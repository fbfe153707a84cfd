package dev.shunt.coordinator.term;

import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.StoreId;
import dev.shunt.ledger.Journal;
import dev.shunt.ledger.Ledger;
import dev.shunt.ledger.RunningMigration;
import dev.shunt.planner.tables.RefitPlanning;
import dev.shunt.protocol.WritePart;
import java.util.Arrays;
import java.util.Collection;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Keeps the writers of some tables waiting, until their migrations can swap: for one epoch and one checkpoint. The write window keeps both
 * short. Nothing of it is logged, as the {@linkplain Ledger#hasSettledTablesOf ledger} voids a swap that a write has overtaken.
 */
public final class CutOver {
    private final Ledger ledger;
    private Set<StoreId> tables = Set.of();
    private Set<Long> fingerprints = Set.of();

    CutOver(Ledger ledger) {
        this.ledger = ledger;
    }

    /** From now on it is for these migrations, which nothing else keeps from their swaps. */
    public void holdFor(Collection<RunningMigration> ready, Journal journal) {
        tables = ready.stream()
                .flatMap(running -> RefitPlanning.tablesReadBy(running.plan()).stream())
                .collect(Collectors.toSet());
        fingerprints = tables.isEmpty()
                ? Set.of()
                : Stream.concat(journal.live().catalog().tables().values().stream(), journal.widenedTables().stream())
                        .filter((Catalog.Writable table) ->
                                tables.contains(table.store().id()))
                        .map(WritePart::fingerprint)
                        .collect(Collectors.toSet());
    }

    public Set<StoreId> tables() {
        return tables;
    }

    /** No large load may begin then, or one after another could keep it from ending. */
    public boolean isUnderWay() {
        return !tables.isEmpty();
    }

    /** A large load may take hours, so writers go on until it has ended. */
    public boolean holdsBack(WritePart part) {
        return isUnderWay()
                && part.commitIf().stream()
                        .flatMapToLong(conditions -> Arrays.stream(conditions.tables()))
                        .anyMatch(fingerprints::contains)
                && !ledger.loads().hasUnpublishedLargeLoad();
    }

    public boolean wantsAnEpoch() {
        return isUnderWay()
                && !ledger.loads().hasUnpublishedLargeLoad()
                && ledger.writes().mayHaveWritesAfter(ledger.state().published().point(), tables);
    }

    public boolean wantsACheckpoint() {
        return isUnderWay()
                && !ledger.loads().hasUnpublishedLargeLoad()
                && !wantsAnEpoch()
                && ledger.writes()
                        .mayHaveWritesAfter(ledger.state().checkpoint().point(), tables);
    }
}
