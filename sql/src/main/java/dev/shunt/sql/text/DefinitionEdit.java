package dev.shunt.sql.text;

import java.util.Optional;

/** A table or view that is created (nothing before), rewritten, or dropped (nothing after). */
public record DefinitionEdit(String name, Optional<DefinitionText> before, Optional<DefinitionText> after) {
    public DefinitionEdit reversed() {
        return new DefinitionEdit(name, /* before= */ after, /* after= */ before);
    }

    public Optional<String> sqlBefore() {
        return before.map(DefinitionText::sql);
    }

    public Optional<String> sqlAfter() {
        return after.map(DefinitionText::sql);
    }
}
