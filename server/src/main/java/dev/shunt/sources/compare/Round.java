package dev.shunt.sources.compare;

import dev.shunt.database.ScratchMap;
import dev.shunt.sources.sink.KeyWatch;
import dev.shunt.sources.sink.TableRows;
import dev.shunt.sources.sink.Target;
import dev.shunt.value.RowCodec;
import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Compares one table with its origin's, once. The two are read at different times, so a key whose rows differ is only a suspect. It
 * is proved to differ if the stream then passes the moment at which it was read again, without a change of it.
 */
final class Round {
    private static final int RANGE_ROWS = 1_000;
    private static final int MOST_SUSPECTS = 2_000;
    private static final int RANGES_BETWEEN_PLACES = 50;
    private static final byte[] TICKED_OFF = {};

    private record Difference(Row suspect, Optional<Row> here, Optional<Row> there) {}

    private final TableRows landed;
    private final OriginRows origin;
    private final Waits waits;
    private final List<Row> suspects = new ArrayList<>();

    Round(TableRows landed, OriginRows origin, Waits waits) {
        this.landed = landed;
        this.origin = origin;
        this.waits = waits;
    }

    /**
     * @param from where an earlier round was cut short, or else the beginning
     * @param reached is told such places, and the beginning at the end
     */
    Verdict run(Place from, Consumer<Place> reached) throws SQLException, InterruptedException {
        try (ScratchMap here = landed.scratchMap()) {
            landed.forEach(values -> {
                Row row = origin.rowOf(values);
                here.put(row.key().array(), encode(row));
            });
            Verdict found = from.here().isEmpty() ? passThere(from.there(), here, reached) : new Verdict.Equal();
            return found instanceof Verdict.Equal
                    ? passHere(Base64.getDecoder().decode(from.here().orElse("")), here, reached)
                    : found;
        }
    }

    /** Goes through the origin's rows, and ticks off those here. */
    private Verdict passThere(List<String> after, ScratchMap here, Consumer<Place> reached)
            throws SQLException, InterruptedException {
        origin.goOnAfter(after);
        Verdict found = new Verdict.Equal();
        boolean hasMore = true;
        for (int ranges = 1; hasMore && found instanceof Verdict.Equal; ranges++) {
            waits.rest();
            hasMore = origin.nextRange(RANGE_ROWS, row -> tickOff(row, here));
            if (!hasMore) {
                found = checkUpTo(placeAfter(new byte[0]), reached);
            } else if (ranges % RANGES_BETWEEN_PLACES == 0 || suspects.size() >= MOST_SUSPECTS) {
                found = checkUpTo(new Place(origin.place(), Optional.empty()), reached);
            }
        }
        return found;
    }

    /** Looks up the rows here that are not ticked off. After a restart, those include all that the earlier run had ticked off. */
    private Verdict passHere(byte[] after, ScratchMap here, Consumer<Place> reached)
            throws SQLException, InterruptedException {
        for (var entry = here.ceiling(after);
                entry != null;
                entry = here.ceiling(Arrays.copyOf(entry.getKey(), entry.getKey().length + 1))) {
            decode(entry.getKey(), entry.getValue()).ifPresent(suspects::add);
            if (suspects.size() >= MOST_SUSPECTS) {
                Verdict found = checkUpTo(placeAfter(entry.getKey()), reached);
                if (!(found instanceof Verdict.Equal)) {
                    return found;
                }
                waits.rest();
            }
        }
        return checkUpTo(Place.BEGINNING, reached);
    }

    private static Place placeAfter(byte[] keyHere) {
        return new Place(List.of(), Optional.of(Base64.getEncoder().encodeToString(keyHere)));
    }

    private Verdict checkUpTo(Place place, Consumer<Place> reached) throws SQLException, InterruptedException {
        Verdict found = checkSuspects();
        if (found instanceof Verdict.Equal && place.isShort()) {
            reached.accept(place);
        }
        return found;
    }

    private void tickOff(Row there, ScratchMap here) {
        byte[] key = there.key().array();
        Optional<Row> row = Optional.ofNullable(here.get(key)).flatMap(entry -> decode(key, entry));
        row.ifPresent(_ -> here.put(key, TICKED_OFF));
        if (differ(row, Optional.of(there))) {
            suspects.add(there);
        }
    }

    private Verdict checkSuspects() throws SQLException, InterruptedException {
        try (KeyWatch watch = landed.watch(suspects.stream().map(Row::key).toList())) {
            for (Difference likely : differences(suspects, watch, Sight.COMMITTED)) {
                if (waits.isOriginBehind()) {
                    return new Verdict.OriginBehind();
                }
                waits.pace().noteConfirming(true);
                // A change may have been sent before the origin's queries could see it. It has landed by now.
                List<Difference> proved = List.of(likely);
                for (Sight sight : origin.sights()) {
                    proved =
                            differences(proved.stream().map(Difference::suspect).toList(), watch, sight);
                }
                if (!proved.isEmpty()) {
                    return new Verdict.Different(describe(proved.getFirst()));
                }
                waits.pace().noteConfirming(false);
            }
            return new Verdict.Equal();
        } finally {
            suspects.clear();
        }
    }

