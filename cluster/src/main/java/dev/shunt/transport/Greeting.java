package dev.shunt.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

/**
 * What a node tells each peer of the cluster that it belongs to.
 *
 * @param graph a hash of the id of the graph in its log, if its founding has no name. The first migration drew it at random, so
 *     two nodes that differ in it have different histories. A node without one may be of any cluster
 */
record Greeting(Founding founding, long graph) {
    private static final long NO_GRAPH = 0;
    private static final long FNV_OFFSET = 0xcbf29ce484222325L;
    private static final long FNV_PRIME = 0x100000001b3L;

    /** What an earlier release says, by saying nothing. */
    static final Greeting UNNAMED = new Greeting(Founding.UNNAMED, NO_GRAPH);

    static final Greeting UNKNOWN = new Greeting(Founding.UNKNOWN, NO_GRAPH);

    static Greeting of(FoundingSource source) {
        Founding own = source.own();
        return new Greeting(
                own, own.lacksName() ? source.graph().map(Greeting::hash).orElse(NO_GRAPH) : NO_GRAPH);
    }

    private static long hash(String graphId) {
        long hash = FNV_OFFSET;
        for (int i = 0; i < graphId.length(); i++) {
            hash = (hash ^ graphId.charAt(i)) * FNV_PRIME;
        }
        return hash == NO_GRAPH ? 1 : hash;
    }

    static Greeting read(Message message) {
        return new Greeting(Founding.parse(new String(message.body(), UTF_8)), message.call());
    }

    boolean admits(Greeting other) {
        return founding.admits(other.founding)
                && (graph == NO_GRAPH || other.graph == NO_GRAPH || graph == other.graph);
    }

    /** Earlier releases take the whole body for the founding. They ignore a greeting's call number, and send 0. */
    Message toMessage() {
        return new Message(Message.Kind.HELLO, 0, graph, founding.text().getBytes(UTF_8));
    }
}
