package dev.shunt.cli;

import java.nio.file.Path;
import java.util.regex.Pattern;
import picocli.CommandLine.TypeConversionException;

/** Reads every argument that names a file or a folder. */
final class LocalPaths {
    private static final Pattern URL = Pattern.compile("[A-Za-z][A-Za-z0-9+.:_-]*://");

    private LocalPaths() {}

    /** {@link Path#of} would take {@code s3://bucket} for a folder named {@code s3:}. */
    static Path parse(String argument) {
        if (isUrl(argument)) {
            // The rest of a URL may hold a password, so only its scheme is repeated.
            throw new TypeConversionException(
                    "%s:// begins a URL, but this takes a path on this machine, such as that of a mounted volume"
                            .formatted(argument.substring(0, argument.indexOf("://"))));
        }
        return Path.of(argument);
    }

    static boolean isUrl(String argument) {
        return URL.matcher(argument).lookingAt();
    }
}
