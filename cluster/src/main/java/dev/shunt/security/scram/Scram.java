package dev.shunt.security.scram;

import static dev.shunt.security.scram.Hashes.fromBase64;
import static dev.shunt.security.scram.Hashes.hmac;
import static dev.shunt.security.scram.Hashes.toBase64;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The server's side of one exchange. Over TLS the client's proof can cover the certificate that it saw, so that it is
 * of no use to someone in between, even if the client did not check that certificate.
 */
public final class Scram {
    private static final String PLAIN = "SCRAM-SHA-256";
    private static final String BOUND = "SCRAM-SHA-256-PLUS";
    private static final int NONCE_BYTES = 18;
    private static final Pattern CLIENT_FIRST = Pattern.compile("([^,]*,,)(n=[^,]*,r=([^,]+).*)");
    private static final Pattern CLIENT_FINAL = Pattern.compile("(.*),p=([A-Za-z0-9+/]{43}=)");

    private final ScramVerifier verifier;
    private final Optional<byte[]> certificateHash;

    /** {@code certificateHash} is RFC 5929's tls-server-end-point, if the connection is encrypted. */
    public Scram(ScramVerifier verifier, Optional<byte[]> certificateHash) {
        this.verifier = verifier;
        this.certificateHash = certificateHash;
    }

    public List<String> mechanisms() {
        return certificateHash.isPresent() ? List.of(BOUND, PLAIN) : List.of(PLAIN);
    }

    /**
     * Gives the server's last message if the client proves that it knows the password.
     *
     * @param challenge sends the server's first message and gives the client's answer
     */
    public Optional<String> verify(String mechanism, String clientFirst, UnaryOperator<String> challenge) {
        Matcher first = CLIENT_FIRST.matcher(clientFirst);
        Optional<byte[]> binding = first.matches() ? binding(mechanism, first.group(1)) : Optional.empty();
        if (binding.isEmpty()) {
            return Optional.empty();
        }
        String nonce = first.group(3) + toBase64(Hashes.random(NONCE_BYTES));
        String serverFirst = "r=" + nonce + ",s=" + verifier.salt() + ",i=" + verifier.iterations();
        Matcher last = CLIENT_FINAL.matcher(challenge.apply(serverFirst));
        if (!last.matches() || !last.group(1).equals("c=" + toBase64(binding.get()) + ",r=" + nonce)) {
            return Optional.empty();
        }
        String transcript = first.group(2) + "," + serverFirst + "," + last.group(1);
        byte[] storedKey = fromBase64(verifier.storedKey());
        byte[] clientKey = fromBase64(last.group(2));
        byte[] signature = hmac(storedKey, transcript);
        for (int i = 0; i < Hashes.KEY_BYTES; i++) {
            clientKey[i] ^= signature[i];
        }
        return MessageDigest.isEqual(Hashes.sha256(clientKey), storedKey)
                ? Optional.of("v=" + toBase64(hmac(fromBase64(verifier.serverKey()), transcript)))
                : Optional.empty();
    }

    /** What the client must quote. "y" says that it was offered no binding, so over TLS the offer was tampered with. */
    private Optional<byte[]> binding(String mechanism, String header) {
        byte[] prefix = header.getBytes(UTF_8);
        if (mechanism.equals(BOUND) && header.equals("p=tls-server-end-point,,")) {
            return certificateHash.map(hash -> ByteBuffer.allocate(prefix.length + hash.length)
                    .put(prefix)
                    .put(hash)
                    .array());
        }
        boolean unbound = header.equals("n,,") || (header.equals("y,,") && certificateHash.isEmpty());
        return mechanism.equals(PLAIN) && unbound ? Optional.of(prefix) : Optional.empty();
    }
}
