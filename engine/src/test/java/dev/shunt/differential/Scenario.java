package dev.shunt.differential;

import dev.shunt.differential.model.Dice;
import dev.shunt.differential.model.RuleEdit;
import dev.shunt.differential.model.Schema;
import dev.shunt.differential.model.Write;
import java.sql.SQLException;
import java.util.List;

/** A random graph, and the first rows of its tables. */
record Scenario(Schema schema, List<Write> load) {
    /** Half of all random views are empty and test little, so most of those are drawn again. Leaves the oracle empty. */
    static Scenario draw(Dice dice, Oracle oracle, int viewCount) throws SQLException {
        Schema schema = Schema.drawTables(dice);
        List<Write> load = Write.drawLoad(dice, schema);
        oracle.define(schema);
        for (Write write : load) {
            oracle.write(write);
        }
        while (schema.views().size() < viewCount) {
            Schema larger = schema.withRandomView(dice);
            if (oracle.hasRows(larger.views().getLast()) || dice.percent(8)) {
                oracle.add(larger);
                schema = larger;
            }
        }
        for (int copies = dice.between(0, 2); copies > 0; copies--) {
            schema = RuleEdit.COPY_VIEW.apply(dice, schema).orElseThrow();
        }
        oracle.clear();
        return new Scenario(schema, load);
    }
}
