package dev.shunt.client;

import dev.shunt.admin.Backup;
import dev.shunt.admin.Declarations;
import dev.shunt.admin.ExpiryApi;
import dev.shunt.admin.InspectionApi;
import dev.shunt.admin.Json;
import dev.shunt.admin.MembershipApi;
import dev.shunt.admin.MigrationApi;
import dev.shunt.admin.MigrationApi.ApplyReply;
import dev.shunt.admin.MigrationApi.PlanReply;
import dev.shunt.admin.Procedure;
import dev.shunt.admin.RecoveryApi;
import dev.shunt.admin.SourceApi;
import dev.shunt.admin.SourceStatus;
import dev.shunt.admin.StatusApi;
import dev.shunt.admin.UserApi;
import dev.shunt.algebra.SourceFile;
import dev.shunt.change.Lineage;
import dev.shunt.change.MigrationReport;
import dev.shunt.client.Dialler.Dialled;
import dev.shunt.inspect.Inspection;
import dev.shunt.value.SqlState;
import java.io.FileNotFoundException;
import java.math.BigDecimal;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.Socket;
import java.security.GeneralSecurityException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.text.NumberFormat;
import java.time.Duration;
import java.util.GregorianCalendar;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SimpleTimeZone;
import java.util.TimeZone;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.postgresql.Driver;

/** Calls any {@link Procedure}, moving on from nodes that are dead, frozen, slow or cut off. */
public class AdminClient implements AutoCloseable {
    private static final Duration PATIENCE = Duration.ofSeconds(30);
    private static final Duration LONGEST_FAILOVER = Duration.ofSeconds(5);
    private static final Duration LOGIN_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration SLOW_LOGIN = Duration.ofMillis(700);
    private static final Duration QUICK = Duration.ofSeconds(4);
    private static final Duration PLANNING = Duration.ofMinutes(2);
    private static final Duration PAUSE_BETWEEN_ROUNDS = Duration.ofMillis(250);

    private static final int ROUNDS_WORTH_A_WORD = 8;

    private static final Set<String> ACTS_ON_A_MIGRATION =
            Set.of(MigrationApi.APPLY.name(), MigrationApi.PROMOTE.name(), MigrationApi.CANCEL.name());

    private static final Set<String> WAITS_FOR_A_PLAN =
            Set.of(MigrationApi.APPLY.name(), MigrationApi.WITHDRAW.name(), MigrationApi.LATEST.name());

    private final ClusterUrl url;
    private final Duration usualPatience;
    private final Consumer<String> delays;
    private final NodeAddresses addresses;
    private int node;
    private Connection connection;
    private Optional<FutureTask<Dialled>> dialling = Optional.empty();

    public AdminClient(ClusterUrl url) {
        this(url, _ -> {});
    }

    /** {@code delays} is told, once for each request, why that is still waiting after some seconds. */
    public AdminClient(ClusterUrl url, Consumer<String> delays) {
        this(url, delays, PATIENCE);
    }

    AdminClient(ClusterUrl url, Consumer<String> delays, Duration patience) {
        this.usualPatience = patience;
        this.url = url;
        this.delays = delays;
        this.addresses = new NodeAddresses(url);
    }

    /** Loads the driver, and if it will be needed the JSON mapper, on other cores while the caller reads its arguments and files. */
    public static void warmUp(boolean withMapper) {
        // The longest come first. The driver and the JSON parser would go through all of these one after the other.
        aside(Driver::isRegistered);
        aside(() -> BigDecimal.valueOf(1));
        aside(() -> new GregorianCalendar(new SimpleTimeZone(0, "UTC")));
        aside(UUID::randomUUID);
        aside(() -> List.of(NumberFormat.getIntegerInstance(), TimeZone.getDefault()));
        aside(() -> {
            try (var socket = new Socket()) {
                socket.setTcpNoDelay(true);
            }
            return InetAddress.getLoopbackAddress();
        });
        aside(() -> {
            String json = PlainJson.write(new MigrationApi.Watch(0));
            if (withMapper) {
                Json.prepare(MigrationReport.class);
            } else {
                PlainJson.prepare(MigrationApi.ApplyRequest.class);
                PlainJson.prepare(ApplyReply.class);
            }
            return PlainJson.read(json, MigrationApi.Watch.class);
        });
    }

