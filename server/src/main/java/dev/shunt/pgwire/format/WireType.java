package dev.shunt.pgwire.format;

import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import dev.shunt.value.Type;
import java.util.List;

/** The types that a client may name, each with the one of ours that holds its values. */
public enum WireType {
    BOOL(16, 1, Type.Kind.BOOLEAN),
    INT2(21, 2, Type.Kind.SMALLINT),
    INT4(23, 4, Type.Kind.INT),
    INT8(20, 8, Type.Kind.BIGINT),
    NUMERIC(1700, -1, Type.Kind.NUMERIC),
    FLOAT8(701, 8, Type.Kind.DOUBLE),
    TEXT(25, -1, Type.Kind.TEXT),
    VARCHAR(1043, -1, Type.Kind.VARCHAR),
    DATE(1082, 4, Type.Kind.DATE),
    TIMESTAMP(1114, 8, Type.Kind.TIMESTAMP),
    INTERVAL(1186, 16, Type.Kind.INTERVAL),
    // The rest are only for parameters.
    FLOAT4(700, 4, Type.Kind.DOUBLE),
    BPCHAR(1042, -1, Type.Kind.TEXT),
    NAME(19, -1, Type.Kind.TEXT),
    JSON(114, -1, Type.Kind.TEXT),
    TIMESTAMPTZ(1184, 8, Type.Kind.TIMESTAMP),
    UNSPECIFIED(0, -1, Type.Kind.UNKNOWN),
    UNKNOWN(705, -1, Type.Kind.UNKNOWN);

    private static final List<WireType> ALL = List.of(values());

    /** PostgreSQL counts a value's length header into a type's modifier. */
    private static final int MODIFIER_OFFSET = 4;

    private final int oid;
    private final int size;
    private final Type.Kind kind;

    WireType(int oid, int size, Type.Kind kind) {
        this.oid = oid;
        this.size = size;
        this.kind = kind;
    }

    public static WireType withOid(int oid) {
        return ALL.stream()
                .filter(type -> type.oid == oid)
                .findFirst()
                .orElseThrow(() -> new SqlException(
                        SqlState.FEATURE_NOT_SUPPORTED,
                        "parameters of the type with OID " + oid + " are not supported"));
    }

    public static WireType of(Type type) {
        return type.kind() == Type.Kind.UNKNOWN
                ? TEXT
                : ALL.stream()
                        .filter(wire -> wire.kind == type.kind())
                        .findFirst()
                        .orElseThrow();
    }

    public static int modifierOf(Type type) {
        if (type.precision() == Type.UNCONSTRAINED) {
            return -1;
        }
        return MODIFIER_OFFSET
                + (type.kind() == Type.Kind.NUMERIC
                        ? type.precision() << 16 | (type.scale() & 0x7ff)
                        : type.precision());
    }

    public int oid() {
        return oid;
    }

    /** In bytes, or -1 if it varies. */
    public int size() {
        return size;
    }

    public Type type() {
        return Type.of(kind);
    }
}
