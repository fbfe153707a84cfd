package dev.shunt.admin;

import dev.shunt.algebra.SourceFile;
import dev.shunt.security.GrantedNames;
import dev.shunt.security.Role;
import dev.shunt.security.Users;
import dev.shunt.value.Since;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/** The requests and replies with which a backup is taken and restored. Its rows travel by COPY, or as a {@link FileBackup}. */
public interface Backup {
    /** Pins a point that covers all acknowledged writes. */
    Procedure<Begin, Begun> BEGIN_BACKUP = new Procedure<>("begin_backup", Role.ADMIN, Begin.class, Begun.class);

    Procedure<KeepSlots, Slots> KEEP_SLOTS = new Procedure<>("keep_slots", Role.ADMIN, KeepSlots.class, Slots.class);

    Procedure<RestoreSources, SourceApi.SourceChanges> RESTORE_SOURCES =
            new Procedure<>("restore_sources", Role.ADMIN, RestoreSources.class, SourceApi.SourceChanges.class);

    /** Setting this to a part's handle makes the transaction read that part, and nothing else. */
    String PART_SETTING = "backup_part";

    record Begin(int partsPerNode) {}

    /** The point stays pinned for a short while, and then for as long as a transaction reads one of the parts. */
    record Begun(Contents contents, List<Part> parts) {}

    /** Some of the shards that one node leads. Any node can read it, but that one does so without the network. */
    record Part(int node, String handle) {}

    /**
     * All but the rows.
     *
     * @param tables each table's number in this cluster, by which the sources' positions know it
     * @param hasFailingViews whether some row makes a view fail. Only the restore of earlier builds looks at it
     * @param sources each source's declaration and position at the point, in a form that only sources read
     * @param droppedNames as in {@link Users}
     * @param hasAllDroppedNames absent if the cluster may have had drops that it did not record
     * @param shortfalls why each table that was not whole and current may lack rows or changes of its origin
     */
    record Contents(
            long point,
            long version,
            List<SourceFile> graph,
            Map<String, Integer> tables,
            boolean hasFailingViews,
            Map<String, String> sources,
            List<Users.Account> users,
            @Since(Users.DROPPED_NAMES_LEVEL) Optional<List<String>> droppedNames,
            @Since(Users.ALL_DROPPED_NAMES_LEVEL) Optional<Boolean> hasAllDroppedNames,
            @Since(7) Optional<Map<String, String>> shortfalls) {
        public Contents(
                long point,
                long version,
                List<SourceFile> graph,
                Map<String, Integer> tables,
                boolean hasFailingViews,
                Map<String, String> sources,
                List<Users.Account> users) {
            this(
                    point,
                    version,
                    graph,
                    tables,
                    hasFailingViews,
                    sources,
                    users,
                    Optional.empty(),
                    Optional.empty(),
                    Optional.empty());
        }

        /** The names that were dropped, or may have been. */
        public List<String> namesToRefuse() {
            var saved = new Users(0, users, droppedNames);
            return (hasAllDroppedNames.orElse(false)
                            ? saved
                            : saved.withUnknownAsDropped(
                                    GrantedNames.in(graph.stream()).collect(Collectors.toSet())))
                    .droppedNames()
                    .orElse(List.of());
        }
    }

    /** Copies the slot of each PostgreSQL source under a name made from the backup's, or else drops those copies. */
    record KeepSlots(String backup, boolean keep) {}

    /** For the name of a source's slot, that of its copy. */
    record Slots(Map<String, String> copies) {}

    /** Sources that are there already are left alone. */
    record RestoreSources(Map<String, String> sources, Map<String, Integer> tables, Slots slots) {}
}