    /** Whatever fails here fails again where it is needed. */
    private static void aside(Callable<?> loading) {
        Thread.ofPlatform().daemon().start(new FutureTask<>(loading));
    }

    /** Starts to connect on another thread, for a caller that has files to read first. */
    public AdminClient dialAhead() {
        var task = new FutureTask<>(() -> Dialler.connect(url, 0, SLOW_LOGIN, LOGIN_TIMEOUT));
        Thread.ofPlatform().daemon().start(task);
        dialling = Optional.of(task);
        return this;
    }

    public PlanReply plan(MigrationApi.PlanRequest request) {
        return call(MigrationApi.PLAN, request, PLANNING);
    }

    public MigrationApi.Explanation explain(MigrationApi.PlanRequest request) {
        return call(MigrationApi.EXPLAIN, request, PLANNING);
    }

    public Lineage lineage() {
        return call(MigrationApi.LINEAGE, Procedure.NOTHING, PLANNING);
    }

    public List<SourceFile> liveSources() {
        return call(MigrationApi.EXPORT, Procedure.NOTHING, QUICK).files().orElseThrow();
    }

    /** Asking first which revision it is to follow spares sending the definitions twice. */
    public ApplyReply apply(MigrationApi.ApplyRequest request) {
        MigrationApi.Revision now = call(MigrationApi.REVISION, Procedure.NOTHING, QUICK);
        return applyAfter(request.firstSentAt(now.liveVersion()), now.number());
    }

    private ApplyReply applyAfter(MigrationApi.ApplyRequest request, long revision) {
        ApplyReply reply = call(MigrationApi.APPLY, request.following(revision), PLANNING);
        return reply.mustFollow().map(last -> applyAfter(request, last)).orElse(reply);
    }

    /**
     * The migration that the request with this token began or queued. If that is still being planned, this waits for it.
     * If it has not arrived, it is void.
     */
    public Optional<MigrationReport> migrationOf(String token) {
        return call(MigrationApi.APPLY, MigrationApi.ApplyRequest.askingFor(token), PLANNING)
                .migration();
    }

    /** Returns once the migration is held, or has ended. */
    public MigrationReport follow(MigrationReport migration, Consumer<MigrationReport> progress) {
        MigrationReport report = migration;
        while (!report.phase().isAtRest()) {
            progress.accept(report);
            report = watch(report.id());
        }
        return report;
    }

    /** Returns when it has ended, or after about half a second. */
    public MigrationReport watch(long migration) {
        return call(MigrationApi.WATCH, new MigrationApi.Watch(migration), QUICK);
    }

    /** Cancels the author's requests that are still being planned, and gives the migrations that came of them. */
    public List<MigrationReport> withdraw(String author) {
        return call(MigrationApi.WITHDRAW, new MigrationApi.Withdraw(author), PLANNING)
                .migrations();
    }

    /** Returns once the requests that are being planned now have been answered. */
    public void awaitPlanning() {
        call(MigrationApi.LATEST, Procedure.NOTHING, PLANNING);
    }

    /** Returns once the migration has ended, one way or the other. */
    public MigrationReport cancel(long migration) {
        MigrationReport report =
                follow(call(MigrationApi.CANCEL, new MigrationApi.Cancel(migration, Optional.empty()), QUICK), _ -> {});
        return report.phase().hasEnded() ? report : cancel(migration);
    }

    /** Waits until the migration is held, and returns once it has ended or with the reason why it cannot go live. */
    public ApplyReply promote(long migration) {
        long revision = call(MigrationApi.REVISION, Procedure.NOTHING, QUICK).number();
        var request = new MigrationApi.Promote(migration, Optional.of(revision));
        ApplyReply reply = call(MigrationApi.PROMOTE, request, QUICK);
        try {
            while (reply.mustFollow().isPresent()
                    || reply.migration()
                            .filter(report -> !report.phase().hasEnded())
                            .isPresent()) {
                request = new MigrationApi.Promote(migration, reply.mustFollow().or(request::after));
                reply = call(MigrationApi.PROMOTE, request, QUICK);
            }
        } catch (IllegalStateException failure) {
            throw new Unreachable("It may have been swapped in, and then: " + failure.getMessage());
        }
        return reply;
    }

    public Inspection.Subjects subjects() {
        return call(InspectionApi.SUBJECTS, Procedure.NOTHING, PLANNING);
    }

