package dev.shunt.pgwire;

import dev.shunt.pgwire.format.Formats;
import dev.shunt.pgwire.format.WireType;
import dev.shunt.pgwire.format.WireValues;
import dev.shunt.pgwire.message.FrontendMessage;
import dev.shunt.session.Arguments;
import dev.shunt.session.Prepared;
import dev.shunt.session.Session;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import dev.shunt.value.Type;
import dev.shunt.value.Zone;
import java.util.List;
import java.util.stream.IntStream;

/** The types in which one prepared statement's parameters travel. */
final class StatementParameters {
    private final Session session;
    private final Prepared statement;
    private final List<WireType> declared;

    /** Null until the client is told of them, or sends a value in binary. It encodes by them from then on, so they never change. */
    private List<Type> agreed;

    StatementParameters(Session session, Prepared statement, List<WireType> declared) {
        this.session = session;
        this.statement = statement;
        this.declared = declared;
    }

    int count() {
        return statement.parameterTypes().size();
    }

    List<WireType> describe() {
        return IntStream.range(0, count()).mapToObj(this::typeOf).toList();
    }

    /** Reads the values of a Bind. */
    Arguments read(FrontendMessage message, Formats formats) {
        int count = message.readCount();
        if (count != count()) {
            throw new SqlException(
                    SqlState.PROTOCOL_VIOLATION,
                    "bind message supplies %d parameters, but the prepared statement requires %d"
                            .formatted(count, count()));
        }
        formats.requireFor(count);
        var arguments = new Arguments(IntStream.range(0, count)
                .mapToObj(i -> argument(i, message.readValue(), formats.isBinary(i)))
                .toList());
        session.check(statement, arguments);
        return arguments;
    }

    private Arguments.Argument argument(int index, byte[] bytes, boolean binary) {
        Zone zone = session.settings().timeZone();
        if (isDeclared(index) || (binary && (bytes != null || agreed != null))) {
            WireType type = typeOf(index);
            return new Arguments.Typed(type.type(), value(bytes, binary, type, zone));
        }
        return new Arguments.Untyped(type -> value(bytes, binary, WireType.of(type), zone));
    }

    private static Object value(byte[] bytes, boolean binary, WireType type, Zone zone) {
        if (bytes == null) {
            return null;
        }
        return binary ? WireValues.fromBinary(bytes, type) : WireValues.fromText(bytes, type, zone);
    }

    private boolean isDeclared(int index) {
        return index < declared.size() && !declared.get(index).type().equals(Type.UNKNOWN);
    }

    private WireType typeOf(int index) {
        if (isDeclared(index)) {
            return declared.get(index);
        }
        if (agreed == null) {
            agreed = session.parameterTypesOf(statement);
        }
        return WireType.of(agreed.get(index));
    }
}
