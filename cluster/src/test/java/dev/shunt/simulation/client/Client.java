package dev.shunt.simulation.client;

import dev.shunt.database.CommitPoint;
import dev.shunt.database.Counts;
import dev.shunt.database.Database.Outcome;
import dev.shunt.database.Write;
import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.RowChange;
import dev.shunt.gateway.EventDrivenGateway;
import dev.shunt.loop.Futures;
import dev.shunt.protocol.ChangeBlock;
import dev.shunt.protocol.Deletions;
import dev.shunt.protocol.Interim;
import dev.shunt.protocol.KeysRead;
import dev.shunt.protocol.Publication;
import dev.shunt.protocol.ToCoordinator.FindFrontier;
import dev.shunt.protocol.WritePart;
import dev.shunt.simulation.audit.Audits;
import dev.shunt.simulation.audit.ReadAudit;
import dev.shunt.simulation.model.Put;
import dev.shunt.simulation.world.World;
import dev.shunt.testing.EngineRig;
import dev.shunt.value.Type;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Reads and writes through one node, and reports all that it sends and gets to the audits. */
public final class Client {
    /** What a read saw. */
    public record Reading(
            Publication publication, Catalog catalog, Map<String, List<List<Integer>>> rows, boolean ofTwins) {}

    private final World world;
    private final Audits audits;
    private final EventDrivenGateway gateway;
    private final boolean loads;

    public Client(World world, Audits audits, EventDrivenGateway gateway, boolean loads) {
        this.loads = loads;
        this.world = world;
        this.audits = audits;
        this.gateway = gateway;
    }

    Audits audits() {
        return audits;
    }

    public EventDrivenGateway gateway() {
        return gateway;
    }

    /** Pins a point, holds it for a while, and scans the chosen relations. Fails if the point is lost. */
    public CompletableFuture<Reading> read(boolean flush, Duration hold, Predicate<String> chosen) {
        return read(new FindFrontier(CommitPoint.START, flush), hold, chosen);
    }

    /** The same without waiting for a large load, and without any relations that cannot be read during one. */
    public CompletableFuture<Reading> readLatest(boolean flush, Duration hold, Predicate<String> chosen) {
        return read(FindFrontier.latest(CommitPoint.START, flush), hold, chosen);
    }

    private CompletableFuture<Reading> read(FindFrontier request, Duration hold, Predicate<String> chosen) {
        ReadAudit.Floor floor = audits.reads().floor(request.flush());
        Executor later = task -> gateway.loop().schedule(hold, task);
        return gateway.pin(request).thenCompose(pinned -> {
            audits.reads().pinned(floor, pinned.frontier().publication());
            return CompletableFuture.completedFuture(pinned)
                    .thenComposeAsync(_ -> scan(pinned, chosen), later)
                    .whenComplete((_, _) -> gateway.release(pinned));
        });
    }

    /** Writes rows in a few pieces. A counter is written only if it has not changed since {@code basis}. */
    public CompletableFuture<Outcome> write(Reading basis, List<Put> puts) {
        return write(basis, puts, 0.15);
    }

    /** With so great a chance that a row begins another piece. */
    public CompletableFuture<Outcome> write(Reading basis, List<Put> puts, double cutting) {
        Map<String, Catalog.Writable> tables = basis.catalog.tables();
        var blocks = new ArrayList<>(List.of(new ChangeBlock.Builder()));
        var keysRead = new KeysRead.Builder();
        for (Put put : puts) {
            RowChange change = encode(tables.get(put.table()), put);
            if (blocks.getLast().size() > 0 && world.chance(cutting)) {
                blocks.add(new ChangeBlock.Builder());
            }
            blocks.getLast().add(change);
            if (put.table().equals("counters")) {
                keysRead.add(new Write.KeyRead(change.table(), change.key(), basis.publication.point()));
            }
        }
        var conditions = new WritePart.Conditions(
                puts.stream()
                        .map(Put::table)
                        .distinct()
                        .map(tables::get)
                        .mapToLong(WritePart::fingerprint)
                        .toArray(),
                keysRead.build());
        List<ChangeBlock> pieces =
                blocks.stream().map(ChangeBlock.Builder::build).toList();
        if (loads && world.chance(0.5)) {
            return new Loading(world, gateway)
                    .send(
                            pieces,
                            manifest -> commit(
                                    puts,
                                    List.of(ChangeBlock.EMPTY),
                                    new WritePart.Conditions(
                                            conditions.tables(),
                                            conditions.reads(),
                                            Optional.empty(),
                                            Optional.of(manifest))));
        }
        return commit(puts, pieces, conditions);
    }

    /** Writes the same rows blindly each time that it is asked. They are encoded once, which is most of what a simulated write costs. */
    public Supplier<CompletableFuture<Outcome>> repeating(Reading basis, List<Put> puts) {
        var builder = new ChangeBlock.Builder();
        puts.forEach(put -> builder.add(encode(basis.catalog.tables().get(put.table()), put)));
        List<ChangeBlock> block = List.of(builder.build());
        var conditions = new WritePart.Conditions(new long[0], KeysRead.NONE);
        return () -> commit(puts, block, conditions);
    }