    /** It waits for as long as the node answers logins. */
    public Inspection.Finding inspect(
            Procedure<Inspection.Request, Inspection.Finding> command, Inspection.Request request) {
        return call(command, request, Duration.ZERO);
    }

    /** Another client of this cluster, which tries the given address first if it leads there. */
    public AdminClient through(String address) {
        return new AdminClient(addresses.preferring(address));
    }

    /** Holds one or the other. */
    public record StatusOrOutage(Optional<StatusApi.Status> status, Optional<RecoveryApi.Outage> outage) {}

    /** Waits out a failover, but not nodes that can elect no coordinator. */
    public StatusOrOutage statusOrOutage() {
        long deadline = System.nanoTime() + usualPatience.toNanos();
        while (true) {
            try {
                StatusApi.Status status = call(StatusApi.STATUS, Procedure.NOTHING, QUICK, LONGEST_FAILOVER);
                return new StatusOrOutage(Optional.of(status), Optional.empty());
            } catch (Unreachable failure) {
                Duration left = Duration.ofNanos(deadline - System.nanoTime());
                Optional<RecoveryApi.Outage> outage = call(RecoveryApi.DIAGNOSE, Procedure.NOTHING, QUICK, left)
                        .outage();
                if (outage.isPresent()) {
                    return new StatusOrOutage(Optional.empty(), outage);
                } else if (left.isNegative()) {
                    throw failure;
                }
            }
        }
    }

    public RecoveryApi.VouchReply vouch(List<Integer> survivors) {
        return call(RecoveryApi.VOUCH, new RecoveryApi.Vouch(survivors), PLANNING);
    }

    public StatusApi.Status status() {
        return call(StatusApi.STATUS, Procedure.NOTHING, QUICK);
    }

    /** The part of the status that {@code apply} waits on. */
    public record SourceStatuses(List<SourceStatus> sources) {}

    public List<SourceStatus> sources() {
        var part = new Procedure<>(
                StatusApi.STATUS.name(), StatusApi.STATUS.role(), Procedure.Empty.class, SourceStatuses.class);
        return call(part, Procedure.NOTHING, QUICK).sources();
    }

    public MigrationApi.History history() {
        return call(MigrationApi.HISTORY, Procedure.NOTHING, QUICK);
    }

    public MigrationApi.Undo undo(Optional<Long> migration) {
        return call(MigrationApi.UNDO, new MigrationApi.UndoRequest(migration), PLANNING);
    }

    public Optional<String> graphId() {
        return call(MigrationApi.GRAPH_ID, Procedure.NOTHING, QUICK).id();
    }

    /** It tries each address once. */
    static <R> Optional<R> askOnce(ClusterUrl place, Procedure<Procedure.Empty, R> procedure) {
        try (var client = new AdminClient(place)) {
            return Optional.of(client.call(procedure, Procedure.NOTHING, QUICK, Duration.ZERO));
        } catch (Unreachable | IllegalStateException _) {
            return Optional.empty();
        }
    }

    public SourceApi.MergedDeclarations mergeDeclarations(SourceApi.MergeDeclarations request) {
        return call(SourceApi.MERGE_DECLARATIONS, request, PLANNING);
    }

    /** How these differ from the live ones, in a way that a node of feature level 4 can answer. */
    public SourceApi.SourceChanges planSources(Declarations wanted) {
        return call(
                SourceApi.PLAN_SOURCES,
                new SourceApi.DeclareSources(wanted.sources(), Optional.of(wanted.sinks()), true),
                PLANNING);
    }

    /** Changes nothing, but fails for want of the right to make the edits, or if a source would then stop. */
    public void checkDeclarations(SourceApi.CheckDeclarations request) {
        var _ = call(SourceApi.CHECK_DECLARATIONS, request, PLANNING);
    }

    /** Fails if a live source would stop under these definitions. */
    public void checkFollowedTables(List<SourceFile> definitions) {
        var _ = call(
                SourceApi.CHECK_FOLLOWED_TABLES, new SourceApi.CheckSources(Optional.empty(), definitions), PLANNING);
    }

    public SourceApi.SourceChanges resetSource(String name) {
        return call(SourceApi.RESET_SOURCE, new SourceApi.ResetSource(name), PLANNING);
    }

    public ExpiryApi.Report confirmExpiry() {
        return call(ExpiryApi.CONFIRM, Procedure.NOTHING, PLANNING);
    }

