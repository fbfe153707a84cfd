package dev.shunt.planner.form;

import dev.shunt.algebra.RankKind;
import dev.shunt.planner.form.Attribute.Measure;
import dev.shunt.value.Type;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.stream.Stream;

/** One use of an atom within some rows. {@code occurrence} tells the sides of a self-join apart. */
public final class Instance implements Identity.Bearer {
    public static final Instance SELF = of(new Atom.Self());

    private final Atom atom;
    private final int occurrence;
    private final Identity id;

    // Each is null until it is asked for, which every search through a join does. Threads that race find the same.
    private volatile Optional<List<Term.Leaf>> key;
    private volatile Optional<List<Term.Leaf>> place;
    private volatile List<Term.Leaf> anchors;

    private Instance(Atom atom, int occurrence) {
        this.atom = atom;
        this.occurrence = occurrence;
        id = atom.id().and(occurrence);
    }

    public static Instance of(Atom atom) {
        return of(atom, 0);
    }

    public static Instance of(Atom atom, int occurrence) {
        return new Instance(atom, occurrence);
    }

    public Atom atom() {
        return atom;
    }

    public int occurrence() {
        return occurrence;
    }

    @Override
    public Identity id() {
        return id;
    }

    public Term.Leaf leaf(Attribute attribute) {
        return new Term.Leaf(
                this, attribute, attribute.type(), neverNull(attribute), scale(attribute), id.and(attribute.id()));
    }

    /** A term over the atom's input, as one over its own rows. */
    public Term passedOn(Term term) {
        return Terms.replaceLeaves(term, leaf -> leaf(new Attribute.Passed(leaf)));
    }

    public Optional<List<Term.Leaf>> key() {
        if (key == null) {
            key = atom.key().map(own -> own.stream().map(this::leaf).toList());
        }
        return key;
    }

    /** For rows numbered by ROW_NUMBER, their partition and their number, which are a key too. */
    Optional<List<Term.Leaf>> place() {
        if (place == null) {
            place = findPlace();
        }
        return place;
    }

    private Optional<List<Term.Leaf>> findPlace() {
        if (!(atom instanceof Atom.Ranked ranked)
                || ranked.kind() != RankKind.ROW_NUMBER
                || ranked.window().isPresent()
                || !ranked.partition().stream().allMatch(Term.Leaf.class::isInstance)) {
            return Optional.empty();
        }
        return Optional.of(Stream.<Attribute>concat(
                        ranked.partition().stream().map(Attribute.Passed::new), Stream.of(new Attribute.Rank()))
                .map(this::leaf)
                .toList());
    }

    public boolean isAttachment() {
        return atom instanceof Atom.Attachment;
    }

    public boolean isLookup() {
        return atom instanceof Atom.Attachment attachment && attachment.isLookup();
    }

    /** The leaves of other instances that this one hangs on. */
    public List<Term.Leaf> anchors() {
        if (anchors == null) {
            anchors = atom instanceof Atom.Attachment attachment
                    ? Terms.leaves(attachment.condition()).stream()
                            .filter(leaf -> !leaf.instance().equals(SELF))
                            .toList()
                    : List.of();
        }
        return anchors;
    }

    /** What it shares with the instances from which it is told apart by number. Empty if it needs no number. */
    Optional<Identity> family() {
        if (atom instanceof Atom.Attachment attachment) {
            return attachment.multiplies() ? Optional.of(attachment.right().id()) : Optional.empty();
        }
        return Optional.of(atom.id());
    }

    private boolean neverNull(Attribute attribute) {
        return switch (attribute) {
            case Attribute.Slot slot -> slot.notNull();
            case Attribute.Passed passed ->
                !isAttachment() && !(atom instanceof Atom.Full) && TermLogic.neverNull(passed.term());
            case Attribute.Choice choice -> choice.terms().stream().allMatch(TermLogic::neverNull);
            case Attribute.Rank _ -> true;
            case Attribute.WindowResult _ -> false;
            case Measure measure ->
                measure.kind() == Measure.Kind.COUNT
                        || measure.kind() == Measure.Kind.TOTAL
                        || (atom instanceof Atom.Group group
                                && !group.global()
                                && TermLogic.neverNull(measure.argument()));
        };
    }

    private static OptionalInt scale(Attribute attribute) {
        if (attribute.type().kind() != Type.Kind.NUMERIC) {
            return attribute.type().kind().integral() ? OptionalInt.of(0) : OptionalInt.empty();
        }
        return switch (attribute) {
            case Attribute.Slot slot ->
                slot.type().precision() == Type.UNCONSTRAINED
                        ? OptionalInt.empty()
                        : OptionalInt.of(Math.max(0, slot.type().scale()));
            case Attribute.Passed passed -> TermLogic.scale(passed.term());
            case Attribute.Choice choice -> {
                List<OptionalInt> scales =
                        choice.terms().stream().map(TermLogic::scale).distinct().toList();
                yield scales.size() == 1 ? scales.getFirst() : OptionalInt.empty();
            }
            case Attribute.Rank _ -> OptionalInt.of(0);
            case Attribute.WindowResult _ -> OptionalInt.empty();
            case Measure measure ->
                measure.kind() == Measure.Kind.TOTAL ? OptionalInt.empty() : TermLogic.scale(measure.argument());
        };
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Instance instance && id.equals(instance.id);
    }

    @Override
    public int hashCode() {
        return id.hashCode();
    }

    @Override
    public String toString() {
        return atom + "#" + occurrence;
    }
}
