package dev.shunt.coordinator.migration;

import dev.shunt.admin.RestoreTable;
import dev.shunt.algebra.SourceFile;
import dev.shunt.engine.guard.ThreadMeter;
import dev.shunt.memory.MemoryPool;
import dev.shunt.memory.NodeShare;
import dev.shunt.planner.GraphVersion;
import dev.shunt.planner.Plan;
import dev.shunt.planner.Planner;
import dev.shunt.planner.Refusal;
import dev.shunt.planner.form.PlanningLimit;
import dev.shunt.rehearsal.RehearsingPlanner;
import dev.shunt.rehearsal.WrongView;
import dev.shunt.sql.scan.TokenKind;
import dev.shunt.sql.scan.TokenScanner;
import dev.shunt.sql.syntax.SourceError;
import dev.shunt.sql.text.DefinitionEdit;
import dev.shunt.sql.text.GraphText;
import dev.shunt.work.Credits;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What planning one request may take of the coordinator. */
record PlanningAllowance(long bytes, ThreadMeter meter) {
    static final PlanningAllowance OF_THIS_PROCESS =
            new PlanningAllowance(NodeShare.PLANNING.limitBytes(), ThreadMeter.ofThisProcess());

    private static final AtomicLong KEPT_BY_ALL = new AtomicLong();

    static {
        MemoryPool.OF_PROCESS.count(KEPT_BY_ALL::get);
    }

    /** For its syntax tree and its bound form. */
    private static final long BYTES_PER_TOKEN = 100;

    /** Of this allowance, which is a quarter of the heap. A live token was seen to keep 350 bytes, and the data needs room too. */
    private static final long BYTES_PER_LIVE_TOKEN = 150;

    /** A new definition is in the request, the plan and the history too, and the one that it replaces is retained. */
    private static final int COPIES_OF_A_NEW_TOKEN = 4;

    /** A long literal is one token, but each character of it was seen to keep a dozen bytes. Ordinary SQL has far fewer for a token. */
    private static final int CHARACTERS_PER_LIVE_TOKEN = 20;

    /** It adds two of its own to a graph that may be just within the limit. */
    private static final long BYTES_FOR_THE_TABLES_OF_A_RESTORE = 1 << 10;

    private static final String BYTE_ORDER_MARK = "\uFEFF";
    private static final Duration TIME = Duration.ofMinutes(1);
    private static final Duration TIME_FOR_EACH_VIEW = Duration.ofMillis(250);

    /** A restore plans at once what may have been applied over years, and there is no view yet whose change could wait for it. */
    private static final Duration TIME_FOR_THE_FIRST_VIEWS = Duration.ofHours(1);

    /** Throws a {@link Refusal} at the limit. There is none without a new definition, so what is live can always be mended or dropped. */
    Plan plan(GraphVersion live, List<DefinitionEdit> edits, Supplier<Plan> planning) {
        if (edits.stream().allMatch(edit -> edit.after().isEmpty())) {
            return planning.get();
        }
        return plan(live, edits.stream().map(DefinitionEdit::name).collect(Collectors.toSet()), planning);
    }

    Plan plan(GraphVersion live, Set<String> edited, Supplier<Plan> planning) {
        Duration time = live.views().isEmpty()
                ? TIME_FOR_THE_FIRST_VIEWS
                : TIME.plus(TIME_FOR_EACH_VIEW.multipliedBy(live.views().size()));
        long deadline = meter.processorNanos() + time.toNanos();

        // Anyone can make such a table, so what a restore is allowed must be safe too.
        boolean restores = Stream.concat(edited.stream(), live.catalog().tables().keySet().stream())
                .anyMatch(RestoreTable.MARKER::mayBeNamed);
        long most = restores ? bytes + BYTES_FOR_THE_TABLES_OF_A_RESTORE : bytes;
        var counted = new AtomicLong();
        try {
            return PlanningLimit.call(
                    keptBytes -> {
                        KEPT_BY_ALL.addAndGet(keptBytes - counted.getAndSet(keptBytes));
                        Credits.OF_NODE.giveWay();
                        if (keptBytes > most) {
                            throw refusal("%d MB of the coordinator's memory".formatted(bytes >> 20));
                        }
                        if (meter.processorNanos() > deadline) {
                            throw refusal("%d s".formatted(time.toSeconds()));
                        }
                    },
                    name -> !restores && edited.contains(name),
                    planning);
        } finally {
            KEPT_BY_ALL.addAndGet(-counted.get());
        }
    }