    public SourceApi.SourceChanges resetSink(String name) {
        return call(SourceApi.RESET_SINK, new SourceApi.ResetSource(name), PLANNING);
    }

    public Backup.Begun beginBackup(Backup.Begin request) {
        return call(Backup.BEGIN_BACKUP, request, PLANNING);
    }

    public Backup.Slots keepSlots(Backup.KeepSlots request) {
        return call(Backup.KEEP_SLOTS, request, PLANNING);
    }

    public SourceApi.SourceChanges restoreSources(Backup.RestoreSources request) {
        return call(Backup.RESTORE_SOURCES, request, PLANNING);
    }

    public List<UserApi.User> users() {
        return call(UserApi.USERS, Procedure.NOTHING, QUICK).users();
    }

    /** The users and groups that the cluster remembers as dropped. */
    public List<String> droppedUsers() {
        return call(UserApi.USERS, Procedure.NOTHING, QUICK).droppedNames().orElse(List.of());
    }

    public void changeUser(UserApi.ChangeUser request) {
        call(UserApi.CHANGE_USER, request, QUICK);
    }

    /** A connection for SQL, to the given address if that is this cluster's, or else the next that lets us in. It is the caller's to close. */
    public Connection open(String address) throws SQLException {
        return openFirstOf(addresses.preferring(address));
    }

    /** The same, to the node that this client last used. */
    public Connection open() throws SQLException {
        return openFirstOf(url.startingWith(url.addresses().get(node)));
    }

    private static Connection openFirstOf(ClusterUrl candidates) throws SQLException {
        for (int index = 0; ; index++) {
            try {
                return candidates.connect(index, LOGIN_TIMEOUT);
            } catch (SQLException failure) {
                if (!isPassing(failure) || index == candidates.addresses().size() - 1) {
                    throw failure;
                }
            }
        }
    }

    public MembershipApi.AddReply addNode(MembershipApi.NewNode request) {
        return call(MembershipApi.ADD_NODE, request, QUICK);
    }

    public MembershipApi.DrainReply drain(int number) {
        return call(MembershipApi.DRAIN, new MembershipApi.Drain(number), QUICK);
    }

    public MembershipApi.UpgradeReply upgrade(MembershipApi.Upgrade request) {
        return call(MembershipApi.UPGRADE, request, PLANNING);
    }

    @Override
    public void close() {
        try {
            if (connection != null) {
                connection.abort(Runnable::run);
            }
        } catch (SQLException _) {
            // It is being discarded anyway.
        }
        connection = null;
    }

    private <Q, R> R call(Procedure<Q, R> procedure, Q request, Duration timeout) {
        return call(procedure, request, timeout, usualPatience);
    }

    /** {@code timeout} is for one try, and {@code patience} for all. */
    private <Q, R> R call(Procedure<Q, R> procedure, Q request, Duration timeout, Duration patience) {
        String json = PlainJson.write(request);
        long deadline = System.nanoTime() + patience.toNanos();
        String trouble = "";
        boolean mayHaveActed = false;
        for (int tries = 1; ; tries++) {
            long triedAt = System.nanoTime();
            try {
                return PlainJson.read(query(procedure.name(), json, timeout), procedure.reply());
            } catch (SQLException failure) {
                if (!isPassing(failure)) {
                    throw mayHaveActed
                            ? new Unreachable("An earlier try may have taken effect, and then: " + failure.getMessage())
                            : new IllegalStateException(failure.getMessage(), failure);
                }
                mayHaveActed |= connection != null && ACTS_ON_A_MIGRATION.contains(procedure.name());
                boolean wasKeptWaiting = connection != null && System.nanoTime() - triedAt > LOGIN_TIMEOUT.toNanos();
                // A node that answered knows more than a connection that failed.
                if (trouble.isEmpty() || SqlState.CLUSTER_UNAVAILABLE.code().equals(failure.getSQLState())) {
                    trouble = failure.getCause() instanceof ConnectException
                            ? "nothing listens there. Check --url, or start a cluster with shunt up."
                            : String.valueOf(failure.getMessage());
                }
                close();
                node = (node + 1) % url.addresses().size();
                // Planning on a busy node can take minutes, and the same request attaches to it again.
                if (wasKeptWaiting && WAITS_FOR_A_PLAN.contains(procedure.name()) && isAnswering(patience)) {
                    deadline = System.nanoTime() + patience.toNanos();
                }
                if (tries >= url.addresses().size() && System.nanoTime() - deadline > 0) {
                    throw new Unreachable(
                            SqlState.OUT_OF_MEMORY.code().equals(failure.getSQLState())
                                    ? "The cluster at %s has no room for the request: %s. Try again later, or give its nodes more --memory."
                                            .formatted(url, failure.getMessage())
                                    : "Cannot reach the cluster at " + url + ": " + trouble);
                }
                if (tries == ROUNDS_WORTH_A_WORD * url.addresses().size()) {
                    delays.accept("Waiting for the cluster at " + url + ": " + trouble);
                }
                if (tries % url.addresses().size() == 0) {
                    LockSupport.parkNanos(PAUSE_BETWEEN_ROUNDS.toNanos());
                }
            }
        }
    }

