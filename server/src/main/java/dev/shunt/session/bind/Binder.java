package dev.shunt.session.bind;

import dev.shunt.algebra.Schema;
import dev.shunt.expression.Typing;
import dev.shunt.session.syntax.Span;
import dev.shunt.sql.BoundStatement;
import dev.shunt.sql.LocatedException;
import dev.shunt.sql.StatementBinder;
import dev.shunt.value.Type;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/** Binds by the cheaper of two means, and locates errors in the whole of what the client sent. */
public final class Binder {
    private Binder() {}

    /** @param beforeParsing is run if it takes the general parser, whose syntax tree needs far more memory */
    public static BoundStatement bind(
            Span sql, Schema schema, Typing typing, List<Type> parameterTypes, Runnable beforeParsing) {
        return LiteralWriteBinder.bind(sql, schema, typing, parameterTypes).orElseGet(() -> {
            beforeParsing.run();
            return located(sql, () -> StatementBinder.bind(sql.text(), schema, typing, parameterTypes));
        });
    }

    /** Present if the cheaper means binds it, so that it need never meet the general parser. */
    public static Optional<BoundStatement> bindLiteralWrite(Span sql, Schema schema, Typing typing) {
        return LiteralWriteBinder.bind(sql, schema, typing, List.of());
    }

    /** For a statement that {@linkplain BoundStatement#needsValues needs its values}. */
    public static BoundStatement bindValues(
            Span sql, Schema schema, Typing typing, List<Type> parameterTypes, List<Object> values) {
        return located(sql, () -> StatementBinder.bind(sql.text(), schema, typing, parameterTypes, values));
    }

    private static BoundStatement located(Span sql, Supplier<BoundStatement> binding) {
        try {
            return binding.get();
        } catch (LocatedException e) {
            throw sql.relocate(e);
        }
    }
}
