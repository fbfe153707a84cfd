package dev.shunt.transport;

import java.util.Collections;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.UUID;

/**
 * Which founding a node belongs to. A cluster that is founded again has the same name and addresses, so only this tells
 * its nodes from those of the earlier one.
 *
 * <p>Each first voter draws a random token, and a founding is named by the tokens of all of them. Names that share a token are
 * of one founding, as a founder that is emptied meanwhile draws a second.
 */
public sealed interface Founding {
    Founding UNKNOWN = new Unknown();

    Founding VISITOR = new Visitor();

    /** Whether two nodes may exchange messages. */
    boolean admits(Founding other);

    String text();

    static Founding parse(String text) {

        List<String> words = List.of(text.split(" ", -1));
        return switch (words.getFirst()) {
            case "unknown" -> UNKNOWN;
            case "visitor" -> VISITOR;
            case "proposed" -> new Proposed(words.getLast());
            case "known" -> new Known(new TreeSet<>(words.subList(1, words.size())));
            default -> throw new TransportException("Not a founding: " + words.getFirst());
        };
    }

    /** An empty folder's. Such nodes have nothing to mix up, and talk so that they can report that none has a log. */
    record Unknown() implements Founding {
        @Override
        public boolean admits(Founding other) {
            return other instanceof Unknown || other instanceof Visitor;
        }

        @Override
        public String text() {
            return "unknown";
        }
    }

    /** That of a transport which only dials, to ask who its peers are. All nodes answer it, and it tells them nothing. */
    record Visitor() implements Founding {
        @Override
        public boolean admits(Founding other) {
            return true;
        }

        @Override
        public String text() {
            return "visitor";
        }
    }

    /** A first voter's, until it has heard all the others. */
    record Proposed(String token) implements Founding {
        @Override
        public boolean admits(Founding other) {
            return other instanceof Visitor;
        }

        @Override
        public String text() {
            return "proposed " + token;
        }
    }

    /** It never changes again. */
    record Known(SortedSet<String> tokens) implements Founding {
        /** For a node that needs nobody's agreement. */
        public static Known draw() {
            return new Known(new TreeSet<>(List.of(UUID.randomUUID().toString())));
        }

        @Override
        public boolean admits(Founding other) {

            return other instanceof Visitor
                    || (other instanceof Known known && !Collections.disjoint(tokens, known.tokens));
        }

        @Override
        public String text() {
            return "known " + String.join(" ", tokens);
        }
    }
}
