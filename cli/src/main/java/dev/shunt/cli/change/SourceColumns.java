package dev.shunt.cli.change;

import dev.shunt.admin.SourceStatus;
import dev.shunt.admin.SourceStatus.State;
import dev.shunt.change.MigrationReport;
import dev.shunt.change.TableChange;
import dev.shunt.cli.common.ClusterOptions;
import dev.shunt.client.AdminClient;
import dev.shunt.planner.explain.Classifier;
import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.locks.LockSupport;

/** A column that has been added to a source's table is not fresh until the source has brought its values. */
final class SourceColumns {
    private static final Duration POLL = Duration.ofMillis(50);

    private SourceColumns() {}

    /** For a migration that has gone live. */
    static void await(MigrationReport migration, AdminClient client, ClusterOptions cluster) {
        List<String> altered = migration.tables().stream()
                // A view is not worth a call, nor is what reads anything but a source, which is a view too.
                .filter(change -> !Classifier.onlyRereads(change) && change.action() == TableChange.Action.ALTER)
                .filter(change -> change.readsFrom().stream().allMatch(origin -> origin.startsWith("source ")))
                .map(TableChange::name)
                .toList();
        var announced = new HashSet<String>();
        for (boolean waiting = !altered.isEmpty(); waiting; ) {
            waiting = false;
            for (SourceStatus source : client.sources()) {
                if (!Collections.disjoint(source.tables(), altered)
                        && source.staleness().isPresent()
                        && source.state() != State.STREAMING) {
                    waiting |= !source.hasFailed();
                    if (source.state() != State.STARTING && announced.add(source.name() + source.state())) {
                        cluster.say("Source %s is %s: %s"
                                .formatted(
                                        source.name(),
                                        source.state().name().toLowerCase(Locale.ROOT),
                                        source.detail()));
                    }
                }
            }
            LockSupport.parkNanos(waiting ? POLL.toNanos() : 0);
        }
    }
}
