package dev.shunt.system.dialect;

import dev.shunt.sql.syntax.SourceError;
import dev.shunt.value.SqlException;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

/** Tells the queries that need the system tables from all others, and rewrites them. */
public final class CatalogDialect {
    private static final Pattern NAME = Pattern.compile(
            "pg_\\w+|information_schema|shunt|current_(database|catalog|schema)", Pattern.CASE_INSENSITIVE);

    private CatalogDialect() {}

    /** Empty if the query names nothing of the system's. If there is nothing to rewrite, it comes back as it is. */
    public static Optional<String> rewrite(String query) {
        if (!NAME.matcher(query).find()) {
            return Optional.empty();
        }
        try {
            List<Piece> pieces = Piece.parse(query);
            if (Selects.flattened(pieces)
                    .flatMap(piece -> piece.name().stream())
                    .noneMatch(NAME.asMatchPredicate())) {
                return Optional.empty();
            }
            String rewritten = Piece.join(OperandRewriter.rewrite(pieces));
            return Optional.of(rewritten.equals(Piece.join(pieces)) ? query : rewritten);
        } catch (SourceError error) {
            throw new SqlException(error.state(), error.getMessage());
        }
    }
}
