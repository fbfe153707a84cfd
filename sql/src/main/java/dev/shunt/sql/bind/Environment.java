package dev.shunt.sql.bind;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/** What a query can name besides its own FROM clause. */
public record Environment(Binding binding, Optional<SelectScope> enclosing, Map<String, BoundQuery> commonTables) {
    public static Environment of(Binding binding) {
        return new Environment(binding, Optional.empty(), Map.of());
    }

    Environment within(SelectScope block) {
        return new Environment(binding, Optional.of(block), commonTables);
    }

    Environment with(String name, BoundQuery commonTable) {
        var extended = new HashMap<>(commonTables);
        extended.put(name, commonTable);
        return new Environment(binding, enclosing, extended);
    }
}
