package dev.shunt.session;

import dev.shunt.value.Type;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;

/**
 * What a client has sent for a statement's parameters. A text whose type it left open is read as a literal would be: by the version of
 * the graph that the statement runs on. Read once and for all as a DATE, it would lose its time of day in a column that has since become a TIMESTAMP.
 */
public final class Arguments {
    public sealed interface Argument {}

    /** The client has declared the type, or has encoded the value by it. */
    public record Typed(Type type, Object value) implements Argument {}

    /** {@code reader} throws if the text is no value of the type. */
    public record Untyped(Function<Type, Object> reader) implements Argument {}

    private final List<Argument> arguments;
    private final List<Type> types;
    private List<Type> readAs = List.of();
    private List<Object> values = List.of();

    public Arguments(List<Argument> arguments) {
        this.arguments = arguments;
        types = arguments.stream()
                .map(argument -> argument instanceof Typed typed ? typed.type : Type.UNKNOWN)
                .toList();
    }

    public static Arguments none() {
        return new Arguments(List.of());
    }

    /** UNKNOWN where the statement decides. */
    List<Type> types() {
        return types;
    }

    List<Object> valuesFor(List<Type> parameterTypes) {
        if (!parameterTypes.equals(readAs)) {
            var read = new Object[arguments.size()];
            Arrays.setAll(read, i -> switch (arguments.get(i)) {
                case Typed typed -> typed.value;
                case Untyped untyped -> untyped.reader.apply(parameterTypes.get(i));
            });
            values = Arrays.asList(read);
            readAs = parameterTypes;
        }
        return values;
    }
}
