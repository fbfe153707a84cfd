package dev.shunt.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Optional;

/**
 * What a node tells each peer of the cluster that it belongs to.
 *
 * @param graph the id of the graph in its log, if its founding has no name. The first migration drew it at random, so two
 *     nodes that differ in it have different histories. A node without one may be of any cluster
 */
record Greeting(Founding founding, Optional<String> graph) {
    /** What an earlier release says, by saying nothing. */
    static final Greeting UNNAMED = new Greeting(Founding.UNNAMED, Optional.empty());

    static final Greeting UNKNOWN = new Greeting(Founding.UNKNOWN, Optional.empty());

    static Greeting of(FoundingSource source) {
        Founding own = source.own();
        return new Greeting(own, own.lacksName() ? source.graph() : Optional.empty());
    }

    static Greeting read(byte[] body) {
        String[] lines = new String(body, UTF_8).split("\n", 2);
        return new Greeting(Founding.parse(lines[0]), lines.length == 2 ? Optional.of(lines[1]) : Optional.empty());
    }

    boolean admits(Greeting other) {
        return founding.admits(other.founding)
                && (graph.isEmpty() || other.graph.isEmpty() || graph.equals(other.graph));
    }

    Message toMessage() {
        String text = founding.text() + graph.map(id -> "\n" + id).orElse("");
        return Message.control(Message.Kind.HELLO, text.getBytes(UTF_8));
    }
}
