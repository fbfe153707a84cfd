package dev.shunt.log.disk;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.Properties;

/**
 * Ratis's file of the term and the vote cast in it.
 *
 * @param votedFor empty if there was no vote
 */
record PersistedVote(long term, String votedFor) {
    /** Empty if the file is missing or damaged. */
    static Optional<PersistedVote> read(Path file) throws IOException {
        if (!Files.exists(file)) {
            return Optional.empty();
        }
        try {
            var properties = new Properties();
            properties.load(new StringReader(Files.readString(file, ISO_8859_1)));
            long term = Long.parseLong(properties.getProperty("term", ""));
            return Optional.ofNullable(properties.getProperty("votedFor")).map(vote -> new PersistedVote(term, vote));
        } catch (IllegalArgumentException _) {
            return Optional.empty();
        }
    }

    void write(Path file) throws IOException {
        Durable.write(file, ("term=" + term + "\nvotedFor=" + votedFor + "\n").getBytes(ISO_8859_1));
    }
}
