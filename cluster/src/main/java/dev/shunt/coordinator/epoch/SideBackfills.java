package dev.shunt.coordinator.epoch;

import dev.shunt.dataflow.Store;
import dev.shunt.engine.build.ScanId;
import dev.shunt.engine.program.BackfillId;
import dev.shunt.planner.Plan;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A migration's report adds up a view's backfills. Those of its checks and its changelog can outlast the view's own, and so lose rows
 * when that has finished. This logs their part, by which {@code promises/} tells it from a finished step that was redone.
 */
final class SideBackfills {
    private static final Logger LOG = LoggerFactory.getLogger(SideBackfills.class);

    private final long migration;
    private final Plan plan;
    private final Map<Integer, String> viewByCheck = new HashMap<>();
    private final Set<BackfillId> attached = new HashSet<>();

    SideBackfills(long migration, Plan plan) {
        this.migration = migration;
        this.plan = plan;
        plan.work().forEach((view, work) -> work.checks().forEach(check -> viewByCheck.put(check.number(), view)));
    }

    Set<Integer> checks() {
        return viewByCheck.keySet();
    }

    void readAgain(Map<ScanId, Long> rowsByScan) {
        if (rowsByScan.isEmpty()) {
            return;
        }
        rowsByScan.forEach((scan, rows) -> {
            if (viewByCheck.containsKey(scan.store())) {
                LOG.info("migration {} read {} rows again for {}", migration, rows, nameOfCheck(scan.store()));
            }
        });
        Map<Integer, Long> rowsByFill = LostRows.byFill(rowsByScan);
        for (Store store : plan.transition().stores()) {
            if (store instanceof Store.Output output) {
                long rows = output.inputs().stream()
                        .flatMapToInt(input -> input.fill().stream())
                        .distinct()
                        .mapToLong(fill -> rowsByFill.getOrDefault(fill, 0L))
                        .sum();
                if (rows > 0) {
                    LOG.info("migration {} read {} rows again for the changelog of {}", migration, rows, output.view());
                }
            }
        }
    }

    void attached(Set<BackfillId> backfills) {
        for (BackfillId backfill : backfills) {
            if (viewByCheck.containsKey(backfill.store()) && attached.add(backfill)) {
                LOG.info("migration {} has filled {}", migration, nameOfCheck(backfill.store()));
            }
        }
    }

    private String nameOfCheck(int store) {
        return "the check " + store + " of " + viewByCheck.get(store);
    }
}
