package dev.shunt.security.tls;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import java.util.List;

/** Keys and certificates in the form that OpenSSL, and so psql, reads. */
final class PemFiles {
    private static final int LINE_LENGTH = 64;

    private PemFiles() {}

    static List<X509Certificate> readCertificates(Path file) throws IOException, GeneralSecurityException {
        try (InputStream input = Files.newInputStream(file)) {
            List<X509Certificate> found = CertificateFactory.getInstance("X.509").generateCertificates(input).stream()
                    .map(X509Certificate.class::cast)
                    .toList();
            if (found.isEmpty()) {
                throw new IOException(file + " holds no certificate");
            }
            return found;
        }
    }

    static PrivateKey readKey(Path file, X509Certificate certificate) throws IOException, GeneralSecurityException {
        byte[] encoded = Base64.getMimeDecoder().decode(readSecret(file).replaceAll("-----[A-Z ]+-----", ""));
        return KeyFactory.getInstance(certificate.getPublicKey().getAlgorithm())
                .generatePrivate(new PKCS8EncodedKeySpec(encoded));
    }

    static String readSecret(Path file) throws IOException {
        if (Files.getPosixFilePermissions(file).contains(PosixFilePermission.OTHERS_READ)) {
            throw new IOException("anyone on this machine can read %s; run: chmod 600 %1$s".formatted(file));
        }
        return Files.readString(file).strip();
    }

    static void write(Path file, X509Certificate certificate) throws IOException, GeneralSecurityException {
        Files.writeString(file, armoured("CERTIFICATE", certificate.getEncoded()) + "\n");
    }

    static void write(Path file, PrivateKey key) throws IOException {
        writeSecret(file, armoured("PRIVATE KEY", key.getEncoded()));
    }

    /** The file is never readable by others, not even for a moment. */
    static void writeSecret(Path file, String text) throws IOException {
        Path next = Files.createTempFile(
                file.toAbsolutePath().getParent(),
                "secret",
                ".next",
                PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
        Files.move(Files.writeString(next, text + "\n"), file, StandardCopyOption.ATOMIC_MOVE);
    }

    private static String armoured(String label, byte[] encoded) {
        String body =
                Base64.getMimeEncoder(LINE_LENGTH, "\n".getBytes(US_ASCII)).encodeToString(encoded);
        return "-----BEGIN " + label + "-----\n" + body + "\n-----END " + label + "-----";
    }
}
