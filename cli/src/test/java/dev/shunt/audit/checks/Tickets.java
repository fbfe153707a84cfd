package dev.shunt.audit.checks;

import static dev.shunt.audit.checks.Violation.Promise.FAILED_MEANS_NOT_COMMITTED;
import static dev.shunt.audit.checks.Violation.Promise.NO_LOST_UPDATE;

import dev.shunt.audit.history.Call;
import dev.shunt.audit.history.Event.Ticket;
import dev.shunt.audit.history.History;
import java.util.Comparator;
import java.util.List;

/** Whether increments that Shunt may retry by itself take effect exactly once. */
record Tickets(History history, Findings findings) {
    void check() {
        List<Ticket> all = history.all(Ticket.class);
        List<Ticket> drawn = all.stream()
                .filter(ticket -> ticket.call().done())
                .sorted(Comparator.comparingLong(Ticket::number))
                .toList();
        List<Call> unknown = all.stream()
                .map(Ticket::call)
                .filter(call -> call.outcome() == Call.Outcome.UNKNOWN)
                .toList();
        long previous = 0;
        long newestStart = 0;
        for (int earlier = 0; earlier < drawn.size(); earlier++) {
            Ticket ticket = drawn.get(earlier);
            String evidence = "ticket " + ticket.number() + " was drawn " + ticket.call();
            if (ticket.number() <= previous || ticket.call().end() < newestStart) {
                findings.add(NO_LOST_UPDATE, evidence + ", but a later call got no higher number");
            }
            long perhaps = unknown.stream()
                    .filter(call -> call.start() < ticket.call().end())
                    .count();
            if (ticket.number() > earlier + perhaps + 1) {
                findings.add(
                        FAILED_MEANS_NOT_COMMITTED, evidence + ", after at most " + (earlier + perhaps) + " others");
            }
            previous = ticket.number();
            newestStart = Math.max(newestStart, ticket.call().start());
        }
    }
}
