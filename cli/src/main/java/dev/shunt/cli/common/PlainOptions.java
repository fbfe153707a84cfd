package dev.shunt.cli.common;

import java.util.function.Supplier;

/** Takes its commoner options without picocli, since reading a first annotation takes the JVM as long as starting does. */
public interface PlainOptions {
    /** Stands for an option's name before the command's one parameter. */
    String PARAMETER = "";

    /**
     * False if it has no such option, or leaves that to picocli.
     *
     * @param option the long name
     * @param value takes the next argument
     */
    boolean take(String option, Supplier<String> value);
}
