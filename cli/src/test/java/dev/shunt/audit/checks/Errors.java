package dev.shunt.audit.checks;

import static dev.shunt.audit.checks.Violation.Promise.CLEAR_ERRORS;
import static dev.shunt.audit.checks.Violation.Promise.DURABLE;

import dev.shunt.audit.history.Call;
import dev.shunt.audit.history.Event.Command;
import dev.shunt.audit.history.Event.Fault;
import dev.shunt.audit.history.Event.Minority;
import dev.shunt.audit.history.Event.Request;
import dev.shunt.audit.history.Event.Write;
import dev.shunt.audit.history.History;
import java.util.List;
import java.util.Set;

/** Whether all errors are those that a client is told to expect, and a node without a majority gives them. */
record Errors(History history, Findings findings) {
    private static final Set<String> EXPECTED = Set.of("40001", "40003", "57P03");
    private static final String STOPPED_BESIDE_FRESH = "55000";
    private static final String DISK_FULL = "53100";
    private static final Set<String> FILLING_DISKS = Set.of("FULL_DISK", "ALL_DISKS_FULL", "ELECTION_ON_FULL_DISKS");

    void check() {
        List<Call> calls =
                history.all(Request.class).stream().map(Request::call).toList();
        List<Command> rebuilds = history.admittedRebuilds();
        calls.stream()
                .filter(call -> !call.done() && !call.lostItsConnection() && !isExpected(call, rebuilds))
                .forEach(call -> findings.add(CLEAR_ERRORS, "an unexpected error " + call));
        for (Minority minority : history.all(Minority.class)) {
            for (int node : minority.nodes()) {
                if (calls.stream()
                        .noneMatch(call -> call.node() == node
                                && endsIn(call, minority)
                                && call.message().contains("majority"))) {
                    findings.add(CLEAR_ERRORS, "node " + node + " never said that it lacks a majority in " + minority);
                }
            }
            history.all(Write.class).stream()
                    .filter(write -> write.call().done()
                            && minority.nodes().contains(write.call().node()))
                    .filter(write -> write.call().start() > minority.start() && endsIn(write.call(), minority))
                    .forEach(write -> findings.add(DURABLE, "a minority acknowledged " + Lanes.describe(write)));
        }
    }

    private boolean isExpected(Call call, List<Command> rebuilds) {
        if (STOPPED_BESIDE_FRESH.equals(call.sqlState())) {
            return rebuilds.stream().anyMatch(rebuild -> rebuild.overlaps(call));
        }
        if (!DISK_FULL.equals(call.sqlState())) {
            return EXPECTED.contains(call.sqlState());
        }
        return history.all(Fault.class).stream()
                .anyMatch(fault -> FILLING_DISKS.contains(fault.name())
                        && fault.start() < call.end()
                        && call.start() < fault.end());
    }

    private static boolean endsIn(Call call, Minority minority) {
        return minority.start() < call.end() && call.end() < minority.end();
    }
}
