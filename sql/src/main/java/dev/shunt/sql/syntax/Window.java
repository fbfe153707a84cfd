package dev.shunt.sql.syntax;

import dev.shunt.algebra.Frame;
import java.util.List;
import java.util.Optional;

/** {@code base} is the named window that this one extends. */
public record Window(Optional<Name> base, List<Expr> partition, List<Ordering> order, Optional<Extent> frame) {
    /** A frame as it is written. */
    public record Extent(int offset, Frame.Unit unit, Bound start, Bound end) {}

    public record Bound(Frame.Side side, Optional<Expr> offset) {}
}
