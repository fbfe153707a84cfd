package dev.shunt.console.api;

import dev.shunt.admin.Json;
import dev.shunt.admin.MigrationApi;
import dev.shunt.admin.Procedure;
import dev.shunt.admin.StatusApi;
import dev.shunt.console.access.ConsoleSessions;
import dev.shunt.console.http.HttpRefusal;
import dev.shunt.console.http.Request;
import dev.shunt.console.http.Status;
import dev.shunt.database.Database;
import dev.shunt.security.Login;
import dev.shunt.security.Role;
import dev.shunt.session.GuardedDatabase;
import dev.shunt.topology.NodeId;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Every call takes and gives a JSON object. */
public final class Api {
    /** Who the history says it was, on a node that has no logins. */
    private static final String AUTHOR = "console";

    /** The procedures that the pages may call as they are. */
    private static final List<String> PASSED_ON = Stream.of(
                    StatusApi.VITALS,
                    StatusApi.SIZES,
                    StatusApi.STORES,
                    MigrationApi.HISTORY,
                    MigrationApi.JOURNAL,
                    MigrationApi.PROSPECT,
                    MigrationApi.CANCEL,
                    MigrationApi.PROMOTE)
            .map(Procedure::name)
            .toList();

    record Password(String user, String password) {}

    record Token(String token) {}

    record Self(String user, Role role, boolean loggedIn, int node) {}

    private final NodeId self;
    private final Database database;
    private final ConsoleSessions sessions;
    private final Drawings drawings = new Drawings();
    private final Reverts reverts = new Reverts(AUTHOR);

    public Api(NodeId self, Database database, ConsoleSessions sessions) {
        this.self = self;
        this.database = database;
        this.sessions = sessions;
    }

    public String call(String name, Request request) {
        if (name.equals("login")) {
            Password given = read(request, Password.class);
            if (given.user == null || given.password == null) {
                throw new HttpRefusal(Status.BAD_REQUEST, "Send a user and a password.");
            }
            return Json.write(new Token(sessions.open(given.user, given.password, request.client())));
        }
        Login login = sessions.userOf(request);
        login.require(Role.READ, "the console");
        var cluster = new GuardedDatabase(database, login);
        if (PASSED_ON.contains(name)) {
            return cluster.administer(name, Json.with(request.body(), "author", AUTHOR));
        }
        return switch (name) {
            case "draw" -> Json.write(drawings.of(read(request, Sketch.class)));
            case "plan_revert" -> Json.write(reverts.plan(read(request, MigrationApi.UndoRequest.class), cluster));
            case "revert" -> Json.write(reverts.start(read(request, Token.class).token, cluster));
            case "self" ->
                Json.write(new Self(
                        login.name(), login.role().orElse(Role.READ), login instanceof Login.Proved, self.number()));
            case "logout" -> {
                sessions.close(request);
                yield Json.write(Map.of());
            }
            default -> throw new HttpRefusal(Status.NOT_FOUND, "There is no such call.");
        };
    }

    private static <T> T read(Request request, Class<T> type) {
        T value = Json.read(request.body(), type);
        if (value == null) {
            throw new HttpRefusal(Status.BAD_REQUEST, "Send a JSON object.");
        }
        return value;
    }
}
