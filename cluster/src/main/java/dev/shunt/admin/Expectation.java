package dev.shunt.admin;

import dev.shunt.change.TableChange;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.List;

/**
 * The plan that a user has seen, and what it was made from. The cluster starts that one or none.
 *
 * @param fingerprint of the live definitions, as another cluster may have a version of the same number
 */
public record Expectation(long version, String fingerprint, long lastMigration, List<TableChange> tables) {
    public static String fingerprintOf(List<?> definitions) {
        try {
            return HexFormat.of()
                    .formatHex(MessageDigest.getInstance("SHA-256")
                            .digest(Json.write(definitions).getBytes(StandardCharsets.UTF_8)));
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("every JDK has SHA-256", e);
        }
    }
}
