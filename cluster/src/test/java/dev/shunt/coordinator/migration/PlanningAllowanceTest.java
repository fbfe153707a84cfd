package dev.shunt.coordinator.migration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunt.algebra.SourceFile;
import dev.shunt.change.PlanOptions;
import dev.shunt.codec.Codec;
import dev.shunt.engine.guard.ThreadMeter;
import dev.shunt.planner.GraphVersion;
import dev.shunt.planner.Plan;
import dev.shunt.planner.Planner;
import dev.shunt.planner.Refusal;
import dev.shunt.sql.text.DefinitionEdit;
import dev.shunt.sql.text.GraphText;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class PlanningAllowanceTest {
    private static final String SMALL = """
        CREATE TABLE t (id INT PRIMARY KEY, a INT, b INT);
        CREATE VIEW small AS SELECT count(*) FROM t;
        """;
    private static final String RESTORING = "CREATE TABLE shunt_restoring_1 (unfinished BOOLEAN PRIMARY KEY);";
    private static final PlanningAllowance AMPLE = new PlanningAllowance(Long.MAX_VALUE, ThreadMeter.NONE);

    private Planner planner = new Planner();
    private GraphVersion live = GraphVersion.EMPTY;
    private int freeNumber = 1;

    @Test
    void aSearchIsStoppedBeforeItTakesTheHeap() {
        assertThatThrownBy(() -> apply(new PlanningAllowance(1 << 20, ThreadMeter.NONE), SMALL + subqueries(100)))
                .isInstanceOf(Refusal.class)
                .hasMessageContaining("over 1 MB");
    }

    static Stream<String> textsThatSwell() {
        return Stream.of(
                "CREATE TABLE u (id INT PRIMARY KEY, %s);"
                        .formatted(each(4, "c%d TEXT DEFAULT repeat('x', 100000)", ",")),
                each(4, "CREATE TABLE u%d (id INT PRIMARY KEY, c TEXT DEFAULT '" + "x".repeat(100_000) + "');", ""),
                "CREATE VIEW v AS SELECT id FROM t WHERE a IN (%s);".formatted(each(60, "1%de20000", ",")),
                "CREATE VIEW v AS SELECT id FROM t WHERE a::TEXT IN (%s);"
                        .formatted(each(40, "repeat('%03d', 3000)", ",")),
                "CREATE VIEW v AS SELECT id FROM t WHERE a = ANY ('{%s1}'::INT[]);".formatted("1,".repeat(30_000)),
                "/*%s*/ CREATE VIEW v AS SELECT id FROM t WHERE (concat(%sa), b) IN (%s);"
                        .formatted(" ".repeat(100_000), "a,".repeat(90), each(2_500, "('x', %d)", ",")),
                "CREATE TABLE u (%s);".formatted(each(200, "c%d INT", ","))
                        + each(40, "CREATE VIEW v%d AS SELECT * FROM u;", ""));
    }

    @ParameterizedTest(name = "{index}")
    @MethodSource("textsThatSwell")
    void soIsTheBindingOfConstantsAndStars(String definitions) {
        assertThatThrownBy(() -> apply(new PlanningAllowance(1 << 20, ThreadMeter.NONE), SMALL + definitions))
                .isInstanceOf(Refusal.class)
                .hasMessageContaining("over 1 MB");
    }

    @Test
    void andOnceItHasTakenAMinute() {
        apply(AMPLE, SMALL);

        assertThatThrownBy(() -> apply(withChecksEvery(Duration.ofSeconds(1)), SMALL + subqueries(100)))
                .isInstanceOf(Refusal.class)
                .hasMessageContaining("over 60 s");
        assertThat(apply(AMPLE, SMALL + subqueries(2)).views()).containsOnlyKeys("small", "large");
    }

    /** A restore takes rows of a sixteenth of the heap, and defaults may have made them. */
    @Test
    void aDefaultCountsForWhatItIsAndNotForWhatMadeIt() {
        String columns = each(12, "c%d TEXT DEFAULT upper(repeat('x', 20000))", ",");

        assertThat(apply(new PlanningAllowance(1 << 20, ThreadMeter.NONE), SMALL + "CREATE TABLE u (" + columns + ");")
                        .catalog()
                        .tables())
                .containsKey("u");
    }

    /** They take a fifteenth of the heap, as 32 MB do on a node of 1 GB. An earlier release let them in, and such a graph is loaded. */
    @Test
    void aRestoreTakesTheDefaultsThatWereLive() {
        String graph = "CREATE TABLE u (id INT PRIMARY KEY, %s);"
                .formatted(each(14, "c%d TEXT DEFAULT repeat('x', 20000)", ","));

        var allowance = new PlanningAllowance(1 << 20, ThreadMeter.NONE);

        apply(allowance, RESTORING + graph);
        apply(allowance, RESTORING + graph + SMALL);
        apply(allowance, graph + SMALL);

        assertThat(apply(allowance, graph + SMALL + "CREATE VIEW later AS SELECT id FROM u;")
                        .views())
                .containsOnlyKeys("small", "later");
    }

    @ParameterizedTest(name = "{index}")
    @MethodSource("textsThatSwell")
    void butNotWhatWouldFillTheHeap(String definitions) {
        assertThatThrownBy(
                        () -> apply(new PlanningAllowance(1 << 19, ThreadMeter.NONE), RESTORING + SMALL + definitions))
                .isInstanceOf(Refusal.class);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "CREATE TABLE u%d (id INT PRIMARY KEY, c TEXT DEFAULT repeat('x', 10000));",
                "CREATE VIEW v%d AS SELECT id FROM t WHERE a::TEXT <> upper(repeat('x', 10000));",
                "CREATE VIEW v%d AS SELECT id FROM t WHERE a IN (1e10000, 2e10000);"
            })
    void whatEditsHaveAddedUpToCanBeRestored(String definition) {
        var allowance = new PlanningAllowance(200_000, ThreadMeter.NONE);
        apply(allowance, SMALL);
        assertThatThrownBy(() -> IntStream.range(1, 30).forEach(n -> apply(allowance, SMALL + each(n, definition, ""))))
                .isInstanceOf(Refusal.class);
        GraphVersion saved = live;

        live = GraphVersion.EMPTY;
        planner = new Planner();
        apply(allowance, RESTORING + saved.sources().getFirst().text());

        assertThat(live.catalog().relations())
                .hasSize(saved.catalog().relations().size() + 1);
    }

    @Test
    void aConstantThatIsTooLongToBeKeptCountsForNothing() {
        String views = each(4, "CREATE VIEW v%d AS SELECT id FROM t WHERE a::TEXT <> repeat('x', 1000000);", "");

        assertThat(apply(new PlanningAllowance(1 << 20, ThreadMeter.NONE), SMALL + views)
                        .views())
                .hasSize(5);
    }

    @Test
    void aPlanThatIsDecodedSharesItsLongConstantsButOnlyThoseThatAreTheSame() {
        String number = "1".repeat(1_000) + ".5";
        apply(
                AMPLE,
                "CREATE TABLE u (a JSONB DEFAULT '[%1$s]', b JSONB DEFAULT '[%1$s0]', c TEXT DEFAULT repeat('x', 999));"
                        .formatted(number));

        GraphVersion decoded = Codec.decode(Codec.encode(live), GraphVersion.class);

        var defaults = decoded.catalog().tables().get("u").store().missingValues();
        var columns = live.catalog().tables().get("u").definition().columns();
        for (int column = 0; column < 3; column++) {
            assertThat(defaults.get(column).value())
                    .isSameAs(columns.get(column).defaultValue().value());
        }
        assertThat(defaults.get(0).value()).isNotSameAs(defaults.get(1).value());
    }

    @Test
    void aTableWithMoreDefaultsThanAMessageHoldsCanBeCreatedAndScanned() {
        apply(AMPLE, "CREATE TABLE u (%s);".formatted(each(36, "c%d TEXT DEFAULT repeat('x', 1900000)", ",")));

        assertThat(bytesOfAScanOf("u")).isLessThan(1 << 20);
        assertThat(live.catalog().tables().get("u").definition().columns())
                .filteredOn(column -> column.defaultValue().value() != null)
                .hasSize(36);
    }

    @Test
    void theDefaultsOfDroppedColumnsDoNotPileUpUntilATableCannotBeScanned() {
        String bare = "CREATE TABLE u (id INT PRIMARY KEY);";
        String wide = "CREATE TABLE u (id INT PRIMARY KEY, %s);"
                .formatted(each(4, "c%d TEXT DEFAULT repeat('x', 1900000)", ","));
        apply(AMPLE, bare);

        assertThatThrownBy(() -> {
                    for (int round = 0; round < 9; round++) {
                        apply(AMPLE, wide);
                        apply(AMPLE, bare);
                    }
                })
                .hasMessageContaining("dropped columns");
        apply(AMPLE, "CREATE TABLE u (id INT PRIMARY KEY, plain TEXT);");
        assertThat(bytesOfAScanOf("u")).isLessThan(60 << 20);
    }

    private int bytesOfAScanOf(String table) {
        return Codec.encode(live.catalog().tables().get(table).store()).length;
    }

    @Test
    void aRestoreIsGivenLonger() {
        assertThat(apply(withChecksEvery(Duration.ofSeconds(10)), SMALL + subqueries(4))
                        .views())
                .containsOnlyKeys("small", "large");
    }

    @Test
    void aGraphIsTooLargeToParseByItsTokensAndNeverIfTheLiveOneIsAsLarge() {
        var small = new PlanningAllowance(20_000, ThreadMeter.NONE);
        String list = SMALL + "CREATE VIEW listed AS SELECT id FROM t WHERE id IN (" + "1,".repeat(100) + "1);";

        small.requireRoomToParse(Stream.of("SELECT '" + "1,".repeat(100_000) + "'", "'unterminated"), live);
        assertThatThrownBy(() -> small.requireRoomToParse(Stream.of(list), live))
                .hasMessageContaining("memory for 200.");

        apply(AMPLE, list);
        small.requireRoomToParse(Stream.of(list), live);
    }

    @Test
    void editsThatEachFitCannotGrowAGraphBeyondTheHeap() {
        String graph = SMALL + listed("one", 1_000) + listed("two", 1_000);
        apply(AMPLE, SMALL + listed("one", 1_000));
        requireRoomFor(graph, List.of());
        apply(AMPLE, graph);

        assertThatThrownBy(() -> requireRoomFor(graph + listed("three", 1_000), List.of()))
                .isInstanceOf(Refusal.class)
                .hasMessageContaining("memory for 11,000.");
    }

    @Test
    void norCanEditsThatRunSideBySide() {
        apply(AMPLE, SMALL);
        List<DefinitionEdit> running = editsTo(SMALL + listed("one", 1_000));

        assertThatThrownBy(() -> requireRoomFor(SMALL + listed("two", 1_000), running))
                .isInstanceOf(Refusal.class);
    }

    @Test
    void norCanEditsThatEachAddALongLiteral() {
        assertIsNotAddedWithoutEnd("'" + "x".repeat(50_000) + "'");
    }

    @Test
    void orALongConstant() {
        assertIsNotAddedWithoutEnd("repeat('x', 50000)");
    }

    /** The allowance is a quarter of the heap, so these texts alone come to more than all of it. */
    private void assertIsNotAddedWithoutEnd(String text) {
        var allowance = new PlanningAllowance(200_000, ThreadMeter.NONE);
        String view = "CREATE VIEW v%d AS SELECT id FROM t WHERE a::TEXT <> " + text + ";";
        apply(AMPLE, SMALL);

        assertThatThrownBy(() -> {
                    for (int views = 0; views < 17; views++) {
                        String graph = SMALL + each(views + 1, view, "");
                        allowance.requireRoomToParse(Stream.of(view.formatted(views)), live);
                        allowance.requireRoomToKeep(live, editsTo(graph), List.of());
                        apply(allowance, graph);
                    }
                })
                .isInstanceOf(Refusal.class);
    }

    @Test
    void aLongLiteralThatFitsIsLetInAndCanBeTakenOutAgain() {
        String view = "CREATE VIEW %s AS SELECT id FROM t WHERE b::text <> '" + "x".repeat(50_000) + "';";
        String one = SMALL + view.formatted("one");
        apply(AMPLE, SMALL);
        requireRoomFor(one, List.of());
        apply(AMPLE, one);

        assertThatThrownBy(() -> requireRoomFor(one + view.formatted("two"), List.of()))
                .isInstanceOf(Refusal.class);
        requireRoomFor(SMALL + listed("one", 10), List.of());
    }

    /** A larger node or an earlier release may have let it in. */
    @Test
    void aGraphThatIsOverThatLimitCanBeRestoredMendedAndCutDownButNotWrittenAnew() {
        String large = listed("large", 7_000);
        requireRoomFor(SMALL + large, List.of());
        apply(AMPLE, SMALL + large);

        requireRoomFor(SMALL.replace("count(*)", "max(a)") + large, List.of());
        requireRoomFor(SMALL, List.of());
        requireRoomFor(SMALL + listed("large", 100), List.of());
        assertThatThrownBy(() -> requireRoomFor(SMALL + listed("large", 6_999), List.of()))
                .isInstanceOf(Refusal.class);
    }

    @Test
    void aViewCanBeDroppedWhateverTheOthersCost() {
        apply(AMPLE, SMALL + subqueries(4));

        String fewer = SMALL.lines().findFirst().orElseThrow() + subqueries(4);

        assertThat(apply(withChecksEvery(Duration.ofDays(1)), fewer).views()).containsOnlyKeys("large");
    }

    /** A wrong rule is stood in for by a plan for other SQL than it claims to be for. */
    @Test
    void aPlanThatIsMadeAfterAFailedRehearsalIsStoppedToo() {
        apply(AMPLE, SMALL);
        String added = SMALL + "CREATE VIEW added AS SELECT count(*) FROM t WHERE id %s 3;";
        Plan wrong = plan(planner, added.formatted("<"));
        GraphVersion next = wrong.next();
        var claimed = new GraphVersion(
                next.number(),
                sourcesOf(added.formatted(">=")),
                next.catalog(),
                next.dataflow(),
                next.labels(),
                next.views(),
                0);
        var claiming = new Plan(wrong.tables(), wrong.transition(), claimed, wrong.nextFreeNumber(), wrong.work());

        assertThatThrownBy(() -> withChecksEvery(Duration.ofDays(1))
                        .rehearse(
                                claiming, planner, live, other -> plan(other, SMALL + subqueries(4)), Optional.empty()))
                .isInstanceOf(Refusal.class)
                .hasMessageContaining("over 60 s");
    }

    private void requireRoomFor(String graph, List<DefinitionEdit> running) {
        new PlanningAllowance(1_650_000, ThreadMeter.NONE).requireRoomToKeep(live, editsTo(graph), running);
    }

    private List<DefinitionEdit> editsTo(String graph) {
        return new GraphText(live.sources()).editsTo(new GraphText(List.of(new SourceFile("graph.sql", graph))));
    }

    private static String each(int count, String format, String separator) {
        return IntStream.range(0, count).mapToObj(format::formatted).collect(Collectors.joining(separator));
    }

    private static String listed(String name, int values) {
        return "CREATE VIEW %s AS SELECT id FROM t WHERE id IN (%s0);".formatted(name, "1,".repeat(values));
    }

    private static PlanningAllowance withChecksEvery(Duration time) {
        var nanos = new AtomicLong();
        return new PlanningAllowance(Long.MAX_VALUE, ThreadMeter.of(() -> nanos.addAndGet(time.toNanos()), () -> 0));
    }

    private static String subqueries(int count) {
        return IntStream.range(0, count)
                .mapToObj(n -> "a > (SELECT avg(a + %1$d) FROM t y WHERE y.b = x.b + %1$d)".formatted(n))
                .collect(Collectors.joining(" AND ", "CREATE VIEW large AS SELECT id FROM t x WHERE ", ";"));
    }

    private GraphVersion apply(PlanningAllowance allowance, String graph) {
        Plan plan = allowance.plan(
                live,
                new GraphText(live.sources()).editsTo(new GraphText(sourcesOf(graph))),
                () -> plan(planner, graph));
        freeNumber = plan.nextFreeNumber();
        live = plan.next();
        return live;
    }

    private Plan plan(Planner with, String graph) {
        return with.plan(live, sourcesOf(graph), new PlanOptions(false, false, true, Optional.empty()), freeNumber);
    }

    private static List<SourceFile> sourcesOf(String graph) {
        return List.of(new SourceFile("graph.sql", graph));
    }
}
