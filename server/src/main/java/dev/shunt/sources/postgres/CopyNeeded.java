package dev.shunt.sources.postgres;

import dev.shunt.sources.sink.Target;

/** The stream has brought a change that does not say enough to keep its table right. */
final class CopyNeeded extends RuntimeException {
    private final int table;

    CopyNeeded(Target table, String why) {
        super("%s is copied again, as %s".formatted(table.name(), why), null, false, false);
        this.table = table.id();
    }

    /** Its {@link Target#id}. */
    int table() {
        return table;
    }
}
