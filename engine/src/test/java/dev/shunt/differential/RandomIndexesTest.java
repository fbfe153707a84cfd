package dev.shunt.differential;

import org.junit.jupiter.api.Test;

/** The random migrations, on graphs in which most tables and views have indexes. Each check also reads through those. */
class RandomIndexesTest {
    @Test
    void indexedReadsAreRightThroughEditsAndFailovers() throws Exception {
        var edits = new RandomEditsTest();
        Seeds.run(6, (dice, oracle) -> edits.runChain(dice.withIndexes(), oracle, dice.seed() % 5 == 0));
    }

    @Test
    void andThroughRebuilds() throws Exception {
        var rebuilds = new RandomRebuildsTest();
        Seeds.run(4, (dice, oracle) -> rebuilds.runChain(dice.withIndexes(), oracle));
    }

    @Test
    void andThroughMigrationsSideBySide() throws Exception {
        var teams = new RandomSideBySideTest();
        Seeds.run(3, (dice, oracle) -> teams.runTeam(dice.withIndexes(), oracle));
    }
}
