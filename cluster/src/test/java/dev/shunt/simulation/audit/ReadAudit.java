package dev.shunt.simulation.audit;

import dev.shunt.database.ChangePosition;
import dev.shunt.database.CommitPoint;
import dev.shunt.database.Freeze;
import dev.shunt.dataflow.Catalog;
import dev.shunt.protocol.Publication;
import dev.shunt.simulation.model.Tables;
import dev.shunt.simulation.world.World;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/** Every read equals one definition over exactly the writes up to its point, or to its freeze, and no read goes back. */
public final class ReadAudit {
    /** What a read that starts now must show at least. */
    public record Floor(CommitPoint point, long version, List<Long> held) {}

    private final World world;
    private final WriteAudit writes;
    private final MigrationAudit migrations;
    private CommitPoint point = CommitPoint.START;
    private long version;

    ReadAudit(World world, WriteAudit writes, MigrationAudit migrations) {
        this.world = world;
        this.writes = writes;
        this.migrations = migrations;
    }

    public Floor floor(boolean flush) {
        return new Floor(
                flush ? Collections.max(List.of(point, writes.acknowledged())) : point,
                Math.max(version, migrations.versionReportedDone()),
                migrations.surelyHeld());
    }

    public void pinned(Floor floor, Publication publication) {
        world.check(
                publication.point().covers(floor.point) && publication.version() >= floor.version,
                "a read went back from %s to %s",
                floor,
                publication);
        world.check(!writes.isBeforeAnOldLargeLoad(publication), "%s is served from before a large load", publication);
        point = Collections.max(List.of(point, publication.point()));
        version = Math.max(version, publication.version());
        migrations.frozen(publication);
        floor.held.stream()
                .filter(migrations::isUndisturbed)
                .forEach(held -> world.check(
                        publication.held().contains(held),
                        "%s lacks the version that migration %d holds",
                        publication,
                        held));
    }

    /** {@code beforeLoad} is the point just before the large load that the read must lack, if it used twins. */
    public void scanned(
            Publication publication,
            Optional<CommitPoint> beforeLoad,
            Optional<Freeze> freeze,
            String relation,
            List<List<Integer>> rows) {
        world.count("read: checked", relation, publication);

        freeze.ifPresent(_ -> world.count("read: of a frozen view"));
        Optional<Tables> tables =
                freeze.map(Freeze::point).map(writes::asReadAt).orElseGet(() -> writes.at(publication.point()));
        freeze.flatMap(Freeze::twins).ifPresent(_ -> world.count("read: of a view that is frozen without a load"));
        if (beforeLoad.isPresent() && freeze.isEmpty()) {
            world.count(relation.startsWith(Catalog.held("")) ? "read: of a held version's twins" : "read: of twins");
            tables = tables.map(_ -> writes.withoutLoad(beforeLoad.get(), publication.point()));
        }
        world.check(tables.isPresent(), "%s is not at the end of a transaction", publication);
        tables.ifPresent(base -> {
            List<List<Integer>> expected = expectedRows(publication, relation, base);
            world.check(
                    multiset(rows).equals(multiset(expected)),
                    "%s at %s%n   was %s%n   not %s",
                    relation,
                    publication,
                    rows,
                    expected);
        });
    }

    /** A subscriber's copy of a view, with how often it has each row. */
    public void copied(String view, ChangePosition position, Map<List<Integer>, Long> copy) {
        Optional<Tables> tables = writes.asReadAt(new CommitPoint(position.point()));
        world.check(tables.isPresent(), "%s is not at the end of a transaction", position);
        Map<List<Integer>, Long> expected =
                multiset(migrations.expected(position.version()).rows(view, tables.orElseThrow()));
        world.check(copy.equals(expected), "a copy of %s at %s%n   was %s%n   not %s", view, position, copy, expected);
    }

    private List<List<Integer>> expectedRows(Publication publication, String relation, Tables base) {
        String heldSchema = Catalog.held("");
        if (!relation.startsWith(heldSchema)) {
            return migrations.expected(publication.version()).rows(relation, base);
        }
        world.count("read: of a held version");
        return migrations
                .expectedOfHeld(publication.held(), publication.version())
                .rows(relation.substring(heldSchema.length()), base);
    }

    private static Map<List<Integer>, Long> multiset(List<List<Integer>> rows) {
        return rows.stream().collect(Collectors.groupingBy(row -> row, Collectors.counting()));
    }
}