    private List<Difference> differences(List<Row> rows, KeyWatch watch, Sight sight)
            throws SQLException, InterruptedException {
        List<Row> leftAlone =
                rows.stream().filter(suspect -> isLeftAlone(suspect, watch)).toList();
        Map<ByteBuffer, Row> found = origin.find(leftAlone, sight);
        var there = new LinkedHashMap<Row, Optional<Row>>();
        leftAlone.forEach(suspect -> there.put(suspect, Optional.ofNullable(found.get(suspect.key()))));
        if (there.isEmpty() || differencesFrom(there, watch).isEmpty()) {
            return List.of();
        }
        waits.awaitStream();
        return differencesFrom(there, watch);
    }

    private List<Difference> differencesFrom(Map<Row, Optional<Row>> there, KeyWatch watch) {
        var here = new HashMap<ByteBuffer, Row>();
        landed.find(
                there.keySet().stream()
                        .map(suspect -> suspect.keyRow().toArray())
                        .toList(),
                values -> {
                    Row row = origin.detailedRowOf(values);
                    here.put(row.key(), row);
                });
        return there.keySet().stream()
                .filter(suspect -> isLeftAlone(suspect, watch))
                .map(suspect ->
                        new Difference(suspect, Optional.ofNullable(here.get(suspect.key())), there.get(suspect)))
                .filter(pair -> differsWhereUntouched(pair, watch))
                .filter(pair -> !hasLostTrackOfRejects()
                        || pair.there.flatMap(Row::whyUnreadable).isEmpty())
                .toList();
    }

    /** Only a row that would still be rejected is then taken for one that was. */
    private boolean hasLostTrackOfRejects() {
        return landed.stale().isFull(landed.target().id());
    }

    /** The watch is asked last, as it hears of a change that mends a stale row before that commits. */
    private boolean isLeftAlone(Row suspect, KeyWatch watch) {
        return (hasLostTrackOfRejects()
                        || !landed.stale()
                                .mayHold(landed.target().delete(suspect.keyRow().toArray())))
                && (watch.isUntouched(suspect.key())
                        || !watch.untouchedColumnsOf(suspect.key()).isEmpty());
    }

    /** A change that leaves out a large value does not mend it. */
    private static boolean differsWhereUntouched(Difference pair, KeyWatch watch) {
        if (watch.isUntouched(pair.suspect.key())) {
            return differ(pair.here, pair.there);
        }
        Map<Integer, ByteBuffer> here = pair.here.map(Row::columns).orElse(Map.of());
        Map<Integer, ByteBuffer> there = pair.there.map(Row::columns).orElse(Map.of());
        return watch.untouchedColumnsOf(pair.suspect.key()).stream()
                .filter(column -> here.containsKey(column) && there.containsKey(column))
                .anyMatch(column -> !here.get(column).equals(there.get(column)));
    }

    private static boolean differ(Optional<Row> here, Optional<Row> there) {
        return !here.map(Row::digest).equals(there.map(Row::digest));
    }

    private String describe(Difference found) {
        Target target = landed.target();
        String how = found.there.isEmpty()
                ? "is not at the origin"
                : found.here.isEmpty()
                        ? "is at the origin, but was never sent"
                        : "has other values at the origin" + columnsOf(found);
        return "row %s of %s %s%s"
                .formatted(
                        target.describeKeyOf(found.suspect.keyRow().toArray()),
                        target.name(),
                        how,
                        found.there
                                .flatMap(Row::whyUnreadable)
                                .map(" (%s; change that value there)"::formatted)
                                .orElse(
                                        hasLostTrackOfRejects()
                                                ? " (too many rows were rejected to tell if this one was; mend their cause)"
                                                : ""));
    }

    /** Such as {@code , in price, note}. */
    private String columnsOf(Difference found) {
        Map<Integer, ByteBuffer> here = found.here.orElseThrow().columns();
        Map<Integer, ByteBuffer> there = found.there.orElseThrow().columns();
        List<Integer> others = there.keySet().stream()
                .filter(column -> !there.get(column).equals(here.get(column)))
                .sorted()
                .toList();
        return others.isEmpty()
                ? ""
                : ", in "
                        + String.join(
                                ", ", others.stream().map(origin::describe).toList());
    }

    private static byte[] encode(Row row) {
        byte[] keyRow = RowCodec.encode(row.keyRow().toArray());
        return ByteBuffer.allocate(Long.BYTES + keyRow.length)
                .put(row.digest().array())
                .put(keyRow)
                .array();
    }

    /** Empty if it has been ticked off. */
    private static Optional<Row> decode(byte[] key, byte[] entry) {
        return Optional.of(entry)
                .filter(bytes -> bytes.length > 0)
                .map(bytes -> new Row(
                        ByteBuffer.wrap(key),
                        Arrays.asList(RowCodec.decode(Arrays.copyOfRange(bytes, Long.BYTES, bytes.length))),
                        ByteBuffer.wrap(Arrays.copyOf(bytes, Long.BYTES)),
                        Optional.empty(),
                        Map.of()));
    }
}
