package dev.shunt.merge;

import dev.shunt.algebra.ClockTables;
import dev.shunt.algebra.Grant;
import dev.shunt.algebra.Privilege;
import dev.shunt.dataflow.Catalog;
import dev.shunt.planner.Refusal;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Who may do more in the next version than in the live one. */
public record AccessGains(Catalog live, Catalog next) {
    /** Such as "ann gains SELECT on pay, shops." That includes new relations which an earlier grant on their schema covers. */
    public List<String> inWords() {
        var byGrantee = new TreeMap<String, Map<String, Set<Privilege>>>();
        gained().forEach(right -> byGrantee
                .computeIfAbsent(right.grantee(), _ -> new TreeMap<>())
                .computeIfAbsent(right.target(), _ -> new TreeSet<>())
                .add(right.privilege()));
        var sentences = new ArrayList<String>();
        byGrantee.forEach((grantee, byRelation) -> byRelation.keySet().stream()
                .collect(Collectors.groupingBy(byRelation::get, LinkedHashMap::new, Collectors.joining(", ")))
                .forEach((privileges, relations) -> sentences.add("%s gains %s on %s."
                        .formatted(
                                grantee.equals(Grant.PUBLIC) ? "PUBLIC" : grantee,
                                privileges.stream().map(Privilege::name).collect(Collectors.joining(", ")),
                                relations))));
        return sentences;
    }

    /** @throws Refusal if anybody gains a right, by a grant or by a relation that comes into a granted schema */
    public void requireNoneGivenBack() {
        Stream<Right> onSchemas = next.grants().byName().values().stream()
                .flatMap(Right::in)
                .filter(right -> right.isOnSchema() && !isLive(right));
        List<String> rights = Stream.concat(onSchemas, gained())
                .map(Right::inWords)
                .distinct()
                .toList();
        if (!rights.isEmpty()) {
            throw new Refusal(
                    "This revert would give back rights that were revoked:\n  %s\nNothing was changed. If that is meant, run shunt revert with --restore-grants."
                            .formatted(String.join("\n  ", rights)));
        }
    }

    private Stream<Right> gained() {
        return next.grants().byName().values().stream().flatMap(grant -> {
            List<String> covered = grant.schemas().isEmpty()
                    ? grant.relations()
                    : next.relations().keySet().stream()
                            .filter(name -> grant.covers(name) && !next.isIndex(name) && !ClockTables.has(name))
                            .toList();
            return Right.in(new Grant(grant.privileges(), covered, List.of(), grant.grantees()))
                    .filter(right -> !isLive(right));
        });
    }

    private boolean isLive(Right right) {
        if (right.isOnSchema()) {
            return live.grants().byName().values().stream().flatMap(Right::in).anyMatch(right::equals);
        }
        String name = liveNameOf(right.target());
        return live.relations().containsKey(name)
                && live.grants().allow(Set.of(right.grantee()), right.privilege(), name);
    }

    /** A table keeps its store when it is renamed. */
    private String liveNameOf(String name) {
        return Stream.ofNullable(next.tables().get(name))
                .flatMap(table -> live.tables().values().stream()
                        .filter(old -> old.store().id().equals(table.store().id())))
                .map(old -> old.definition().name())
                .findFirst()
                .orElse(name);
    }
}
