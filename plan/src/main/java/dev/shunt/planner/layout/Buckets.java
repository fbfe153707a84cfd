package dev.shunt.planner.layout;

import dev.shunt.expression.Function;
import dev.shunt.planner.form.Atom;
import dev.shunt.planner.form.Dependencies;
import dev.shunt.planner.form.Rows;
import dev.shunt.planner.form.Term;
import dev.shunt.planner.form.Terms;
import dev.shunt.value.Type;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Divides rows that would all go to one shard, for the first of two stages. */
final class Buckets {
    /** A prime, so that keys that count in steps still fill them all. */
    private static final long COUNT = 127;

    private Buckets() {}

    /** Each row's bucket. Empty unless the rows' key has an integer of a table. */
    static Optional<Term> of(Rows rows) {
        return Dependencies.keyOf(rows).flatMap(Buckets::ofKey);
    }

    /** The same, and then its other spellings where tables are joined key to key. */
    static List<Term> spellings(Rows rows) {
        List<Term> key = Dependencies.keyOf(rows).orElse(List.of());
        Stream<List<Term>> equalKeys = rows.classes().stream()
                .filter(equal -> key.size() == 1 && equal.contains(key.getFirst()))
                .flatMap(List::stream)
                .map(List::of);
        return Stream.concat(Stream.of(key), equalKeys)
                .flatMap(each -> ofKey(each).stream())
                .distinct()
                .toList();
    }

    private static Optional<Term> ofKey(List<Term> key) {
        return key.stream()
                .filter(term -> term instanceof Term.Leaf leaf
                        && leaf.instance().atom() instanceof Atom.Table
                        && term.type().kind().integral())
                .map(term -> modulo(Terms.cast(term, Type.BIGINT)))
                .reduce((first, second) -> modulo(Terms.call(Function.ADD, Type.BIGINT, first, second)));
    }

    private static Term modulo(Term value) {
        return Terms.call(Function.MODULO, Type.BIGINT, value, Terms.literal(COUNT, Type.BIGINT));
    }
}
