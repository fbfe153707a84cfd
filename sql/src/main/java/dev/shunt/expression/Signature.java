package dev.shunt.expression;

import dev.shunt.value.Type.Kind;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The types that one overload of a function takes and gives. */
record Signature(List<Kind> parameters, Kind result) {
    /**
     * Reads a list such as {@code "text, int -> text; T[] -> T"}. One that has a T stands for one for each of the given
     * kinds, or if none is given, for each kind that an array can hold.
     */
    static List<Signature> parse(String text, List<Kind> eachOf) {
        List<Kind> kinds = eachOf.isEmpty()
                ? Stream.of(Kind.values())
                        .filter(Kind::isArray)
                        .map(Kind::element)
                        .toList()
                : eachOf;
        return Stream.of(text.split("; ", -1))
                .flatMap(one -> (one.contains("T") ? kinds : List.of(Kind.UNKNOWN))
                        .stream().map(variable -> parse(one, variable)))
                .toList();
    }

    /** Whether the arguments' values are of the parameters' classes. */
    boolean holds(List<Expression> arguments) {
        return arguments.size() == parameters.size()
                && IntStream.range(0, parameters.size())
                        .allMatch(i -> arguments.get(i).type().kind().family()
                                == parameters.get(i).family());
    }

    private static Signature parse(String text, Kind variable) {
        List<Kind> kinds = Stream.of(text.replace("->", ",").split(",", -1))
                .map(String::strip)
                .filter(name -> !name.isEmpty())
                .map(name -> switch (name) {
                    case "T" -> variable;
                    case "T[]" -> variable.array().orElseThrow();
                    case "record" -> Kind.RECORD;
                    default -> Kind.named(name).orElseThrow(() -> new IllegalArgumentException("No type " + name));
                })
                .toList();
        return new Signature(kinds.subList(0, kinds.size() - 1), kinds.getLast());
    }
}
