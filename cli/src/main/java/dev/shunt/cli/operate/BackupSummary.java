package dev.shunt.cli.operate;

import dev.shunt.admin.Backup;
import dev.shunt.backup.Manifest;
import dev.shunt.change.Units;
import java.util.Collection;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** What backup and restore print. {@code bytes} is the size of the rows as text, or of their runs. */
record BackupSummary(
        long point,
        long version,
        int tables,
        long rows,
        long bytes,
        Collection<String> keptSlots,
        double seconds,
        Map<String, String> shortfalls) {
    static BackupSummary of(Manifest manifest, long startNanos) {
        Backup.Contents contents = manifest.contents();
        return new BackupSummary(
                contents.point(),
                contents.version(),
                contents.tables().size(),
                manifest.rows(),
                manifest.bytes(),
                manifest.slots().copies().values(),
                (System.nanoTime() - startNanos) / 1e9,
                new TreeMap<>(contents.shortfalls().orElse(Map.of())));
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
                        seconds)
                + shortfalls.entrySet().stream()
                        .map(table -> "%nThe backup of %s may lack rows or changes, as %s."
                                .formatted(table.getKey(), table.getValue()))
                        .collect(Collectors.joining());
    }
}
