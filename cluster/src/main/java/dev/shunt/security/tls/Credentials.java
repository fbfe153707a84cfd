package dev.shunt.security.tls;

import dev.shunt.security.scram.ScramVerifier;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.MessageDigest;
import java.security.PrivateKey;
import java.security.cert.CertPathValidator;
import java.security.cert.CertificateFactory;
import java.security.cert.PKIXParameters;
import java.security.cert.TrustAnchor;
import java.security.cert.X509Certificate;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Collectors;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;

/** What one node shows to clients and to other nodes, and whose certificates it accepts from those. */
public final class Credentials {
    static final String AUTHORITIES = "ca.crt";
    static final String CERTIFICATE = "node.crt";
    static final String KEY = "node.key";
    static final String FIRST_PASSWORD = "first-password.scram";

    private final List<X509Certificate> authorities;
    private final List<X509Certificate> chain;
    private final PrivateKey key;
    private final ScramVerifier firstPassword;
    private final SSLContext serverContext;
    private final byte[] certificateHash;

    private Credentials(Path folder) throws IOException, GeneralSecurityException {
        authorities = PemFiles.readCertificates(folder.resolve(AUTHORITIES));
        chain = PemFiles.readCertificates(folder.resolve(CERTIFICATE));
        key = PemFiles.readKey(folder.resolve(KEY), chain.getFirst());
        firstPassword = ScramVerifier.of(PemFiles.readSecret(folder.resolve(FIRST_PASSWORD)));
        requireSignedAndCurrent(chain, authorities);
        serverContext = contextOf(key, chain);
        certificateHash = hashOf(chain.getFirst());
    }

    /** Reads one node's folder, as {@link CredentialsFolder} made it, and refuses what other nodes would refuse. */
    public static Credentials read(Path folder) throws IOException {
        try {
            return new Credentials(folder);
        } catch (NoSuchFileException e) {
            throw new IOException(
                    e.getFile() + " is missing; pass the folder that `shunt credentials` made for this node", e);
        } catch (GeneralSecurityException e) {
            throw new IOException("the credentials in " + folder + " cannot be used: " + e.getMessage(), e);
        }
    }

    /** Whoever has a certificate from one of these is a node of the cluster. */
    public List<X509Certificate> authorities() {
        return authorities;
    }

    /** This node's certificate first. */
    public List<X509Certificate> chain() {
        return chain;
    }

    public PrivateKey key() {
        return key;
    }

    /** The founder's, until it is changed with ALTER USER. */
    public ScramVerifier firstPassword() {
        return firstPassword;
    }

    /** For serving clients, which show no certificate. */
    public SSLContext serverContext() {
        return serverContext;
    }

    /** RFC 5929's tls-server-end-point, to which SCRAM binds. */
    public byte[] certificateHash() {
        return certificateHash.clone();
    }

    /** Tells a certificate from every other. */
    public static String fingerprintOf(X509Certificate certificate) {
        try {
            // Of the signed part alone, as anyone can turn an ECDSA signature into another that is valid too.
            return HexFormat.of()
                    .formatHex(MessageDigest.getInstance("SHA-256").digest(certificate.getTBSCertificate()));
        } catch (GeneralSecurityException e) {
            throw new IllegalArgumentException("the certificate cannot be encoded", e);
        }
    }

    private static void requireSignedAndCurrent(List<X509Certificate> chain, List<X509Certificate> authorities)
            throws GeneralSecurityException {
        var trust = new PKIXParameters(
                authorities.stream().map(each -> new TrustAnchor(each, null)).collect(Collectors.toSet()));
        trust.setRevocationEnabled(false);
        CertPathValidator.getInstance("PKIX")
                .validate(CertificateFactory.getInstance("X.509").generateCertPath(chain), trust);
    }

    private static SSLContext contextOf(PrivateKey key, List<X509Certificate> chain)
            throws IOException, GeneralSecurityException {
        var noPassword = new char[0];
        KeyStore store = KeyStore.getInstance("PKCS12");
        store.load(null, null);
        store.setKeyEntry("node", key, noPassword, chain.toArray(X509Certificate[]::new));
        var keys = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
        keys.init(store, noPassword);
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(keys.getKeyManagers(), null, null);
        return context;
    }

    /** It is hashed as it was for its signature, but never more weakly than by SHA-256. */
    private static byte[] hashOf(X509Certificate certificate) throws GeneralSecurityException {
        String signature = certificate.getSigAlgName();
        String hash =
                signature.startsWith("SHA384") ? "SHA-384" : signature.startsWith("SHA512") ? "SHA-512" : "SHA-256";
        return MessageDigest.getInstance(hash).digest(certificate.getEncoded());
    }
}
