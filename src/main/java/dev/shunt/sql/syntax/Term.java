package dev.shunt.sql.syntax;

import java.util.List;
import java.util.Optional;

/** A scalar expression as written. */
public sealed interface Term {
    int offset();

    record Numeral(int offset, String digits) implements Term {}

    record Text(int offset, String value) implements Term {}

    record Truth(int offset, boolean value) implements Term {}

    record Null(int offset) implements Term {}

    /** {@code $1} has number 1. */
    record Placeholder(int offset, int number) implements Term {}

    record Reference(int offset, Optional<String> table, String column) implements Term {}

    record Star(int offset, Optional<String> table) implements Term {}

    record Default(int offset) implements Term {}

    record Row(int offset, List<Term> parts) implements Term {}

    /** A prefix or infix operator. LIKE is {@code ~~}, and ILIKE is {@code ~~*}. */
    record Operation(int offset, String symbol, List<Term> operands) implements Term {}

    record And(int offset, List<Term> operands) implements Term {}

    record Or(int offset, List<Term> operands) implements Term {}

    record Not(int offset, Term operand) implements Term {}

    record IsNull(int offset, Term operand, boolean negated) implements Term {}

    /** IS TRUE, IS FALSE, or with no value IS UNKNOWN. */
    record IsTruth(int offset, Term operand, Optional<Boolean> value) implements Term {}

    record NotDistinct(int offset, Term left, Term right) implements Term {}

    record InList(int offset, Term value, List<Term> list) implements Term {}

    record Case(int offset, List<Term> conditions, List<Term> results, Term otherwise) implements Term {}

    record Cast(int offset, Term operand, TypeName type) implements Term {}

    /** A scalar, aggregate or window function. The argument of {@code COUNT(*)} is a {@link Star}. */
    record Invocation(
            int offset,
            String name,
            List<Term> arguments,
            boolean distinct,
            Optional<Term> filter,
            Optional<Window> window)
            implements Term {
        public static Invocation plain(int offset, String name, List<Term> arguments) {
            return new Invocation(offset, name, arguments, false, Optional.empty(), Optional.empty());
        }
    }

    record Scalar(int offset, Query query) implements Term {}

    record Exists(int offset, Query query) implements Term {}

    /** IN is {@code = ANY}, and ALL is the negation of ANY with the opposite comparison. */
    record Any(int offset, Term value, String symbol, Query query) implements Term {}
}
