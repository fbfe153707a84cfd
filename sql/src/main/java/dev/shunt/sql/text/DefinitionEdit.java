package dev.shunt.sql.text;

import dev.shunt.algebra.SourceFile;
import dev.shunt.sql.WrittenDefinition;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** A table or view that is created (nothing before), rewritten, or dropped (nothing after). */
public record DefinitionEdit(String name, Optional<DefinitionText> before, Optional<DefinitionText> after) {
    public DefinitionEdit reversed() {
        return new DefinitionEdit(name, /* before= */ after, /* after= */ before);
    }

    /** What the new text of a view or an index mentions, also where that does not matter to its rows, as in an unused WITH. */
    public Stream<String> namesReadAfter() {
        return after.stream()
                .flatMap(text -> WrittenDefinition.allIn(List.of(new SourceFile(text.path(), text.sql()))).stream())
                .filter(written -> !written.isGrant())
                .flatMap(written -> written.inputs().stream());
    }

    /** Its new text as a file by itself. */
    public Optional<SourceFile> fileAfter() {
        return sqlAfter().map(sql -> new SourceFile(name, sql + "\n;"));
    }

    public Optional<String> sqlBefore() {
        return before.map(DefinitionText::sql);
    }

    public Optional<String> sqlAfter() {
        return after.map(DefinitionText::sql);
    }
}
