package dev.shunt.value;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Puts a {@link Jsonb}'s nodes together from the order of a {@link JsonWalk}, and like it does not recurse. */
final class JsonBuilder {

    /** Null outside any array or object. */
    private Open open;

    private Object root;

    /** Either {@code elements} or {@code members} is null. */
    private static final class Open {
        Open outer;
        List<Object> elements;
        Map<String, Object> members;
    }

    boolean isInObject() {
        return open != null && open.members != null;
    }

    /** The key counts only within an object. */
    void add(String key, Object node) {
        if (open == null) {
            root = node;
            return;
        }
        if (isInObject()) {
            open.members.put(key, node);
        } else {
            open.elements.add(node);
        }
    }

    void begin(String key, boolean object) {
        var inner = new Open();
        inner.outer = open;
        if (object) {
            inner.members = Jsonb.newObject();
        } else {
            inner.elements = new ArrayList<>();
        }
        add(key, object ? inner.members : inner.elements);
        open = inner;
    }

    void end() {
        open = open.outer;
    }

    boolean isDone() {
        return open == null;
    }

    Object root() {
        return root;
    }
}
