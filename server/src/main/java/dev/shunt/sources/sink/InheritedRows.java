package dev.shunt.sources.sink;

import dev.shunt.database.ScratchMap;
import dev.shunt.database.Snapshot;
import dev.shunt.value.RowCursor;
import java.util.Arrays;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.Supplier;

/** Finds the rows of one table of an {@link Inheritance} that a commit would delete or alter, though the origin has not done so. */
public final class InheritedRows implements AutoCloseable {
    private static final int KEYS_SHOWN = 5;
    private static final int LONGEST_KEY = 40;
    private static final byte[] PRESENT = {1};

    private final Target table;
    private final ScratchMap changedAtOrigin;
    private boolean wasTruncated;

    InheritedRows(Target table, ScratchMap scratch) {
        this.table = table;
        changedAtOrigin = scratch;
    }

    /** The origin has changed the row with this key since the position. If the key is unreadable, no row has it. */
    public void noteChange(Supplier<Object[]> keyRow) {
        try {
            changedAtOrigin.put(table.delete(keyRow.get()).key(), PRESENT);
        } catch (Unreadable _) {
            // The reader rejects the record.
        }
    }

    public void noteTruncation() {
        wasTruncated = true;
    }

    /** Says how many there are, and the first keys. */
    Optional<String> lostBy(PendingChanges commit, Snapshot before) {
        long lost = 0;
        var keys = new TreeSet<String>();
        try (RowCursor rows = table.scanAll(before)) {
            for (Object[] row = rows.next(); row != null && !wasTruncated; row = rows.next()) {
                if (isLost(row, commit) && ++lost <= KEYS_SHOWN) {
                    keys.add(Rejects.clip(table.describeKeyOf(row), LONGEST_KEY));
                }
            }
        }
        String examples = table.hasRowId() ? "" : ", such as " + String.join(", ", keys);
        return lost == 0 ? Optional.empty() : Optional.of("%d of %s%s".formatted(lost, table.name(), examples));
    }

    private boolean isLost(Object[] row, PendingChanges commit) {
        return commit.latestLike(table.delete(row))
                .filter(change -> change.deletes()
                        || !Arrays.equals(change.row(), table.encode(row).row()))
                .filter(change -> changedAtOrigin.get(change.key()) == null)
                .isPresent();
    }

    @Override
    public void close() {
        changedAtOrigin.close();
    }
}
