package dev.shunt.audit.checks;

import java.util.ArrayList;
import java.util.List;

final class Findings {
    private final List<Violation> violations = new ArrayList<>();

    void add(Violation.Promise promise, String evidence) {
        violations.add(new Violation(promise, evidence));
    }

    List<Violation> all() {
        return List.copyOf(violations);
    }
}
