package dev.shunt.pgwire;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.shunt.pgwire.message.Backend;
import dev.shunt.pgwire.message.FatalException;
import dev.shunt.pgwire.message.FrontendMessage;
import dev.shunt.security.Login;
import dev.shunt.security.Logins;
import dev.shunt.security.scram.Scram;
import dev.shunt.security.tls.Credentials;
import dev.shunt.session.Settings;
import dev.shunt.value.SqlState;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;

/** A connection from its first byte until the client has proved who it is. */
final class Handshake {
    private static final int PROTOCOL_3_0 = 3 << 16;
    private static final int CANCEL_REQUEST = 80_877_102;
    private static final int SSL_REQUEST = 80_877_103;
    private static final int GSS_REQUEST = 80_877_104;
    private static final String DATABASE = "shunt";
    private static final String EXTENSION_PREFIX = "_pq_.";
    private static final Pattern OPTION = Pattern.compile("(?:-c *|--)([\\w.-]+)=((?:\\\\.|\\S)*+)");

    private static final int AUTHENTICATED = 0;
    private static final int SASL_OFFER = 10;
    private static final int SASL_CONTINUE = 11;
    private static final int SASL_FINAL = 12;

    /** A client that was let in, and the settings that it asks for. */
    record Guest(Login login, Settings settings) {}

    private final Line line;
    private final Logins logins;
    private final Optional<Credentials> credentials;

    Handshake(Line line, Logins logins, Optional<Credentials> credentials) {
        this.line = line;
        this.logins = logins;
        this.credentials = credentials;
    }

    /** Empty if the client only came to cancel another's statement, which most do without TLS. */
    Optional<Guest> perform(OpenConnections roster) throws IOException {
        FrontendMessage greeting = line.frontend().readGreeting();
        int code = greeting.readInt();
        var unanswered = new HashSet<>(Set.of(SSL_REQUEST, GSS_REQUEST));
        while (unanswered.remove(code)) {
            boolean accepted = code == SSL_REQUEST && credentials.isPresent();
            line.backend().answerEncryption(accepted);
            if (accepted) {
                line.encrypt(credentials.get());
            }
            greeting = line.frontend().readGreeting();
            code = greeting.readInt();
        }
        if (code == CANCEL_REQUEST) {
            roster.cancel(new OpenConnections.CancelKey(greeting.readInt(), greeting.readInt()));
            return Optional.empty();
        }
        var parameters = new LinkedHashMap<String, String>();
        negotiate(code, greeting, parameters);
        Login login = authenticate(Objects.requireNonNullElse(parameters.remove("user"), ""));
        line.backend().begin('R').int32(AUTHENTICATED).end();
        String database = parameters.remove("database");
        if (database != null && !database.isEmpty() && !database.equals(DATABASE)) {
            throw new FatalException(
                    SqlState.UNDEFINED_DATABASE, "database \"" + database + "\" does not exist; connect to shunt");
        }
        return Optional.of(new Guest(login, new Settings(login.name(), withOptionsUnpacked(parameters))));
    }

    /** Reads the parameters, and tells a client that offers more than version 3.0 to do without. */
    private void negotiate(int version, FrontendMessage greeting, Map<String, String> parameters) {
        if (version >> 16 != PROTOCOL_3_0 >> 16) {
            throw new FatalException(SqlState.FEATURE_NOT_SUPPORTED, "only version 3 of the protocol is supported");
        }
        var extensions = new ArrayList<String>();
        for (String name = greeting.readString(); !name.isEmpty(); name = greeting.readString()) {
            String value = greeting.readString();
            if (name.startsWith(EXTENSION_PREFIX)) {
                extensions.add(name);
            } else {
                parameters.put(name, value);
            }
        }
        if (version != PROTOCOL_3_0 || !extensions.isEmpty()) {
            Backend backend = line.backend();
            backend.begin('v').int32(PROTOCOL_3_0).int32(extensions.size());
            extensions.forEach(backend::string);
            backend.end();
        }
    }

    private Login authenticate(String user) {
        if (credentials.isPresent() && line.certificateHash().isEmpty()) {
            throw new FatalException(
                    SqlState.INVALID_AUTHORIZATION,
                    "this node takes only encrypted connections; turn on TLS (sslmode)");
        }
        return logins.trusted(user).orElseGet(() -> askForPassword(user));
    }

    private Login askForPassword(String user) {
        if (logins.isKnownToBeMissing(user)) {
            throw new FatalException(
                    SqlState.INVALID_AUTHORIZATION, "role \"" + user + "\" does not exist; connect as shunt");
        }
        // The last message shows that the password was right, so it must wait until the login has been allowed.
        var serverFinal = new StringBuilder();
        Login login = logins.check(
                        user,
                        verifier -> prove(new Scram(verifier, line.certificateHash()))
                                .map(serverFinal::append)
                                .isPresent(),
                        line.origin())
                .orElseThrow(() -> new FatalException(
                        SqlState.INVALID_PASSWORD, "password authentication failed for user \"" + user + '"'));
        line.backend()
                .begin('R')
                .int32(SASL_FINAL)
                .bytes(serverFinal.toString().getBytes(UTF_8))
                .end();
        return login;
    }

    /** Gives the server's last message, if the client knew the password. */
    private Optional<String> prove(Scram scram) {
        Backend backend = line.backend().begin('R').int32(SASL_OFFER);
        scram.mechanisms().forEach(backend::string);
        backend.string("").end();
        FrontendMessage choice = answer();
        String mechanism = choice.readString();
        return Optional.ofNullable(choice.readValue())
                .flatMap(first -> scram.verify(mechanism, new String(first, UTF_8), this::challenge));
    }

    private String challenge(String serverFirst) {
        line.backend()
                .begin('R')
                .int32(SASL_CONTINUE)
                .bytes(serverFirst.getBytes(UTF_8))
                .end();
        return UTF_8.decode(answer().rest()).toString();
    }

    private FrontendMessage answer() {
        line.backend().flush();
        FrontendMessage answer = line.frontend().readUnauthenticated();
        if (answer.type() != 'p') {
            throw new FatalException(SqlState.PROTOCOL_VIOLATION, "expected a SASL response");
        }
        return answer;
    }

    /** The parameter {@code options} holds more settings, as {@code -c name=value}. */
    private static Map<String, String> withOptionsUnpacked(Map<String, String> parameters) {
        var settings = new LinkedHashMap<String, String>();
        OPTION.matcher(parameters.getOrDefault("options", ""))
                .results()
                .forEach(option -> settings.put(
                        option.group(1).replace('-', '_'), option.group(2).replaceAll("\\\\(.)", "$1")));
        settings.putAll(parameters);
        settings.remove("options");
        return settings;
    }
}
