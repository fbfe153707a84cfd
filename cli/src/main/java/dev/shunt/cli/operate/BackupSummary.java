package dev.shunt.cli.operate;

import dev.shunt.admin.Backup;
import dev.shunt.backup.Manifest;
import dev.shunt.change.Units;
import java.util.Collection;
import java.util.Locale;

/** What backup and restore print. {@code bytes} is the size of the rows as text, or of their runs. */
record BackupSummary(
        long point, long version, int tables, long rows, long bytes, Collection<String> keptSlots, double seconds) {
    static BackupSummary of(Manifest manifest, long startNanos) {
        Backup.Contents contents = manifest.contents();
        return new BackupSummary(
                contents.point(),
                contents.version(),
                contents.tables().size(),
                manifest.rows(),
                manifest.bytes(),
                manifest.slots().copies().values(),
                (System.nanoTime() - startNanos) / 1e9);
    }

    String text(String verb) {
        return String.format(
                Locale.ROOT,
                "%s %,d rows (%s) of %d tables, at point %d of version %d, in %.1f s.",
                verb,
                rows,
                Units.size(bytes),
                tables,
                point,
                version,
                seconds);
    }
}
