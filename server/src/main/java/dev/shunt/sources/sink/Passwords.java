package dev.shunt.sources.sink;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/** A password is read for each connection, so that a new one in the file needs no restart. */
public final class Passwords {
    private Passwords() {}

    public static Optional<String> from(Optional<String> variable, Optional<String> file) {
        return variable.map(name -> Optional.ofNullable(System.getenv(name))
                        .orElseThrow(() -> Halt.stopped("the coordinator's environment has no variable " + name)))
                .or(() -> file.map(Passwords::firstLine));
    }

    private static String firstLine(String file) {
        try (var lines = Files.newBufferedReader(Path.of(file))) {
            return Optional.ofNullable(lines.readLine()).orElse("");
        } catch (IOException e) {
            throw Halt.stopped("the coordinator cannot read the password file: " + e);
        }
    }
}
