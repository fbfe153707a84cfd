package dev.shunt.security.tls;

import dev.shunt.security.scram.ScramVerifier;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.util.Base64;
import java.util.List;

/** What an operator keeps: the authority's key, the founder's first password, and a folder to copy to each node. */
public record CredentialsFolder(Path path) {
    private static final int PASSWORD_BYTES = 24;

    /** What clients need in order to recognise the nodes. */
    public Path authorityCertificate() {
        return path.resolve(Credentials.AUTHORITIES);
    }

    public Path passwordFile() {
        return path.resolve("password");
    }

    /**
     * Makes one node's folder, named after the first of its addresses, with a new key. The authority and the password
     * are made only if they are not there yet.
     */
    public Path issue(List<String> addresses) throws IOException {
        if (addresses.isEmpty() || !addresses.stream().allMatch(CredentialsFolder::isAddress)) {
            throw new IllegalArgumentException(
                    "expected host names or IP addresses, without ports, and not " + String.join(",", addresses));
        }
        Path node = Files.createDirectories(path.resolve(addresses.getFirst()));
        try {
            KeyPair keys = Authority.newKeys();
            PemFiles.write(node.resolve(Credentials.CERTIFICATE), authority().certify(keys.getPublic(), addresses));
            PemFiles.write(node.resolve(Credentials.KEY), keys.getPrivate());
        } catch (GeneralSecurityException e) {
            throw new IOException("cannot make a certificate in " + path + ": " + e.getMessage(), e);
        }
        Files.copy(authorityCertificate(), node.resolve(Credentials.AUTHORITIES), StandardCopyOption.REPLACE_EXISTING);
        PemFiles.writeSecret(node.resolve(Credentials.FIRST_PASSWORD), firstVerifier());
        return node;
    }

    private Authority authority() throws IOException, GeneralSecurityException {
        Path keyFile = path.resolve("ca.key");
        if (Files.exists(authorityCertificate())) {
            X509Certificate certificate =
                    PemFiles.readCertificates(authorityCertificate()).getFirst();
            return new Authority(certificate, PemFiles.readKey(keyFile, certificate));
        }
        Authority authority = Authority.create();
        PemFiles.write(keyFile, authority.key());
        PemFiles.write(authorityCertificate(), authority.certificate());
        return authority;
    }

    /** It is kept, so that every node gets the same one, also after the password's own file has been put away. */
    private String firstVerifier() throws IOException {
        Path file = path.resolve(Credentials.FIRST_PASSWORD);
        if (!Files.exists(file)) {
            if (!Files.exists(passwordFile())) {
                var random = new byte[PASSWORD_BYTES];
                new SecureRandom().nextBytes(random);
                PemFiles.writeSecret(passwordFile(), Base64.getUrlEncoder().encodeToString(random));
            }
            PemFiles.writeSecret(
                    file, ScramVerifier.of(PemFiles.readSecret(passwordFile())).text());
        }
        return PemFiles.readSecret(file);
    }

    private static boolean isAddress(String text) {
        return text.matches("[A-Za-z0-9][A-Za-z0-9.-]*|[0-9A-Fa-f]*:[0-9A-Fa-f]*:[0-9A-Fa-f:]*");
    }
}
