package dev.shunt.sources.postgres;

import dev.shunt.value.Since;
import dev.shunt.value.Type;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What in the server's catalog makes a table's stream complete. The stream says nothing when this changes, so it is
 * noted at the copy and compared from then on. It goes by identities that no edit brings back, so an edit that was undone
 * while nobody looked is found too.
 *
 * @param membership the version of the publication's row, and the rows that put the table in it; empty if none does
 * @param files for the table or each partition, the file that holds it, which TRUNCATE and any rewriting replace
 * @param columns the number of each, which one that is dropped and added again does not keep
 * @param structure absent in a position of 0.2, and the table is then copied again
 */
record Coverage(String membership, Map<Long, Long> files, Map<String, Integer> columns, Optional<Structure> structure) {
    static final Coverage NONE = new Coverage("", Map.of(), Map.of(), Optional.empty());

    /**
     * @param key the constraint or index that keeps the key unique; empty if there is none
     * @param attachments for each partition, the transaction that made it one
     * @param types for each column that is not text, a digest of its type, with the labels and fields that this holds
     * @param lineage for the table and each that it is a partition of, the transactions that last wrote the rows of its
     *     columns. To attach or detach a table writes them all. Without it the table is copied again.
     * @param withdrawals a count that moves if the table may have had another row filter for a while
     * @param lastWithdrawn while the server keeps a deleted entry of a publication that may have given it one, the highest OID of any
     *     deleted entry. Unlike a count, it rises with the next though an earlier one is cleaned up.
     * @param uniqueKeys absent if an earlier release noted it, or a connector's heartbeat
     */
    record Structure(
            String key,
            Map<Long, Long> attachments,
            Map<String, String> types,
            Optional<Map<Long, List<Long>>> lineage,
            Optional<Long> withdrawals,
            Optional<Long> lastWithdrawn,
            @Since(6) Optional<Map<Long, UniqueKey>> uniqueKeys) {
        Structure with(Map<String, String> otherTypes, Optional<Map<Long, UniqueKey>> otherKeys) {
            return new Structure(key, attachments, otherTypes, lineage, withdrawals, lastWithdrawn, otherKeys);
        }
    }

    /**
     * How the catalog stood at one time.
     *
     * @param hasItsName whether the name in the declaration still stands for this table alone
     * @param unsent the partitions with rows that the stream does not bring: they came with them, or have no log
     * @param writers for each of the files, the transaction whose TRUNCATE made it, if the catalog shows that one did
     */
    record Reading(Coverage coverage, boolean hasItsName, Set<Long> unsent, Map<Long, Long> writers) {}

    /** One from a backup of format 2 has no columns, so its table is copied again. */
    Coverage {
        columns = Objects.requireNonNullElse(columns, Map.of());
    }

    /** Whether this type has had a value of its own for each of the column's on the server, unless it has rounded one. */
    boolean isToldApartBy(Type here, String column) {
        String there = structure.map(known -> known.types().get(column)).orElse("");
        return here.kind().textual()
                || Stream.of(Type.Kind.values())
                        .filter(kind -> kind == here.kind()
                                || (kind.integral() && here.kind().integral()))
                        .anyMatch(kind -> there.equals(OriginCatalog.digestOf(
                                Integer.toString(kind.descriptor().oid()))));
    }

    Map<Long, Long> attachments() {
        return structure.map(Structure::attachments).orElse(Map.of());
    }

    Map<Long, List<Long>> lineage() {
        return structure.flatMap(Structure::lineage).orElse(Map.of());
    }

    long lastWithdrawn() {
        return structure.flatMap(Structure::lastWithdrawn).orElse(0L);
    }

    /** What has happened since to what the server publishes, if anything. Only a person can say whether that was meant. */
    Optional<String> gapBefore(Reading later) {
        if (later.coverage.membership.isEmpty()) {
            return Optional.of("it was dropped, or taken out of the publication");
        } else if (!later.coverage.membership.equals(membership)) {
            return Optional.of("the publication was edited, or the table left its schema");
        }
        return Optional.empty();
    }

    /** False if the name or the key is another's, or a partition has left, if only for a while, or has unsent rows. */
    boolean hasSameStructureAs(Reading later) {
        return hasSameIdentityAs(later.coverage) && hasSameTablesAs(later);
    }

    /** The same for a table with this key here. It may be another's on the server, as long as one index has kept it unique all along. */
    boolean hasSameStructureAs(Reading later, Set<String> key) {
        if (uniqueKeys().isEmpty()
                || later.coverage.structure.flatMap(Structure::uniqueKeys).isEmpty()) {
            return hasSameStructureAs(later);
        }
        Map<Long, UniqueKey> before = uniqueKeysOn(key);
        Map<Long, UniqueKey> after = later.coverage.keysOnNumbers(columnNumbers(key));
        // A fill goes on from its last key, so it must find the columns in the same order.
        boolean hasSameOrder =
                (hasSameIdentityAs(later.coverage) && before.keySet().equals(after.keySet()))
                        || Stream.concat(before.values().stream(), after.values().stream())
                                        .map(UniqueKey::columns)
                                        .distinct()
                                        .count()
                                == 1;
        return !Collections.disjoint(before.keySet(), after.keySet()) && hasSameOrder && hasSameTablesAs(later);
    }

