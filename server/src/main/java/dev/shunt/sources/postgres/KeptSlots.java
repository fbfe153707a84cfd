package dev.shunt.sources.postgres;

import dev.shunt.admin.Backup;
import dev.shunt.sources.sink.Halt;
import dev.shunt.sources.sink.SourceRecord;
import dev.shunt.sources.sink.Target;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.sql.SQLException;
import java.util.Map;
import java.util.Optional;

/**
 * Slots for backups. A source's own slot moves on, so a restored cluster can follow only from a copy that was made
 * before the backup's point. It is never given the original, which it would take from a cluster that still runs.
 */
public final class KeptSlots {
    private KeptSlots() {}

    /** Gives the name of the source's slot with that of its copy, or nothing if no rows depend on a slot yet. */
    public static Map<String, String> keep(String source, SourceRecord record, Backup.KeepSlots request) {
        Optional<Position> position = record.positionAs(Position.class);
        if (position.isEmpty()) {
            return Map.of();
        }
        String slot = position.get().slot();
        String copy = "shunt_backup_%s_%08x".formatted(request.backup(), slot.hashCode());
        try (var server = new Server(record.spec().postgres().orElseThrow())) {
            if (!request.keep()) {
                new Slot(server, copy).drop();
                return Map.of();
            }
            return new Slot(server, slot).copyTo(copy) ? Map.of(slot, copy) : Map.of();
        } catch (SQLException | Halt e) {
            throw new SqlException(
                    SqlState.NOT_IN_PREREQUISITE_STATE,
                    "cannot %s slot %s for source %s: %s"
                            .formatted(request.keep() ? "make" : "drop", copy, source, e.getMessage()));
        }
    }

    /**
     * Without a copy it names a slot that does not exist, and so stops until it is reset. One that had yet to copy a table would
     * just make that slot. So it claims no table, and stops at one that has rows.
     */
    public static SourceRecord restore(
            String source, SourceRecord saved, Map<Integer, Integer> ids, Backup.Slots slots) {
        return saved.translate(
                Position.class,
                position -> new Position(
                        slots.copies()
                                .getOrDefault(
                                        position.slot(), Position.first(source).slot()),
                        position.lsn(),
                        position.hasFollowed() || slots.copies().containsKey(position.slot())
                                ? Target.renumber(position.withoutColumnFills().tables(), ids)
                                : Map.of(),
                        position.timeline(),
                        position.last(),
                        position.places(),
                        position.byteaOutput()));
    }
}
