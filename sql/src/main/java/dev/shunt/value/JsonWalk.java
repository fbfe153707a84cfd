package dev.shunt.value;

import java.math.BigDecimal;
import java.util.ArrayDeque;
import java.util.Collection;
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

    /** The usual classes come first, as a failed test against an interface is slow. */
    static boolean isScalar(Object node) {
        return node instanceof BigDecimal || node instanceof String || !(node instanceof List || node instanceof Map);
    }

    static void over(Object root, JsonWalk visitor) {
        record Open(Object container, boolean isObject, Iterator<?> parts) {}

        var open = new ArrayDeque<Open>();
        Object node = root;
        while (true) {
            visitor.node(node);
            boolean first = true;
            if (isScalar(node)) {
                first = false;
            } else {
                Collection<?> parts = node instanceof Map<?, ?> members ? members.entrySet() : (List<?>) node;
                open.push(new Open(node, node instanceof Map, parts.iterator()));
            }
            for (; !open.isEmpty() && !open.peek().parts.hasNext(); first = false) {
                visitor.end(open.pop().container);
            }
            if (open.isEmpty()) {
                return;
            }
            node = open.peek().parts.next();
            if (open.peek().isObject) {
                var member = (Map.Entry<?, ?>) node;
                visitor.part((String) member.getKey(), first);
                node = member.getValue();
            } else {
                visitor.part(null, first);
            }
        }
    }
}