    private boolean hasSameIdentityAs(Coverage later) {
        return structure.map(Structure::key).equals(later.structure.map(Structure::key));
    }

    private Map<Long, UniqueKey> uniqueKeys() {
        return structure.flatMap(Structure::uniqueKeys).orElse(Map.of());
    }

    Map<Long, UniqueKey> uniqueKeysOn(Collection<String> names) {
        return keysOnNumbers(columnNumbers(names));
    }

    private Map<Long, UniqueKey> keysOnNumbers(Set<Integer> numbers) {
        var keys = new TreeMap<>(uniqueKeys());
        keys.values().removeIf(key -> !key.isOn(numbers));
        return keys;
    }

    private Set<Integer> columnNumbers(Collection<String> names) {
        return names.stream().map(name -> columns.getOrDefault(name, 0)).collect(Collectors.toSet());
    }

    /** These columns in the order of an index that keeps them unique, if there is one. */
    Optional<List<String>> asIndexed(Collection<String> names) {
        return uniqueKeysOn(names).values().stream()
                .findFirst()
                .map(key -> names.stream()
                        .sorted(Comparator.comparing(name -> key.columns().indexOf(columns.get(name))))
                        .toList());
    }

    Coverage withUniqueKeys(Map<Long, UniqueKey> keys) {
        return new Coverage(membership, files, columns, structure.map(old -> old.with(old.types, Optional.of(keys))));
    }

    /** The keys that an earlier reading had too have held since this one's place at the latest. */
    Coverage datingKeysOf(Coverage earlier, long place) {
        var keys = new TreeMap<>(uniqueKeys());
        keys.replaceAll((id, key) -> earlier.uniqueKeys().containsKey(id)
                ? new UniqueKey(
                        key.columns(), earlier.uniqueKeys().get(id).since().or(() -> Optional.of(place)))
                : key);
        return withUniqueKeys(keys);
    }

    private boolean hasSameTablesAs(Reading later) {
        return later.hasItsName
                && later.unsent.isEmpty()
                && hasSameLineageAs(later.coverage)
                && structure
                        .flatMap(Structure::withdrawals)
                        .equals(later.coverage.structure.flatMap(Structure::withdrawals))
                && later.coverage.lastWithdrawn() <= lastWithdrawn()
                && later.coverage
                        .attachments()
                        .entrySet()
                        .containsAll(attachments().entrySet());
    }

    /** False if the table or an ancestor was attached or detached, which decides whether and as what its changes are sent. */
    private boolean hasSameLineageAs(Coverage later) {
        return lineage().keySet().equals(later.lineage().keySet())
                && lineage().entrySet().stream()
                        .noneMatch(table -> Collections.disjoint(
                                table.getValue(), later.lineage().get(table.getKey())));
    }

    /**
     * False if a file was truncated or rewritten, other than by one of these transactions. A new partition begins in
     * the file that has its own number.
     */
    boolean hasSameFilesAs(Reading later, Collection<Long> truncations) {
        return truncations.containsAll(writersBefore(later));
    }

    /** The transactions that have truncated a file since, and 0 if one was rewritten. */
    Set<Long> writersBefore(Reading later) {
        return later.coverage.files.entrySet().stream()
                .filter(file -> !file.getValue().equals(files.getOrDefault(file.getKey(), file.getKey())))
                .map(file -> later.writers.getOrDefault(file.getKey(), 0L))
                .collect(Collectors.toSet());
    }

    /** False if it is another column of the same name, or if its values are now printed otherwise. */
    boolean hasSameColumnAs(Coverage later, String column) {
        return Objects.equals(columns.get(column), later.columns.get(column))
                && typeOf(column).equals(later.typeOf(column));
    }

    /** The same, but with these columns as they are in a later one. */
    Coverage withColumnsOf(Coverage later, Collection<String> names) {
        var numbers = new HashMap<>(columns);
        var types = new HashMap<>(structure.map(Structure::types).orElse(Map.of()));
        for (String name : names) {
            numbers.put(name, later.columns.get(name));
            types.compute(name, (_, _) -> later.typeOf(name).orElse(null));
        }
        return new Coverage(membership, files, numbers, structure.map(old -> old.with(types, old.uniqueKeys)));
    }

    private Optional<String> typeOf(String column) {
        return structure.map(known -> known.types.get(column));
    }
}
