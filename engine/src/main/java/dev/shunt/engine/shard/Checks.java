package dev.shunt.engine.shard;

import dev.shunt.dataflow.RowFailure;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.engine.row.Keys;
import dev.shunt.engine.row.RowScan;
import dev.shunt.engine.store.StoreReader;
import dev.shunt.storage.StateReader;
import dev.shunt.value.ByteReader;
import dev.shunt.value.RowCodec;
import dev.shunt.value.SqlState;
import dev.shunt.value.ValueText;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/** Remembers the first row of each check, so that an epoch reads only the checks that it wrote. */
final class Checks {
    /** Every failure goes into the log with each epoch that is published. */
    private static final int MOST_CHARACTERS = 400;

    private final StateReader state;
    private Map<StoreId, Optional<RowFailure>> firstRows = Map.of();

    Checks(StateReader state) {
        this.state = state;
    }

    void reconcile(List<Store> stores) {
        Map<StoreId, Optional<RowFailure>> known = firstRows;
        firstRows = new LinkedHashMap<>();
        for (Store store : stores) {
            if (store instanceof Store.Check check) {
                firstRows.put(check.id(), known.containsKey(check.id()) ? known.get(check.id()) : read(check));
            }
        }
    }

    void refresh(Store.Check check) {
        firstRows.put(check.id(), read(check));
    }

    List<RowFailure> failures() {
        return firstRows.values().stream().flatMap(Optional::stream).toList();
    }

    private Optional<RowFailure> read(Store.Check check) {
        try (RowScan rows = StoreReader.of(check, new BitSet()).scan(state, RowScan.Range.within(Keys.EMPTY))) {
            if (!rows.next()) {
                return Optional.empty();
            }
            // Only the entry knows how many columns a check has.
            byte[] entry = rows.position();
            return Optional.of(describe(check.id(), RowCodec.readRow(new ByteReader(entry, Keys.lengthOf(entry, 1)))));
        }
    }

    private static RowFailure describe(StoreId check, Object[] row) {
        String[] stateAndMessage = ((String) row[0]).split(":", 2);
        String values = Arrays.stream(row, 1, row.length)
                .map(value -> value == null ? "null" : brief(ValueText.format(value)))
                .collect(Collectors.joining(", ", "(", ")"));
        return new RowFailure(
                check, SqlState.valueOf(stateAndMessage[0]), brief(stateAndMessage[1].strip()), brief(values));
    }

    private static String brief(String text) {
        if (text.length() <= MOST_CHARACTERS) {
            return text;
        }
        int end = Character.isLowSurrogate(text.charAt(MOST_CHARACTERS)) ? MOST_CHARACTERS - 1 : MOST_CHARACTERS;
        return text.substring(0, end) + "...";
    }
}
