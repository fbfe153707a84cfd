package dev.shunt.coordinator.migration;

import dev.shunt.admin.DeclarationEdit;
import dev.shunt.admin.Declarations;
import dev.shunt.admin.Expectation;
import dev.shunt.admin.MigrationApi.PlanRequest;
import dev.shunt.admin.SourceSpec;
import dev.shunt.algebra.Expiry;
import dev.shunt.algebra.TableDefinition;
import dev.shunt.change.ChangeClass;
import dev.shunt.change.Edits;
import dev.shunt.change.MigrationReport;
import dev.shunt.change.PlanOptions;
import dev.shunt.change.TableChange;
import dev.shunt.dataflow.Catalog;
import dev.shunt.ledger.Journal;
import dev.shunt.ledger.MigrationHistory;
import dev.shunt.ledger.QueuedMigration;
import dev.shunt.ledger.Submission;
import dev.shunt.planner.GraphVersion;
import dev.shunt.sql.syntax.Definition;
import dev.shunt.sql.text.DefinitionEdit;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * The part of a change that goes live ahead of it, as a migration of its own: the tables that it gives to sources, with their totals. It takes nothing
 * away, so the live views and the tables that they read go on as they are. See {@link SourceCopies}.
 */
record Preparation(PlannedChange planned, PlanRequest request, GraphVersion live, Declarations declared) {
    private static final String END_OF_TOKEN = "/preparation";

    /** Why the source cannot copy this table ahead of the change, in words that complete "as ...". */
    Optional<String> obstacleTo(String source, String table) {
        if (request.options().hold()) {
            return Optional.of("a hold makes nothing live. Apply the table first, and then hold the views");
        } else if (!canGoAhead(table)) {
            return Optional.of(
                    "its name or definition changes too. Apply the table and its source first, and then the views");
        } else if (!canExpireAhead(table)) {
            return Optional.of("its rows would expire before the change of their totals or of the time zone."
                    + " Apply the table, its source and that change first, and then the views");
        }
        String origin = wanted(source).tables().get(table);
        return keptTablesOf(source).entrySet().stream()
                .filter(other ->
                        other.getValue().equals(origin) && !other.getKey().equals(table))
                .map(other -> "that still follows %s into %s. Declare %s in a source of its own"
                        .formatted(origin, other.getKey(), table))
                .findFirst();
    }

    /** Whether the table is live as it will be, or is new under a name that is free. */
    private boolean canGoAhead(String table) {
        Catalog now = live.catalog();
        Catalog.Writable then = planned.plan().next().catalog().tables().get(table);
        return then != null
                && (now.relations().containsKey(table)
                        ? then.equals(now.tables().get(table))
                        : now.tables().values().stream()
                                .noneMatch(other ->
                                        other.store().id().equals(then.store().id())));
    }

    /** A new table's rows expire as soon as it is live, so it can go ahead only with its totals, and in its zone. */
    private boolean canExpireAhead(String table) {
        return expiryOfNew(table).isEmpty()
                || (planned.edits().stream().noneMatch(edit -> edit.name().equals(Definition.TimeZone.NAME))
                        && totalsOfNew(table).allMatch(totals -> isNew(totals) && canGoAhead(totals)));
    }

    private boolean isNew(String table) {
        return !live.catalog().relations().containsKey(table);
    }

    private Optional<Expiry> expiryOfNew(String table) {
        return planned.plan()
                .next()
                .catalog()
                .table(table)
                .filter(_ -> isNew(table))
                .flatMap(TableDefinition::expiry);
    }

    private Stream<String> totalsOfNew(String table) {
        return expiryOfNew(table).stream()
                .flatMap(expiry -> expiry.rollups().stream())
                .map(Expiry.Rollup::table);
    }

    PlanRequest requestFor(Collection<String> sources) {
        var specs = new TreeMap<>(declared.sources());
        var tables = new HashSet<String>();
        for (String source : sources) {
            SourceSpec spec = withAddedTables(source);
            specs.put(source, spec);
            tables.addAll(spec.tables().keySet());
            spec.tables().keySet().stream().flatMap(this::totalsOfNew).forEach(tables::add);
            spec.rejects().ifPresent(tables::add);
        }
        List<DefinitionEdit> created = planned.edits().stream()
                .filter(edit -> edit.before().isEmpty() && tables.contains(edit.name()) && canGoAhead(edit.name()))
                .toList();
        var options = new PlanOptions(false, false, false, Optional.empty());
        return new PlanRequest(List.of(), options)
                .with(Edits.untracked(created))
                .declaring(declared.editsTo(new Declarations(specs, declared.sinks())));
    }

    /** The tables that a source is to begin with, and its declaration from then on. */
    record Addition(String source, SourceSpec spec, List<Catalog.Writable> tables) {}

