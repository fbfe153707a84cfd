package dev.shunt.pgwire.format;

import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import dev.shunt.value.Type;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** A type as a client names it, with the one of ours that holds its values. */
public record WireType(int oid, Type type) {
    /** Types that only parameters may have: none at all, and {@code name}. */
    private static final Map<Integer, Type> OTHERS = Map.of(0, Type.UNKNOWN, 19, Type.TEXT);

    /** PostgreSQL counts a value's length header into a type's modifier. */
    private static final int MODIFIER_OFFSET = 4;

    /** An interval's modifier also says which fields it has. */
    private static final int ALL_INTERVAL_FIELDS = 0x7FFF << 16;

    public static WireType withOid(int oid) {
        return Stream.of(Type.Kind.values())
                .filter(kind -> kind.descriptor().oid() == oid && kind != Type.Kind.RECORD)
                .map(Type::of)
                .findFirst()
                .or(() -> Optional.ofNullable(OTHERS.get(oid)))
                .map(type -> new WireType(oid, type))
                .orElseThrow(() -> new SqlException(
                        SqlState.FEATURE_NOT_SUPPORTED,
                        "parameters of the type with OID " + oid + " are not supported"));
    }

    public static WireType of(Type type) {
        Type sent = type.kind() == Type.Kind.UNKNOWN ? Type.TEXT : type.unconstrained();
        return new WireType(sent.kind().descriptor().oid(), sent);
    }

    public static int modifierOf(Type type) {
        if (type.precision() == Type.UNCONSTRAINED) {
            return -1;
        }
        return switch (type.kind().descriptor().modifier()) {
            case NONE -> -1;
            case DIGITS -> MODIFIER_OFFSET + (type.precision() << 16 | (type.scale() & 0x7ff));
            case LENGTH -> MODIFIER_OFFSET + type.precision();
            case DECIMALS -> type.precision() | (type.kind().element() == Type.Kind.INTERVAL ? ALL_INTERVAL_FIELDS : 0);
        };
    }

    /** In bytes, or -1 if it varies. */
    public int size() {
        return type.kind().descriptor().bytes();
    }
}
