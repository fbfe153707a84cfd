package dev.shunt.sources.avro;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import dev.shunt.admin.Json;
import dev.shunt.admin.RegistrySpec;
import dev.shunt.sources.sink.Halt;
import dev.shunt.sources.sink.Passwords;
import dev.shunt.value.SqlException;
import java.io.IOException;
import java.io.InputStream;
import java.net.ProtocolException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.Base64;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/**
 * Requests to a registry that speaks Confluent's REST API. Whatever goes wrong is a {@link Halt} that is retrying, since it says nothing
 * against any record. No answer is quoted in a message, as a proxy's may repeat the login.
 */
record RegistryApi(RegistrySpec spec) {
    static final int MOST_BYTES = 4 << 20;

    private static final Duration PATIENCE = Duration.ofSeconds(10);
    private static final String MEDIA_TYPE = "application/vnd.schemaregistry.v1+json";

    /** @param body a missing node if it is not JSON */
    record Answer(int status, JsonNode body) {
        boolean isSuccess() {
            return status == 200;
        }

        /** The registry's own code tells a schema that it lacks from an address that is no registry's. */
        boolean hasError(int code) {
            return !isSuccess() && body.path("error_code").asInt() == code;
        }
    }

    Answer get(String path) {
        return send(request(path).GET());
    }

    Answer post(String path, Object body) {
        return send(request(path)
                .header("Content-Type", MEDIA_TYPE)
                .POST(HttpRequest.BodyPublishers.ofString(Json.write(body))));
    }

    /** For an answer that is none of those which the request can have. */
    Halt unexpected(Answer answer) {
        return trouble(
                switch (answer.status) {
                    case 401, 403 ->
                        spec.user()
                                .map(user -> "does not let %s do that; see to its password and rights".formatted(user))
                                .orElse(
                                        "needs a login; give schema-registry a user, and password-file or password-env");
                    case 200, 404, 405 ->
                        "does not answer as one, but with status %d; see to its url".formatted(answer.status);
                    default -> "answers with status " + answer.status;
                });
    }

    Halt trouble(String what) {
        return Halt.retrying("the schema registry %s %s".formatted(spec.url(), what));
    }

    private HttpRequest.Builder request(String path) {
        HttpRequest.Builder request = HttpRequest.newBuilder(
                        URI.create(spec.url().replaceFirst("/+$", "") + path))
                .header("Accept", MEDIA_TYPE + ", application/json");
        spec.user()
                .ifPresent(user -> request.header(
                        "Authorization",
                        "Basic " + Base64.getEncoder().encodeToString((user + ":" + password()).getBytes(UTF_8))));
        return request;
    }

    private String password() {
        try {
            return Passwords.from(spec.passwordEnv(), spec.passwordFile()).orElse("");
        } catch (Halt absent) {
            throw trouble("cannot be asked: " + absent.getMessage());
        }
    }

    /** Requests are rare, so each has a client of its own, and reads its files anew. It follows no redirect. */
    private Answer send(HttpRequest.Builder request) {
        HttpClient.Builder settings = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1);
        spec.sslRootCert().map(this::trusting).ifPresent(settings::sslContext);
        HttpClient client = settings.build();
        try {
            HttpResponse<String> response = client.sendAsync(
                            request.build(), BodyHandlers.limiting(BodyHandlers.ofString(UTF_8), MOST_BYTES))
                    .get(PATIENCE.toSeconds(), TimeUnit.SECONDS);
            return new Answer(response.statusCode(), treeOf(response.body()));
        } catch (ExecutionException e) {
            throw trouble("cannot be reached: " + describe(e.getCause()));
        } catch (TimeoutException _) {
            throw trouble("has not answered within %d s".formatted(PATIENCE.toSeconds()));
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw Halt.restarting("its run has ended");
        } finally {
            client.shutdownNow();
        }
    }

    /** The message of one about HTTP itself quotes the answer. */
    private static String describe(Throwable failure) {
        return failure instanceof ProtocolException || failure.getMessage() == null
                ? failure.getClass().getSimpleName()
                : failure.toString();
    }

    private static JsonNode treeOf(String body) {
        try {
            return Json.read(body, JsonNode.class);
        } catch (SqlException _) {
            return MissingNode.getInstance();
        }
    }

    private SSLContext trusting(String file) {
        try (InputStream certificates = Files.newInputStream(Path.of(file))) {
            KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
            store.load(null, null);
            for (Certificate each : CertificateFactory.getInstance("X.509").generateCertificates(certificates)) {
                store.setCertificateEntry("authority-" + store.size(), each);
            }
            var trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
            trust.init(store);
            SSLContext context = SSLContext.getInstance("TLS");
            context.init(null, trust.getTrustManagers(), null);
            return context;
        } catch (IOException | GeneralSecurityException e) {
            throw trouble("cannot be asked, as its ssl-root-cert cannot be read: " + e);
        }
    }
}
