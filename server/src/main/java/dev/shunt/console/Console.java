package dev.shunt.console;

import dev.shunt.console.access.ConsoleSessions;
import dev.shunt.console.access.Origins;
import dev.shunt.console.api.Api;
import dev.shunt.console.http.HttpRefusal;
import dev.shunt.console.http.HttpServer;
import dev.shunt.console.http.Request;
import dev.shunt.console.http.Response;
import dev.shunt.console.http.Status;
import dev.shunt.console.monitoring.Metrics;
import dev.shunt.console.monitoring.Readiness;
import dev.shunt.database.Database;
import dev.shunt.security.Login;
import dev.shunt.security.Logins;
import dev.shunt.security.Role;
import dev.shunt.security.tls.Credentials;
import dev.shunt.session.GuardedDatabase;
import dev.shunt.topology.NodeId;
import dev.shunt.value.SqlException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.InstantSource;
import java.util.Map;
import java.util.Optional;

/** Sends each request to what answers it, once it has passed the checks that its path calls for. */
public final class Console {
    private static final String API = "/api/";
    private static final String HEALTH = "/health";

    /** The pages show names and SQL that other users wrote, and have buttons that must not be framed. */
    private static final Map<String, String> PRECAUTIONS = Map.of(
            "content-security-policy",
            "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; "
                    + "base-uri 'none'; form-action 'none'; frame-ancestors 'none'",
            "cross-origin-resource-policy",
            "same-origin",
            "x-content-type-options",
            "nosniff",
            "referrer-policy",
            "same-origin",
            "cache-control",
            "no-store");

    private final Database database;
    private final Optional<Credentials> credentials;
    private final Origins origins;
    private final ConsoleSessions sessions;
    private final Readiness readiness;
    private final Api api;

    public Console(NodeId self, Database database, Logins logins, Optional<Credentials> credentials) {
        this.database = database;
        this.credentials = credentials;
        origins = new Origins(credentials.isPresent());
        sessions = new ConsoleSessions(logins, InstantSource.system());
        readiness = new Readiness(self, database);
        api = new Api(self, database, sessions);
    }

    public HttpServer serve(InetSocketAddress address) throws IOException {
        var server = new HttpServer(
                credentials.map(Credentials::serverContext),
                HttpServer.Limits.USUAL,
                this::answer,
                request -> request.path().equals(HEALTH));
        server.listen(address);
        return server;
    }

    private Response answer(Request request) {
        Response response;
        try {
            origins.requireKnownHost(request);
            response = request.path().startsWith(API) ? call(request) : get(request);
        } catch (HttpRefusal refusal) {
            response = Response.text(refusal.status(), refusal.getMessage());
        } catch (SqlException refusal) {
            response = Response.text(statusOf(refusal), refusal.getMessage());
        }
        return response.with(PRECAUTIONS);
    }

    private Response call(Request request) {
        origins.requireOwnPage(request);
        if (!request.method().equals("POST")) {
            return onlyBy("POST");
        }
        origins.requireJson(request);
        return Response.of(
                Status.OK, "application/json", api.call(request.path().substring(API.length()), request));
    }

    /** The pages hold no data, so a link from anywhere may lead to them. */
    private Response get(Request request) {
        if (!request.method().equals("GET") && !request.method().equals("HEAD")) {
            return onlyBy("GET, HEAD");
        }
        return switch (request.path()) {
            case HEALTH -> Response.text(Status.OK, "alive");
            case "/ready" -> readiness.check();
            case "/metrics" -> {
                origins.requireOwnPage(request);
                Login login = sessions.userOf(request);
                login.require(Role.READ, "reading the metrics");
                yield Metrics.scrape(new GuardedDatabase(database, login));
            }
            default -> Pages.at(request.path());
        };
    }

    private static Response onlyBy(String methods) {
        return Response.text(Status.METHOD_NOT_ALLOWED, "Use " + methods + ".").with(Map.of("allow", methods));
    }

    private static Status statusOf(SqlException refusal) {
        return switch (refusal.state()) {
            case INVALID_AUTHORIZATION -> Status.UNAUTHORIZED;
            case INSUFFICIENT_PRIVILEGE -> Status.FORBIDDEN;
            case CLUSTER_UNAVAILABLE -> Status.UNAVAILABLE;
            case INTERNAL_ERROR -> Status.INTERNAL_ERROR;
            default -> Status.BAD_REQUEST;
        };
    }
}
