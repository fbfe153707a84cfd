package dev.shunt.session.bind;

import dev.shunt.dataflow.Catalog;
import dev.shunt.session.syntax.Span;
import dev.shunt.sql.BoundStatement;
import dev.shunt.sql.LocatedException;
import dev.shunt.sql.StatementBinder;
import dev.shunt.value.Type;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.Supplier;

/** Binds by the cheapest means: the parser for literal writes, what was bound before, or the general binder. */
public final class Binder {
    private static final int MAX_CACHED_STATEMENTS = 1024;
    private static final int MAX_CACHED_CHARACTERS = 4096;

    private record Key(String sql, List<Type> parameterTypes) {}

    private final LinkedHashMap<Key, BoundStatement> byRecentUse = new LinkedHashMap<>(16, 0.75f, true);

    /** The catalog that all cached statements were bound against, so that old versions are not kept alive. */
    private Catalog cachedCatalog = Catalog.EMPTY;

    /** Safe from any thread. */
    public BoundStatement bind(Span sql, Catalog catalog, List<Type> parameterTypes) {
        return LiteralWriteBinder.bind(sql, catalog, parameterTypes).orElseGet(() -> {
            var key = new Key(sql.text(), parameterTypes);
            BoundStatement bound = cached(key, catalog);
            if (bound == null) {
                bound = located(sql, () -> StatementBinder.bind(key.sql(), catalog, parameterTypes));
                remember(key, catalog, bound);
            }
            return bound;
        });
    }

    /** For a statement that {@linkplain BoundStatement#needsValues needs its values}. */
    public BoundStatement bindValues(Span sql, Catalog catalog, List<Type> parameterTypes, List<Object> values) {
        return located(sql, () -> StatementBinder.bind(sql.text(), catalog, parameterTypes, values));
    }

    private static BoundStatement located(Span sql, Supplier<BoundStatement> binding) {
        try {
            return binding.get();
        } catch (LocatedException e) {
            throw sql.relocate(e);
        }
    }

    private synchronized BoundStatement cached(Key key, Catalog catalog) {
        return catalog.equals(cachedCatalog) ? byRecentUse.get(key) : null;
    }

    private synchronized void remember(Key key, Catalog catalog, BoundStatement bound) {
        if (key.sql().length() > MAX_CACHED_CHARACTERS) {
            return;
        }
        if (!catalog.equals(cachedCatalog)) {
            byRecentUse.clear();
        }
        cachedCatalog = catalog;
        byRecentUse.put(key, bound);
        if (byRecentUse.size() > MAX_CACHED_STATEMENTS) {
            byRecentUse.pollFirstEntry();
        }
    }
}
