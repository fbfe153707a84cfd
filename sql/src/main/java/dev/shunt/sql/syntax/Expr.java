package dev.shunt.sql.syntax;

import java.util.List;
import java.util.Optional;

/** A scalar expression as written. */
public sealed interface Expr {
    int offset();

    record Numeral(int offset, String digits) implements Expr {}

    record Text(int offset, String value) implements Expr {}

    record Truth(int offset, boolean value) implements Expr {}

    record Null(int offset) implements Expr {}

    /** {@code $1} has number 1. */
    record Placeholder(int offset, int number) implements Expr {}

    /**
     * What stands before a column's name.
     *
     * @param table the whole name of a table or view, as in {@link From.Table}, if a schema was written
     */
    record Qualifier(String name, Optional<String> table) {}

    record Reference(int offset, Optional<Qualifier> table, String column) implements Expr {}

    record Star(int offset, Optional<Qualifier> table) implements Expr {}

    /** A column with COLLATE, which changes only what its name means in ORDER BY. */
    record Collated(int offset, Reference column) implements Expr {
        public static Expr strip(Expr term) {
            return term instanceof Collated collated ? collated.column : term;
        }
    }

    record Default(int offset) implements Expr {}

    record Row(int offset, List<Expr> parts) implements Expr {}

    /** A prefix or infix operator. LIKE is {@code ~~}, and ILIKE is {@code ~~*}. */
    record Operation(int offset, String symbol, List<Expr> operands) implements Expr {}

    record And(int offset, List<Expr> operands) implements Expr {}

    record Or(int offset, List<Expr> operands) implements Expr {}

    record Not(int offset, Expr operand) implements Expr {}

    record IsNull(int offset, Expr operand, boolean negated) implements Expr {}

    /** IS TRUE, IS FALSE, or with no value IS UNKNOWN. */
    record IsTruth(int offset, Expr operand, Optional<Boolean> value) implements Expr {}

    record NotDistinct(int offset, Expr left, Expr right) implements Expr {}

    record InList(int offset, Expr value, List<Expr> list) implements Expr {}

    record Case(int offset, List<Expr> conditions, List<Expr> results, Expr otherwise) implements Expr {}

    record Cast(int offset, Expr operand, TypeName type) implements Expr {}

    /** A scalar, aggregate or window function. The argument of {@code COUNT(*)} is a {@link Star}. The order follows the arguments, or stands WITHIN GROUP. */
    record Invocation(
            int offset,
            String name,
            List<Expr> arguments,
            boolean distinct,
            List<Ordering> order,
            boolean withinGroup,
            Optional<Expr> filter,
            Optional<Window> window)
            implements Expr {
        public static Invocation plain(int offset, String name, List<Expr> arguments) {
            return new Invocation(offset, name, arguments, false, List.of(), false, Optional.empty(), Optional.empty());
        }

        /** Whether it has none of the clauses that only aggregate and window functions take. */
        public boolean isPlain() {
            return !distinct && order.isEmpty() && filter.isEmpty() && window.isEmpty();
        }
    }

    /** {@code ARRAY[...]} */
    record ArrayOf(int offset, List<Expr> elements) implements Expr {}

    /** An element of an array, or with {@code last} a slice of it. {@code continued} says that another bracket follows at once. */
    record Subscript(int offset, Expr array, Expr first, Optional<Expr> last, boolean continued) implements Expr {}

    /** ANY or ALL over an array. */
    record Quantified(int offset, Expr value, String symbol, boolean all, Expr array) implements Expr {}

    record Scalar(int offset, Query query) implements Expr {}

    record Exists(int offset, Query query) implements Expr {}

    /** IN is {@code = ANY}, and ALL is the negation of ANY with the opposite comparison. */
    record Any(int offset, Expr value, String symbol, Query query) implements Expr {}
}
