package dev.shunt.operator.join;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.database.Snapshot;
import dev.shunt.engine.guard.ThreadMeter;
import dev.shunt.estimate.EstimateRig;
import dev.shunt.query.scan.ShardRead;
import dev.shunt.value.Type;
import dev.shunt.value.ValueText;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SideScanTest {
    /** The key's rows have 20 MB. */
    @ParameterizedTest
    @CsvSource({"TEXT, %s", "TEXT[], {%s}", "JSONB, [\"%s\"]", "CHAR(10010), %s"})
    void aScanReadsOnlyAFewOfOneKeysLongRowsAhead(String type, String form) {
        try (var rig = new EstimateRig("""
                CREATE TABLE shops (id INT PRIMARY KEY, name TEXT);
                CREATE TABLE notes (id INT PRIMARY KEY, shop INT, note %s);
                CREATE VIEW v AS SELECT name, note FROM shops JOIN notes ON shop = shops.id;
                """.formatted(type))) {
            Type noteType = rig.live()
                    .catalog()
                    .tables()
                    .get("notes")
                    .definition()
                    .columns()
                    .getLast()
                    .type();
            rig.load("shops", 1, id -> new Object[] {id, "north"});
            rig.load("notes", 2_000, id ->
                    new Object[] {id, 0L, ValueText.parse(form.formatted(id + "x".repeat(10_000)), noteType)});
            ThreadMeter meter = ThreadMeter.ofThisProcess();

            try (Snapshot snapshot = rig.engine().snapshot(rig.live().catalog());
                    ShardRead rows = ShardRead.of("v", snapshot)) {
                long before = meter.allocatedBytes();
                Object[] first = rows.next();
                long bytes = meter.allocatedBytes() - before;

                assertThat(bytes).as("bytes allocated for the first row").isLessThan(10 << 20);
                int count = first == null ? 0 : 1;
                while (rows.next() != null) {
                    count++;
                }
                assertThat(count).isEqualTo(2_000);
            }
        }
    }
}
