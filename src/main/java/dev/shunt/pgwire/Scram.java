package dev.shunt.pgwire;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.text.Normalizer;
import java.util.Base64;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.crypto.Mac;
import javax.crypto.SecretKeyFactory;
import javax.crypto.spec.PBEKeySpec;
import javax.crypto.spec.SecretKeySpec;

/** The server's side of SCRAM-SHA-256 (RFC 5802 and 7677), without channel binding. It keeps no password. */
final class Scram {
    static final String MECHANISM = "SCRAM-SHA-256";

    private static final int ITERATIONS = 4096;
    private static final int KEY_BYTES = 32;
    private static final int RANDOM_BYTES = 18;
    private static final Pattern CLIENT_FIRST = Pattern.compile("([ny],,)(n=[^,]*,r=([^,]+).*)");
    private static final Pattern CLIENT_FINAL = Pattern.compile("(.*),p=([A-Za-z0-9+/]{43}=)");

    private final SecureRandom random = new SecureRandom();
    private final byte[] salt = randomBytes();
    private final byte[] storedKey;
    private final byte[] serverKey;

    Scram(String password) {
        char[] prepared = Normalizer.normalize(password, Normalizer.Form.NFKC).toCharArray();
        byte[] salted = crypto(() -> SecretKeyFactory.getInstance("PBKDF2WithHmacSHA256")
                .generateSecret(new PBEKeySpec(prepared, salt, ITERATIONS, KEY_BYTES * Byte.SIZE))
                .getEncoded());
        storedKey = sha256(hmac(salted, "Client Key"));
        serverKey = hmac(salted, "Server Key");
    }

    /**
     * Gives the server's last message if the client proves that it knows the password.
     *
     * @param challenge sends the server's first message and gives the client's answer
     */
    Optional<String> verify(String clientFirst, UnaryOperator<String> challenge) {
        Matcher first = CLIENT_FIRST.matcher(clientFirst);
        if (!first.matches()) {
            return Optional.empty();
        }
        String nonce = first.group(3) + base64(randomBytes());
        String serverFirst = "r=" + nonce + ",s=" + base64(salt) + ",i=" + ITERATIONS;
        Matcher last = CLIENT_FINAL.matcher(challenge.apply(serverFirst));
        if (!last.matches()
                || !last.group(1).equals("c=" + base64(first.group(1).getBytes(UTF_8)) + ",r=" + nonce)) {
            return Optional.empty();
        }
        String transcript = first.group(2) + "," + serverFirst + "," + last.group(1);
        byte[] clientKey = Base64.getDecoder().decode(last.group(2));
        byte[] signature = hmac(storedKey, transcript);
        for (int i = 0; i < KEY_BYTES; i++) {
            clientKey[i] ^= signature[i];
        }
        return MessageDigest.isEqual(sha256(clientKey), storedKey)
                ? Optional.of("v=" + base64(hmac(serverKey, transcript)))
                : Optional.empty();
    }

    private byte[] randomBytes() {
        var bytes = new byte[RANDOM_BYTES];
        random.nextBytes(bytes);
        return bytes;
    }

    private static String base64(byte[] bytes) {
        return Base64.getEncoder().encodeToString(bytes);
    }

    private static byte[] sha256(byte[] bytes) {
        return crypto(() -> MessageDigest.getInstance("SHA-256").digest(bytes));
    }

    private static byte[] hmac(byte[] key, String text) {
        return crypto(() -> {
            Mac mac = Mac.getInstance("HmacSHA256");
            mac.init(new SecretKeySpec(key, mac.getAlgorithm()));
            return mac.doFinal(text.getBytes(UTF_8));
        });
    }

    private static byte[] crypto(Computation computation) {
        try {
            return computation.run();
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("Every Java runtime must have this algorithm", e);
        }
    }

    private interface Computation {
        byte[] run() throws GeneralSecurityException;
    }
}
