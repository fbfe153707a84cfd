package dev.shunt.pgwire;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.shunt.pgwire.message.Backend;
import dev.shunt.pgwire.message.FatalException;
import dev.shunt.pgwire.message.Frontend;
import dev.shunt.pgwire.message.Message;
import dev.shunt.session.Settings;
import dev.shunt.value.SqlState;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;

/** A connection from its first byte until the client has proved who it is. */
final class Handshake {
    private static final int PROTOCOL_3_0 = 3 << 16;
    private static final int CANCEL_REQUEST = 80_877_102;
    private static final Set<Integer> SSL_AND_GSS_REQUESTS = Set.of(80_877_103, 80_877_104);
    private static final String USER_AND_DATABASE = "shunt";
    private static final String EXTENSION_PREFIX = "_pq_.";
    private static final Pattern OPTION = Pattern.compile("(?:-c *|--)([\\w.-]+)=((?:\\\\.|\\S)*)");

    private static final int AUTHENTICATED = 0;
    private static final int SASL_OFFER = 10;
    private static final int SASL_CONTINUE = 11;
    private static final int SASL_FINAL = 12;

    private final Frontend frontend;
    private final Backend backend;

    Handshake(Frontend frontend, Backend backend) {
        this.frontend = frontend;
        this.backend = backend;
    }

    /** Gives the settings that the client asks for, or nothing if it only came to cancel another's statement. */
    Optional<Settings> perform(Optional<Scram> scram, Roster roster) {
        Message greeting = frontend.readGreeting();
        int code = greeting.readInt();
        var undeclined = new HashSet<>(SSL_AND_GSS_REQUESTS);
        while (undeclined.remove(code)) {
            backend.decline();
            greeting = frontend.readGreeting();
            code = greeting.readInt();
        }
        if (code == CANCEL_REQUEST) {
            roster.cancel(new Roster.CancelKey(greeting.readInt(), greeting.readInt()));
            return Optional.empty();
        }
        var parameters = new LinkedHashMap<String, String>();
        negotiate(code, greeting, parameters);
        String user = parameters.remove("user");
        String database = parameters.remove("database");
        if (!USER_AND_DATABASE.equals(user)) {
            throw new FatalException(
                    SqlState.INVALID_AUTHORIZATION, "role \"" + user + "\" does not exist; connect as shunt");
        }
        scram.ifPresent(this::authenticate);
        backend.begin('R').int32(AUTHENTICATED).end();
        if (database != null && !database.isEmpty() && !database.equals(USER_AND_DATABASE)) {
            throw new FatalException(
                    SqlState.UNDEFINED_DATABASE, "database \"" + database + "\" does not exist; connect to shunt");
        }
        return Optional.of(new Settings(withOptionsUnpacked(parameters)));
    }

    /** Reads the parameters, and tells a client that offers more than version 3.0 to do without. */
    private void negotiate(int version, Message greeting, Map<String, String> parameters) {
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
            backend.begin('v').int32(PROTOCOL_3_0).int32(extensions.size());
            extensions.forEach(backend::string);
            backend.end();
        }
    }

    private void authenticate(Scram scram) {
        backend.begin('R').int32(SASL_OFFER).string(Scram.MECHANISM).string("").end();
        Message choice = answer();
        byte[] clientFirst = choice.readString().equals(Scram.MECHANISM) ? choice.readValue() : null;
        String serverFinal = Optional.ofNullable(clientFirst)
                .flatMap(first -> scram.verify(new String(first, UTF_8), this::challenge))
                .orElseThrow(() -> new FatalException(
                        SqlState.INVALID_PASSWORD, "password authentication failed for user \"shunt\""));
        backend.begin('R').int32(SASL_FINAL).bytes(serverFinal.getBytes(UTF_8)).end();
    }

    private String challenge(String serverFirst) {
        backend.begin('R')
                .int32(SASL_CONTINUE)
                .bytes(serverFirst.getBytes(UTF_8))
                .end();
        return UTF_8.decode(answer().rest()).toString();
    }

    private Message answer() {
        backend.flush();
        Message answer = frontend.readUnauthenticated();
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
