package dev.shunt.security.scram;

import static dev.shunt.security.scram.Hashes.fromBase64;
import static dev.shunt.security.scram.Hashes.hmac;
import static dev.shunt.security.scram.Hashes.sha256;
import static dev.shunt.security.scram.Hashes.toBase64;

import com.ongres.saslprep.SASLprep;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** What is kept in place of a password. It can check one, but cannot be used to log in. The texts are Base64. */
public record ScramVerifier(int iterations, String salt, String storedKey, String serverKey) {
    /** PostgreSQL's number. Every command pays for each iteration as it starts. */
    private static final int ITERATIONS = 4096;

    private static final int MAX_ITERATIONS = 100_000;

    /** Normalising takes quadratic time, and a stranger chooses the password. */
    private static final int MAX_PASSWORD_CHARACTERS = 1024;

    private static final int SALT_BYTES = 16;
    private static final Pattern SALT = Pattern.compile("([A-Za-z0-9+/]{4}){2,16}([A-Za-z0-9+/]{2}[A-Za-z0-9+/=]=)?");
    private static final Pattern KEY = Pattern.compile("[A-Za-z0-9+/]{43}=");
    private static final Pattern TEXT = Pattern.compile("SCRAM-SHA-256\\$(\\d{1,9}):([^$]*)\\$([^:]*):(.*)");

    public ScramVerifier {
        if (iterations < ITERATIONS
                || iterations > MAX_ITERATIONS
                || !SALT.matcher(salt).matches()
                || !KEY.matcher(storedKey).matches()
                || !KEY.matcher(serverKey).matches()) {
            throw new SqlException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "not a SCRAM-SHA-256 verifier of %d to %d iterations".formatted(ITERATIONS, MAX_ITERATIONS));
        }
    }

    /** Takes a password, or a verifier in PostgreSQL's text form, which is what psql's {@code \password} sends. */
    public static ScramVerifier of(String passwordOrVerifier) {
        Matcher text = TEXT.matcher(passwordOrVerifier);
        if (text.matches()) {
            return new ScramVerifier(Integer.parseInt(text.group(1)), text.group(2), text.group(3), text.group(4));
        } else if (passwordOrVerifier.isEmpty()) {
            throw new SqlException(SqlState.INVALID_PARAMETER_VALUE, "a password cannot be empty");
        } else if (passwordOrVerifier.length() > MAX_PASSWORD_CHARACTERS) {
            throw new SqlException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "a password has at most " + MAX_PASSWORD_CHARACTERS + " characters");
        }
        return derive(passwordOrVerifier, Hashes.random(SALT_BYTES), ITERATIONS);
    }

    /** One that no password matches. Like a real one, it has the same salt each time and on each node. */
    public static ScramVerifier decoy(String user, Optional<ScramVerifier> sharedSecret) {
        byte[] key = sharedSecret.map(secret -> fromBase64(secret.serverKey)).orElse(new byte[Hashes.KEY_BYTES]);
        String unknown = toBase64(Hashes.random(Hashes.KEY_BYTES));
        return new ScramVerifier(
                ITERATIONS, toBase64(Arrays.copyOf(hmac(key, "decoy " + user), SALT_BYTES)), unknown, unknown);
    }

    public boolean matches(String password) {
        if (password.length() > MAX_PASSWORD_CHARACTERS) {
            return false;
        }
        ScramVerifier offered = derive(password, fromBase64(salt), iterations);
        return MessageDigest.isEqual(fromBase64(offered.storedKey), fromBase64(storedKey));
    }

    /** PostgreSQL's text form. */
    public String text() {
        return "SCRAM-SHA-256$" + iterations + ":" + salt + "$" + storedKey + ":" + serverKey;
    }

    /** Says nothing, as whoever has a verifier can guess at its password at leisure. */
    @Override
    public String toString() {
        return "(a verifier)";
    }

    /** As libpq does: by SASLprep, or as it is if that refuses it or leaves nothing. */
    private static String prepared(String password) {
        try {
            String prepared = new SASLprep().prepareStored(password);
            return prepared.isEmpty() ? password : prepared;
        } catch (IllegalArgumentException | IndexOutOfBoundsException _) {
            return password;
        }
    }

    private static ScramVerifier derive(String password, byte[] salt, int iterations) {
        byte[] salted = Hashes.stretch(prepared(password), salt, iterations);
        return new ScramVerifier(
                iterations,
                toBase64(salt),
                toBase64(sha256(hmac(salted, "Client Key"))),
                toBase64(hmac(salted, "Server Key")));
    }
}
