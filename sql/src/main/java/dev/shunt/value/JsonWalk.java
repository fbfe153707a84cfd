package dev.shunt.value;

import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import java.util.Map;

/**
 * Visits a {@link Jsonb}'s nodes in the order in which they are written. It does not recurse: earlier builds stored
 * whatever their stack allowed, and a JVM that has just started allows less.
 */
interface JsonWalk {
    /** An array or an object comes before its parts. */
    void node(Object node);

    /** Comes before each element, whose key is null, and before each member's value. */
    default void part(String key, boolean first) {}

    /** Comes after the parts of an array or an object. */
    default void end(Object container) {}

    static void over(Object root, JsonWalk visitor) {
        record Open(Object container, Iterator<?> parts) {}

        var open = new ArrayDeque<Open>();
        Object node = root;
        while (true) {
            visitor.node(node);
            boolean first = true;
            switch (node) {
                case List<?> elements -> open.push(new Open(node, elements.iterator()));
                case Map<?, ?> members ->
                    open.push(new Open(node, members.entrySet().iterator()));
                case null, default -> first = false;
            }
            for (; !open.isEmpty() && !open.peek().parts.hasNext(); first = false) {
                visitor.end(open.pop().container);
            }
            if (open.isEmpty()) {
                return;
            }
            node = open.peek().parts.next();
            if (node instanceof Map.Entry<?, ?> member) {
                visitor.part((String) member.getKey(), first);
                node = member.getValue();
            } else {
                visitor.part(null, first);
            }
        }
    }
}
