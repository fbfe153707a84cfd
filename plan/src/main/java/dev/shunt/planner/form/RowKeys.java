package dev.shunt.planner.form;

import dev.shunt.algebra.RankKind;
import dev.shunt.value.Type;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Finds what tells rows apart, also where they come from a UNION ALL. Its key is a number for the branch, and then that branch's key.
 * A left join to many rows adds the key of those. That is NULL without a match, but a row that has none has no other either.
 *
 * <p>No query can name such a key, so it serves only to break ties. {@link Atom#key} leaves it out, and no other store's identity depends on it.
 */
public final class RowKeys {
    /** Few enough to be stored in a byte. A larger union numbers on from there. */
    private static final int BRANCH_NUMBERS = 127;

    /** Views that read each other twice would otherwise double the work at each step. */
    private final Map<Identity, Optional<List<Attribute>>> known = new HashMap<>();

    private RowKeys() {}

    /** Leaves that no two of the rows share, if any are known. */
    public static Optional<List<Term>> of(Rows rows) {
        return new RowKeys().keyOf(rows);
    }

    private Optional<List<Term>> keyOf(Rows rows) {
        if (rows.keyWithBranches == null) {
            rows.keyWithBranches = Dependencies.keyOf(rows).or(() -> ofParts(rows));
        }
        return rows.keyWithBranches;
    }

    private Optional<List<Term>> ofParts(Rows rows) {
        var key = new ArrayList<Term.Leaf>();
        var given = new HashSet<Instance>();
        for (Instance instance : rows.instances()) {
            if (!instance.isAttachment() && instance.key().isEmpty()) {
                Optional<List<Attribute>> own = keyOf(instance.atom());
                if (own.isEmpty()) {
                    return Optional.empty();
                }
                own.get().forEach(attribute -> key.add(instance.leaf(attribute)));
                given.add(instance);
            }
        }
        for (Instance instance : rows.instances()) {
            if (instance.key().isPresent()
                    && !Dependencies.ofRowsOf(rows, given).fixes(instance)) {
                key.addAll(instance.key().get());
                given.add(instance);
            }
        }
        for (Instance instance : rows.instances()) {
            if (instance.atom() instanceof Atom.Attachment join && join.multiplies()) {
                keyOf(join.right()).ifPresent(own -> {
                    own.forEach(
                            term -> key.add(instance.leaf(new Attribute.Passed(Attribute.Passed.Side.RIGHT, term))));
                    given.add(instance);
                });
            }
        }
        return key.size() <= Dependencies.LONGEST_KEY
                        && Dependencies.ofRowsOf(rows, given).fixesRow()
                ? Optional.of(key.stream()
                        .<Term>map(leaf -> rows.classOf(leaf).getFirst())
                        .distinct()
                        .toList())
                : Optional.empty();
    }

    private Optional<List<Attribute>> keyOf(Atom atom) {
        if (!known.containsKey(atom.id())) {
            Optional<List<Attribute>> key = switch (atom) {
                case Atom.Union union -> ofUnion(union);
                case Atom.Sealed sealed -> keyOf(sealed.input()).map(RowKeys::passed);
                case Atom.Ranked ranked ->
                    keyOf(ranked.input()).filter(own -> mayPassOn(ranked, own)).map(RowKeys::passed);
                case Atom.Table _, Atom.Group _, Atom.Attachment _, Atom.Full _, Atom.Self _ -> atom.key();
            };
            known.put(atom.id(), key);
        }
        return known.get(atom.id());
    }

    /** One that breaks its ties by values, as those of 0.5 do, would have to be built again to hold the key. */
    private static boolean mayPassOn(Atom.Ranked ranked, List<Term> key) {
        List<Term> held = Stream.concat(
                        ranked.partition().stream(), ranked.order().stream().map(Atom.Ranked.Order::value))
                .toList();
        Dependencies fixed = Dependencies.of(ranked.input(), held);
        return ranked.kind() != RankKind.ROW_NUMBER
                || key.stream().allMatch(term -> held.contains(term) || fixed.determines(term));
    }

    private static List<Attribute> passed(List<Term> terms) {
        return terms.stream().<Attribute>map(Attribute.Passed::new).toList();
    }

    /** The branches' keys share a column wherever their types allow, and are NULL in the others. */
    private Optional<List<Attribute>> ofUnion(Atom.Union union) {
        List<Atom.Union.Branch> branches = union.branches();
        // The rows of a VALUES list differ only in their values.
        if (branches.stream().allMatch(branch -> branch.rows().instances().isEmpty())) {
            return Optional.empty();
        }
        var columns = new ArrayList<Column>();
        for (int index = 0; index < branches.size(); index++) {
            Atom.Union.Branch branch = branches.get(index);
            Optional<List<Term>> own = branch.copies().equals(Terms.ONE) ? keyOf(branch.rows()) : Optional.empty();
            if (own.isEmpty()) {
                return Optional.empty();
            }
            for (Term term : own.get()) {
                place(term, index, branches.size(), columns);
            }
        }
        var key = new ArrayList<Attribute>(List.of(new Attribute.Choice(numbers(branches), Type.INT)));
        columns.forEach(column -> key.add(column.choice()));
        return Optional.of(key);
    }

    /** {@code terms} has one for each branch, or null. */
    private record Column(Type type, Term[] terms) {
        Attribute choice() {
            return new Attribute.Choice(
                    Stream.of(terms)
                            .map(term -> term == null ? Terms.literal(null, type) : term)
                            .toList(),
                    type);
        }
    }

    private static void place(Term term, int branch, int branches, List<Column> columns) {
        boolean integral = term.type().kind().integral();
        Type type = integral ? Type.BIGINT : Type.of(term.type().kind());
        Column free = columns.stream()
                .filter(column -> column.type.equals(type) && column.terms[branch] == null)
                .findFirst()
                .orElseGet(() -> {
                    columns.add(new Column(type, new Term[branches]));
                    return columns.getLast();
                });
        free.terms[branch] = integral ? Terms.cast(term, type) : term;
    }

    /** A branch keeps its number when others come or go, so that its stored rows stay as they are. */
    private static List<Term> numbers(List<Atom.Union.Branch> branches) {
        var taken = new BitSet();
        var numbers = new ArrayList<Term>();
        for (Atom.Union.Branch branch : branches) {
            int number = taken.nextClearBit(Math.floorMod(branch.rows().id().outline(), BRANCH_NUMBERS));
            taken.set(number);
            numbers.add(Terms.literal((long) number, Type.INT));
        }
        return numbers;
    }
}
