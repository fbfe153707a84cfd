package dev.shunt.ledger;

import dev.shunt.ledger.RecentKeys.Written;
import dev.shunt.protocol.KeysRead;
import dev.shunt.protocol.KeysRead.OfTable;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;

/** A recount asks only whether each key has a row. That settles nothing if one may have been deleted and written again since it was counted. */
record Recounts(RecentKeys writes, RecentKeys deletions) {
    boolean wouldMislead(KeysRead counted) {
        return misleadsAboutListed(part(counted, true)) || misleadsAboutUnlisted(part(counted, false));
    }

    private boolean misleadsAboutListed(KeysRead counted) {
        List<Written> suspects = deletions.conflicting(counted).toList();
        if (suspects.isEmpty()) {
            return false;
        }
        long first = suspects.stream()
                .mapToLong(deletion -> deletion.point().position())
                .min()
                .orElseThrow();
        return suspects.stream().anyMatch(deletion -> deletion.keys().hashes().isPresent())
                || writes.conflicting(counted).anyMatch(write -> write.point().position() > first);
    }

    /** The keys are not known here, so any that was deleted and then written may be one of them. */
    private boolean misleadsAboutUnlisted(KeysRead counted) {
        var tables = new ArrayList<OfTable>();
        var hashes = new LongArrayList();
        var deletedAt = new LongArrayList();
        counted.tables().forEach(table -> tables.add(new OfTable(table.bounds(), table.earliest(), true)));
        deletions.conflicting(counted).forEach(deletion -> {
            if (deletion.keys().hashes().isEmpty()) {
                deletion.keys().bounds().forEach(bounds -> tables.add(new OfTable(bounds, deletion.point(), false)));
            }
            for (long hash : deletion.keys().hashes().orElse(new long[0])) {
                hashes.add(hash);
                deletedAt.add(deletion.point().position());
            }
        });
        return writes.conflictsWith(new KeysRead(tables, hashes.toLongArray(), deletedAt.toLongArray()));
    }

    private static KeysRead part(KeysRead counted, boolean listed) {
        return new KeysRead(
                counted.tables().stream()
                        .filter(table -> table.listed() == listed)
                        .toList(),
                counted.hashes(),
                counted.readAt());
    }
}
