package dev.shunt.sources;

import dev.shunt.database.Write;
import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.RowChange;
import dev.shunt.session.FakeDatabase;
import dev.shunt.sources.sink.Register;
import dev.shunt.sources.sink.SourceRecord;
import dev.shunt.sources.sink.Target;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;

/** Does to a paused source and its tables what an earlier release, and the upgrade from it, would. */
final class EarlierRelease {
    private EarlierRelease() {}

    /** As a client could. */
    static void write(FakeDatabase database, String name, String... values) {
        change(database, name, Target::upsert, values);
    }

    static void delete(FakeDatabase database, String name, String... key) {
        change(database, name, Target::delete, key);
    }

    private static void change(
            FakeDatabase database, String name, BiFunction<Target, Object[], RowChange> how, String... values) {
        Catalog.Writable table = database.recentCatalog().tables().get(name);
        var target = new Target(table);
        Object[] row = target.newRow();
        for (int column = 0; column < values.length; column++) {
            row[column] = target.parse(column, values[column]);
        }
        database.commit(new Write(List.of(table), List.of(how.apply(target, row)), List.of(), Optional.empty()));
    }

    /** As the conversion of its folder does, and the restore of its backup. */
    static void upgrade(FakeDatabase database) {
        new Register(database, database::sourceOffsets)
                .update("source", record -> record.map(SourceRecord::toBeReadAgain));
    }
}
