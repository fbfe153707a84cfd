package dev.shunt.differential;

import dev.shunt.differential.model.Domain;
import java.math.BigDecimal;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** What reading a view gives. */
sealed interface Answer {
    /** Whether this is what PostgreSQL's answer allows. */
    boolean satisfies(Answer expected);

    /** Each row is its values as text. */
    record Rows(List<String> columns, List<List<String>> rows) implements Answer {
        @Override
        public boolean satisfies(Answer expected) {
            return expected instanceof Rows other && columns.equals(other.columns) && lines().equals(other.lines());
        }

        @Override
        public String toString() {
            return String.join(" | ", columns) + "\n" + String.join("\n", lines());
        }

        private List<String> lines() {
            List<Domain> domains = columns.stream().map(Domain::of).toList();
            return rows.stream()
                    .map(row -> IntStream.range(0, row.size())
                            .mapToObj(i -> determined(row.get(i), domains.get(i)))
                            .collect(Collectors.joining(" | ")))
                    .sorted()
                    .toList();
        }

        private static String determined(String value, Domain domain) {
            if (value == null) {
                return "(null)";
            }
            return domain == Domain.PICKED
                    ? new BigDecimal(value).stripTrailingZeros().toPlainString()
                    : value;
        }
    }

    /** A view below several failing ones may give the SQLSTATE of any of them. */
    record Failure(Set<String> states, String message) implements Answer {
        @Override
        public boolean satisfies(Answer expected) {
            return expected instanceof Failure other && other.states.containsAll(states);
        }
    }
}
