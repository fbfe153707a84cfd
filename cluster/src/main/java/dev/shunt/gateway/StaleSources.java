package dev.shunt.gateway;

import dev.shunt.admin.SourceStatus;
import dev.shunt.database.StaleTable;
import dev.shunt.database.StaleTable.Outlook;
import dev.shunt.dataflow.Catalog;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Finds stale tables by asking for the status, until an upgrade lets the frontier name them. That is too dear for every read, so it serves
 * only what stores or judges an answer.
 */
final class StaleSources {
    private final Supplier<List<SourceStatus>> sources;
    private volatile List<StaleTable> lastHeard = List.of();

    StaleSources(Supplier<List<SourceStatus>> sources) {
        this.sources = sources;
    }

    /** One for each snapshot, made before its point is taken. */
    Inquiry inquiry() {
        return new Inquiry(lastHeard);
    }

    /** It asks once, and only if somebody wants to know. */
    final class Inquiry {
        private final List<StaleTable> before;
        private List<StaleTable> answer;

        private Inquiry(List<StaleTable> before) {
            this.before = before;
        }

        synchronized List<StaleTable> in(Catalog catalog) {
            if (answer == null) {
                List<StaleTable> now = sources.get().stream()
                        .flatMap(source -> staleTablesOf(source, catalog))
                        .toList();
                lastHeard = now;
                // One that was stale before the point was taken may have caught up only beyond it.
                Stream<StaleTable> resuming = before.stream()
                        .map(table -> new StaleTable(
                                table.store(), table.name(), table.source(), Outlook.RESUMING, "is starting"));
                answer = Stream.concat(now.stream(), resuming).toList();
            }
            return answer;
        }
    }

    private static Stream<StaleTable> staleTablesOf(SourceStatus source, Catalog catalog) {
        boolean hasStopped = source.state() == SourceStatus.State.STOPPED;
        return source.tables().stream()
                .filter(name ->
                        source.staleness().isPresent() && catalog.tables().containsKey(name))
                .map(name -> new StaleTable(
                        catalog.tables().get(name).store().id(),
                        name,
                        source.name(),
                        hasStopped ? Outlook.LASTING : Outlook.PASSING,
                        hasStopped ? "has stopped" : "is behind its origin"));
    }
}
