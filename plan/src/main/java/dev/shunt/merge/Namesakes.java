package dev.shunt.merge;

import dev.shunt.sql.parse.DefinitionParser;
import dev.shunt.sql.scan.TokenKind;
import dev.shunt.sql.scan.TokenScanner;
import dev.shunt.sql.syntax.Definition;
import dev.shunt.sql.text.DefinitionEdit;
import dev.shunt.sql.text.GraphText;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;

/** Tells an edit of somebody's new view from another view that has got the same name, as on two branches. */
final class Namesakes {
    private Namesakes() {}

    /**
     * It is another if the folder has nothing else of that migration, and under half of each query's words are in the other.
     *
     * @param edit of the live graph
     */
    static boolean replacesOneCreatedIn(PastMigration migration, DefinitionEdit edit, GraphText folder) {
        boolean created = migration
                .editOf(edit.name())
                .filter(earlier -> earlier.before().isEmpty())
                .isPresent();
        boolean isInFolder = migration.edits().stream()
                .anyMatch(other -> other.after().isPresent()
                        && !GrantMerge.isOfAGrant(other)
                        && other.sqlAfter().equals(folder.sqlOf(other.name())));
        if (!created || isInFolder) {
            return false;
        }
        Set<String> theirs = wordsOfQuery(edit.sqlBefore());
        Set<String> own = wordsOfQuery(edit.sqlAfter());
        return 2 * theirs.stream().filter(own::contains).count() < Math.min(theirs.size(), own.size());
    }

    /** Its keywords and names, or none if it is no view. Constants do not count, as an edit of a seed may replace them all. */
    private static Set<String> wordsOfQuery(Optional<String> definition) {
        String sql = definition
                .filter(text -> DefinitionParser.parse(text).stream().anyMatch(Definition.View.class::isInstance))
                .orElse("");
        var words = new HashSet<String>();
        var token = new TokenScanner(sql, 0, sql.length());
        boolean inQuery = false;
        for (token.advance(); token.kind() != TokenKind.END; token.advance()) {
            if (inQuery && (token.kind() == TokenKind.WORD || token.kind() == TokenKind.QUOTED_NAME)) {
                words.add(token.value());
            }
            inQuery |= token.kind() == TokenKind.WORD && token.value().equals("as");
        }
        return words;
    }
}
