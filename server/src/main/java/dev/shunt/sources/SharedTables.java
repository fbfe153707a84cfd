package dev.shunt.sources;

import dev.shunt.admin.SourceSpec;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** A source replaces all of a table's rows when it copies again, so no other source may write there. */
final class SharedTables {
    private SharedTables() {}

    /** Why the source cannot run beside the others, if it cannot. Sources may have the same table of rejects. */
    static Optional<String> of(String name, Map<String, SourceSpec> sources) {
        SourceSpec own = sources.get(name);
        return sources.entrySet().stream()
                .filter(other -> own != null && !other.getKey().equals(name))
                .flatMap(other -> Stream.concat(
                                other.getValue().tables().keySet().stream(), other.getValue().rejects().stream())
                        .filter(own.tables()::containsKey)
                        .map(table -> ("sources %s and %s both write table %s, and a new copy by one would delete the"
                                        + " other's rows; give each a table, and unite them in a view")
                                .formatted(name, other.getKey(), table)))
                .findFirst();
    }
}
