package dev.shunt.admin;

import dev.shunt.value.Since;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.Optional;

/** The schema registry of a source or a sink. It names where the password is, and cannot hold it. docs/avro.md describes each setting. */
@Since(6)
public record RegistrySpec(
        String url,
        Optional<String> user,
        Optional<String> passwordEnv,
        Optional<String> passwordFile,
        Optional<String> sslRootCert,
        // A source then gets past garbage that looks like Avro. Off, as a registry that lags or has lost its schemas
        // would have good records rejected. Turn it on when a source waits at such garbage. See journal/avro.md.
        Optional<Boolean> rejectUnknownSchemas) {
    public RegistrySpec {
        SourceSpec.require(
                url != null && isBareAddress(url),
                "the url of schema-registry must be http://HOST:PORT or https://HOST:PORT, with a path or none, and no user, password or parameters");
        SourceSpec.require(
                passwordEnv.isEmpty() || passwordFile.isEmpty(), "give password-env or password-file, not both");
        SourceSpec.require(
                user.isPresent() || (passwordEnv.isEmpty() && passwordFile.isEmpty()),
                "the password of schema-registry needs a user");
        SourceSpec.require(
                sslRootCert.isEmpty() || url.startsWith("https:"), "ssl-root-cert needs a url that begins with https");
    }

    private static boolean isBareAddress(String url) {
        try {
            var address = new URI(url);
            return url.matches("https?://[^@?#]+") && address.getHost() != null && address.getPort() <= 0xFFFF;
        } catch (URISyntaxException _) {
            return false;
        }
    }
}
