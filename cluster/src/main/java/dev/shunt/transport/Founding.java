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

    /** That of every cluster that an earlier release founded, as those drew no tokens. */
    Founding UNNAMED = new Known(Collections.emptySortedSet());

    /** Whether two nodes may exchange messages. */
    boolean admits(Founding other);

    /** Whether its cluster was founded by an earlier release, and is yet to be named. */
    default boolean lacksName() {
        return equals(UNNAMED) || this instanceof Provisional;
    }

    /** Empty for {@link #UNNAMED}, which is what an earlier release sends. */
    String text();

    static Founding parse(String text) {
        if (text.isEmpty()) {
            return UNNAMED;
        }
        List<String> words = List.of(text.split(" ", -1));
        return switch (words.getFirst()) {
            case "unknown" -> UNKNOWN;
            case "proposed" -> new Proposed(words.getLast());
            case "provisional" -> new Provisional(words.getLast());
            case "known" -> new Known(new TreeSet<>(words.subList(1, words.size())));
            default -> throw new TransportException("Not a founding: " + words.getFirst());
        };
    }

    /** An empty folder's. Such nodes have nothing to mix up, and talk so that they can report that none has a log. */
    record Unknown() implements Founding {
        @Override
        public boolean admits(Founding other) {
            return other instanceof Unknown;
        }

        @Override
        public String text() {
            return "unknown";
        }
    }

    /** A first voter's, until it has heard all the others. */
    record Proposed(String token) implements Founding {
        @Override
        public boolean admits(Founding other) {
            return false;
        }

        @Override
        public String text() {
            return "proposed " + token;
        }
    }

    /** That of a node of an {@link #UNNAMED} cluster which has drawn its token for a name, until it has heard all others'. */
    record Provisional(String token) implements Founding {
        private static final String PREFIX = "late-";

        public static Provisional draw() {
            return new Provisional(PREFIX + UUID.randomUUID());
        }

        @Override
        public boolean admits(Founding other) {
            return other.lacksName() || (other instanceof Known known && known.tokens.contains(token));
        }

        @Override
        public String text() {
            return "provisional " + token;
        }
    }

    /** Unless it is {@link #UNNAMED}, it never changes again. */
    record Known(SortedSet<String> tokens) implements Founding {
        /** Whether the cluster was founded by an earlier release, and named since. */
        public boolean isLate() {
            return !tokens.isEmpty() && tokens.first().startsWith(Provisional.PREFIX);
        }

        @Override
        public boolean admits(Founding other) {
            if (other instanceof Provisional) {
                return other.admits(this);
            }
            return other instanceof Known known && (equals(known) || !Collections.disjoint(tokens, known.tokens));
        }

        @Override
        public String text() {
            return tokens.isEmpty() ? "" : "known " + String.join(" ", tokens);
        }
    }
}