    private boolean isAnswering(Duration patience) {
        try {
            call(MigrationApi.REVISION, Procedure.NOTHING, QUICK, patience);
            return true;
        } catch (Unreachable | IllegalStateException _) {
            return false;
        }
    }

    private String query(String command, String json, Duration timeout) throws SQLException {
        if (connection != null && url.addresses().size() > 1 && Dialler.isSlow(connection)) {
            close();
            node = (node + 1) % url.addresses().size();
        }
        if (connection == null) {
            Dialled dialled = connect();
            node = dialled.place();
            connection = dialled.connection();
        }
        connection.setNetworkTimeout(Runnable::run, (int) timeout.toMillis());
        Connection asked = connection;
        int askedNode = node;
        Thread watchdog = Thread.ofPlatform().daemon().start(() -> abortIfFrozen(asked, askedNode));
        try {
            return send(connection, command, json);
        } finally {
            watchdog.interrupt();
        }
    }

    /** Calls a procedure once, on a connection of the caller's own. */
    public static <Q, R> R call(Connection connection, Procedure<Q, R> procedure, Q request) throws SQLException {
        return Json.read(send(connection, procedure.name(), Json.write(request)), procedure.reply());
    }

    private static String send(Connection connection, String command, String json) throws SQLException {
        try (PreparedStatement statement = connection.prepareStatement("CALL shunt." + command + "(?)")) {
            statement.setString(1, json);
            try (ResultSet row = statement.executeQuery()) {
                row.next();
                return row.getString(1);
            }
        }
    }

    private Dialled connect() throws SQLException {
        if (dialling.isEmpty()) {
            return Dialler.connect(url, node, SLOW_LOGIN, LOGIN_TIMEOUT);
        }
        FutureTask<Dialled> dialled = dialling.get();
        dialling = Optional.empty();
        try {
            return dialled.get();
        } catch (ExecutionException e) {
            throw e.getCause() instanceof SQLException failure ? failure : new SQLException(e.getCause());
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException(e);
        }
    }

    /** A long plan and a frozen node look alike from the one connection, but only the first lets a second log in. */
    private void abortIfFrozen(Connection asked, int askedNode) {
        try {
            do {
                Thread.sleep(LOGIN_TIMEOUT);
            } while (letsIn(askedNode) || Thread.currentThread().isInterrupted());
            asked.abort(Runnable::run);
        } catch (InterruptedException | SQLException _) {
            // The answer has come, or the connection is gone already.
        }
    }

    private boolean letsIn(int askedNode) {
        try (var _ = url.connect(askedNode, LOGIN_TIMEOUT)) {
            return true;
        }
        // The driver reports an interrupted login as a RuntimeException.
        catch (SQLException | RuntimeException _) {
            return false;
        }
    }

    /** Trouble with the connection, the node's resources or the cluster, and not with the request or the login. */
    public static boolean isPassing(SQLException failure) {
        String state = Objects.requireNonNullElse(failure.getSQLState(), "08");
        return (state.startsWith("08") && !state.equals("08004") && !isDistrust(failure))
                || state.startsWith("53")
                || state.startsWith("57");
    }

    /** The driver reports a certificate that it does not accept as it does a broken connection. */
    private static boolean isDistrust(SQLException failure) {
        return String.valueOf(failure.getMessage()).contains("hostnameverifier")
                || Stream.<Throwable>iterate(failure, Objects::nonNull, Throwable::getCause)
                        .anyMatch(cause ->
                                cause instanceof GeneralSecurityException || cause instanceof FileNotFoundException);
    }
}