    /** Throws a {@link Refusal} if these texts are too large even to be parsed, unless the live graph is as large. */
    void requireRoomToParse(Stream<String> texts, GraphVersion live) {
        List<String> all = texts.toList();
        if (charactersIn(all.stream()) <= bytes / BYTES_PER_TOKEN) {
            return;
        }
        long tokens = all.stream().mapToLong(PlanningAllowance::tokensIn).sum();
        if (tokens > bytes / BYTES_PER_TOKEN && tokens > tokensIn(live)) {
            throw new Refusal(String.format(
                    Locale.ROOT,
                    "The definitions have %,d words, values and signs, and the coordinator has memory for %,d."
                            + " Move long lists of values into tables, or give the nodes more --memory. Nothing was changed.",
                    tokens,
                    bytes / BYTES_PER_TOKEN));
        }
    }

    /**
     * Throws a {@link Refusal} if a node could not hold the live graph beside these edits and the running ones. A restore is spared,
     * and so is a small edit that leaves the graph no longer, so that whatever has been let in comes back and can be mended.
     */
    void requireRoomToKeep(GraphVersion live, List<DefinitionEdit> edits, List<DefinitionEdit> running) {

        long added = weightOf(edits, DefinitionEdit::sqlAfter);
        long growth = added - weightOf(edits, DefinitionEdit::sqlBefore);
        long coming = COPIES_OF_A_NEW_TOKEN * (added + weightOf(running, DefinitionEdit::sqlAfter));
        long most = bytes / BYTES_PER_LIVE_TOKEN;
        if (charactersIn(live.sources().stream().map(SourceFile::text)) + coming <= most) {
            return;
        }
        long kept =
                live.sources().stream().mapToLong(file -> weightOf(file.text())).sum();
        long needed = kept + coming;
        boolean restores = live.views().isEmpty() && kept + growth <= bytes / BYTES_PER_TOKEN;
        boolean mends = added <= most / 50 && growth <= 0;
        if (needed > most && !restores && !mends) {
            throw new Refusal(String.format(
                    Locale.ROOT,
                    "The live and the new definitions count as %,d words, values and signs, and the coordinator has memory for %,d."
                            + " Apply the change in parts, move long lists of values into tables, or give the nodes more --memory."
                            + " Nothing was changed.",
                    needed,
                    most));
        }
    }

    /** A bound on tokens that takes no scanning. */
    private static long charactersIn(Stream<String> texts) {
        return texts.mapToLong(String::length).sum();
    }

    private static long tokensIn(GraphVersion graph) {
        return graph.sources().stream().mapToLong(file -> tokensIn(file.text())).sum();
    }

    private static long weightOf(List<DefinitionEdit> edits, Function<DefinitionEdit, Optional<String>> side) {
        return edits.stream()
                .flatMap(edit -> side.apply(edit).stream())
                .mapToLong(PlanningAllowance::weightOf)
                .sum();
    }

    /** As how many tokens a text counts while it is kept. */
    private static long weightOf(String text) {
        return Math.max(tokensIn(text), text.length() / CHARACTERS_PER_LIVE_TOKEN);
    }

    private static long tokensIn(String text) {
        var scanner = new TokenScanner(text, text.startsWith(BYTE_ORDER_MARK) ? 1 : 0, text.length());
        long tokens = 0;
        try {
            for (scanner.advance(); scanner.kind() != TokenKind.END; scanner.advance()) {
                tokens++;
            }
            return tokens;
        } catch (SourceError _) {
            // The parser gets no further either, and says why.
            return tokens;
        }
    }

    /** Rehearses a plan, unless it is {@code known} to fail. Each one that is made in its place is held to the allowance too, as a plainer plan can be much larger. */
    RehearsingPlanner.Rehearsed rehearse(
            Plan plan,
            Planner planner,
            GraphVersion live,
            Function<Planner, Plan> planning,
            Optional<WrongView> known) {
        Function<Planner, Plan> limited = other -> plan(
                live,
                new GraphText(live.sources()).editsTo(new GraphText(plan.next().sources())),
                () -> planning.apply(other));
        var rehearsing = new RehearsingPlanner(planner, live, limited);
        return known.map(wrong -> rehearsing.replace(plan, wrong)).orElseGet(() -> rehearsing.rehearse(plan));
    }

    private static Refusal refusal(String limit) {
        return new Refusal("""
                Planning this change takes over %s. That comes of a view with dozens of subqueries or joins, \
                its own or those of the views that it reads, or of huge constants or very many columns. Use fewer, \
                apply the change in parts, or give the nodes more --memory. Nothing was changed.""".formatted(limit));
    }
}
