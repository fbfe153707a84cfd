package dev.shunt.session.syntax;

import dev.shunt.algebra.Schema;

/** A table's name as a statement gives it. Any schema but "public" is part of the text, before a dot. */
public record WrittenName(String text, boolean qualified) {
    /** The name under which the catalog has it. */
    public String in(Schema names) {
        return qualified ? text : names.resolve(text);
    }
}