    Addition additionTo(String source) {
        SourceSpec spec = withAddedTables(source);
        Map<String, String> kept = keptTablesOf(source);
        return new Addition(
                source,
                spec,
                spec.tables().keySet().stream()
                        .filter(table -> !kept.containsKey(table))
                        .sorted()
                        .map(planned.plan().next().catalog().tables()::get)
                        .toList());
    }

    /** It has the wanted settings, as the added tables may need those, and follows the live tables as it does now. */
    private SourceSpec withAddedTables(String source) {
        SourceSpec wanted = wanted(source);
        SourceSpec old = declared.sources().getOrDefault(source, wanted);
        Map<String, String> kept = keptTablesOf(source);
        var tables = new TreeMap<>(kept);
        wanted.tables().forEach((table, origin) -> {
            if (!isFollowed(table) && obstacleTo(source, table).isEmpty()) {
                tables.put(table, origin);
            }
        });
        Function<String, SourceSpec> specOf = table -> kept.containsKey(table) ? old : wanted;
        return new SourceSpec(
                tables,
                wanted.rejects()
                        .filter(this::canGoAhead)
                        .or(() -> old.rejects().filter(live.catalog().tables()::containsKey)),
                wanted.postgres(),
                wanted.kafka(),
                byTable(tables, wanted.columns(), table -> specOf.apply(table).columns()),
                byTable(
                        tables,
                        wanted.localColumns(),
                        table -> specOf.apply(table).localColumns()));
    }

    private static <T> Optional<Map<String, T>> byTable(
            Map<String, String> tables,
            Optional<Map<String, T>> wanted,
            Function<String, Optional<Map<String, T>>> settingsFor) {
        Map<String, T> all = new TreeMap<>();
        tables.keySet()
                .forEach(table -> settingsFor
                        .apply(table)
                        .map(settings -> settings.get(table))
                        .ifPresent(setting -> all.put(table, setting)));
        return Optional.of(all).filter(_ -> wanted.isPresent() || !all.isEmpty());
    }

    private SourceSpec wanted(String source) {
        return declared.with(planned.declarations()).sources().get(source);
    }

    private Map<String, String> keptTablesOf(String source) {
        var kept = new TreeMap<String, String>();
        Optional.ofNullable(declared.sources().get(source)).ifPresent(spec -> kept.putAll(spec.tables()));
        kept.keySet().retainAll(live.catalog().tables().keySet());
        return kept;
    }

    private boolean isFollowed(String table) {
        return declared.sources().keySet().stream()
                .anyMatch(source -> keptTablesOf(source).containsKey(table));
    }

    static Submission submissionFor(QueuedMigration entry, long nowMillis) {
        Submission own = entry.submission();
        return new Submission(
                tokenFor(entry),
                tokenFor(entry),
                own.author(),
                Optional.of("Add the tables that migration %d waits for".formatted(entry.id())),
                own.commit(),
                false,
                false,
                nowMillis);
    }

    private static String tokenFor(QueuedMigration entry) {
        return entry.submission().token() + END_OF_TOKEN;
    }

    static boolean isRunningFor(QueuedMigration entry, Journal journal) {
        return journal.running().stream()
                .anyMatch(other -> other.migration().submission().token().equals(tokenFor(entry)));
    }

    static boolean wasOne(MigrationReport report, Journal journal) {
        return journal.history()
                .find(report.id())
                .filter(ended -> ended.token().endsWith(END_OF_TOKEN))
                .isPresent();
    }

    /** That of this entry, once it has ended. */
    static Optional<MigrationReport> endedFor(QueuedMigration entry, Journal journal) {
        return journal.history().entries().stream()
                .filter(ended -> ended.token().equals(tokenFor(entry)))
                .map(MigrationHistory.Ended::report)
                .findFirst();
    }

    /** The entry's request, whose edits of sources now replace what its own preparation has declared. */
    static PlanRequest remainderOf(QueuedMigration entry, Journal journal, Declarations declared) {
        Optional<Long> own = endedFor(entry, journal).map(MigrationReport::id);
        if (own.isEmpty() || entry.restart().isPresent()) {
            return entry.request();
        }
        return entry.request()
                .declaring(entry.request().declarationEdits().stream()
                        .map(edit -> DeclarationMerge.lastToEdit(edit.label(), journal)
                                        .map(MigrationReport::id)
                                        .equals(own)
                                ? edit.replacing(declared.fingerprints().get(edit.label()))
                                : edit)
                        .toList());
    }

    /** The plan that was shown took the tables for empty, so building their views in the background is within it. */
    static Expectation allowingForRows(Expectation shown) {
        return new Expectation(
                shown.version(),
                shown.fingerprint(),
                shown.lastMigration(),
                shown.tables().stream()
                        .flatMap(line -> Stream.of(
                                line,
                                new TableChange(
                                        line.name(),
                                        DeclarationEdit.isLineOfOne(line) ? TableChange.Action.ALTER : line.action(),
                                        ChangeClass.GREEN,
                                        line.reason(),
                                        line.obstacle(),
                                        line.readsFrom())))
                        .toList());
    }
}