    /** Writes rows blindly, as a load of one slice. */
    public CompletableFuture<Outcome> load(Reading basis, List<Put> puts) {
        return gateway.withLoad(Integer.MAX_VALUE, upload -> {
            puts.forEach(put -> upload.add(encode(basis.catalog.tables().get(put.table()), put)));
            return upload.finish()
                    .thenCompose(manifest -> commit(
                            puts,
                            List.of(ChangeBlock.EMPTY),
                            new WritePart.Conditions(
                                    new long[0], KeysRead.NONE, Optional.empty(), Optional.of(manifest))));
        });
    }

    /** The same, but it says that it deletes nothing, as a {@code COPY} does. Its slices have about so many bytes. */
    public CompletableFuture<Outcome> copy(Reading basis, List<Put> puts, int sliceBytes) {
        return copy(basis, puts, sliceBytes, false);
    }

    /** As a transaction that deletes the rows, and then copies them in again. */
    public CompletableFuture<Outcome> reload(Reading basis, List<Put> puts) {
        return copy(basis, puts, Integer.MAX_VALUE, true);
    }

    private CompletableFuture<Outcome> copy(Reading basis, List<Put> puts, int sliceBytes, boolean deletesFirst) {
        List<RowChange> changes = puts.stream()
                .map(put -> encode(basis.catalog.tables().get(put.table()), put))
                .toList();
        long[] tables = puts.stream()
                .map(Put::table)
                .distinct()
                .map(basis.catalog.tables()::get)
                .mapToLong(WritePart::fingerprint)
                .toArray();
        var deletions = new Deletions.Builder();
        if (deletesFirst) {
            changes.forEach(change -> deletions.add(RowChange.delete(change.table(), change.key())));
        }
        return gateway.withLoad(sliceBytes, upload -> {
            return Loading.fill(upload, changes)
                    .thenCompose(_ -> upload.finish())
                    .thenCompose(manifest -> commit(
                            puts,
                            List.of(ChangeBlock.EMPTY),
                            new WritePart.Conditions(
                                    tables,
                                    KeysRead.NONE,
                                    Optional.empty(),
                                    Optional.of(manifest),
                                    deletions.build(Counts.NONE))));
        });
    }

    private CompletableFuture<Outcome> commit(
            List<Put> puts, List<ChangeBlock> blocks, WritePart.Conditions conditions) {
        WritePart.Id id = gateway.begin();
        audits.writes()
                .sent(
                        id,
                        puts,
                        conditions.load().map(load -> load.slices().size()).orElse(blocks.size()));
        return gateway.commit(id, blocks, conditions).thenApply(outcome -> {
            audits.writes().answered(id, outcome);
            return outcome;
        });
    }

    private CompletableFuture<Reading> scan(EventDrivenGateway.Pinned pinned, Predicate<String> chosen) {
        Optional<Interim> interim = pinned.frontier().interim();

        interim.map(epoch -> epoch.unreadableIn(pinned.catalog()))
                .ifPresent(names -> world.check(names.isEmpty(), "%s cannot be read during a large load", names));
        Publication publication = pinned.frontier().publication();
        var reading = new Reading(publication, pinned.catalog(), new TreeMap<>(), interim.isPresent());
        var scans = new ArrayList<CompletableFuture<Void>>();
        pinned.catalog().relations().forEach((name, relation) -> {
            if (pinned.isUnreadable(name)) {
                world.count("read: refused, as its view is set aside");
                return;
            }
            boolean read = chosen.test(name);
            world.check(
                    (!read && pinned.partial())
                            || publication.failures().stream()
                                    .noneMatch(failure -> relation.checks().contains(failure.check())),
                    "%s fails at %s",
                    name,
                    publication);
            if (read) {
                scans.add(gateway.scan(pinned, name).thenAccept(rows -> {
                    reading.rows.put(name, rows.stream().map(Client::numbers).toList());
                    audits.reads()
                            .scanned(
                                    publication,
                                    interim.map(Interim::from),
                                    pinned.freezeOf(name),
                                    name,
                                    reading.rows.get(name));
                }));
            }
        });
        return Futures.all(scans).thenApply(_ -> reading);
    }

    static List<Integer> numbers(Object[] row) {
        return Arrays.stream(row)
                .map(value -> value instanceof String text ? Integer.valueOf(text) : value)
                .map(value -> value == null ? null : (Integer) ((Number) value).intValue())
                .toList();
    }

    private static RowChange encode(Catalog.Writable table, Put put) {
        Object key = table.definition().columns().getFirst().type().equals(Type.TEXT)
                ? Integer.toString(put.id())
                : (Object) (long) put.id();
        if (put.values().isEmpty()) {
            return EngineRig.delete(table.store(), key);
        }
        return EngineRig.upsert(
                table,
                Stream.concat(Stream.of(key), put.values().stream().map(Integer::longValue))
                        .limit(table.slots().size())
                        .toArray());
    }
}
