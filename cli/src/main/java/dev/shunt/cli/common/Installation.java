package dev.shunt.cli.common;

import java.nio.file.Path;

/** Where this copy of Shunt lies. */
public final class Installation {
    private Installation() {}

    /** The launcher script, which starts nodes with the right JVM and options. */
    public static Path launcher() {
        return Path.of(System.getProperty("shunt.home"), "shunt");
    }
}
