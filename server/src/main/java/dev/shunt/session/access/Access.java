package dev.shunt.session.access;

import dev.shunt.algebra.Privilege;
import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.Grants;
import dev.shunt.security.Login;
import dev.shunt.security.Role;
import dev.shunt.security.Users;
import dev.shunt.sql.BoundStatement;
import dev.shunt.system.Viewer;
import dev.shunt.value.RevealingException;
import dev.shunt.value.RowCursor;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Decides what one connection may do with which table or view. Nothing is allowed unless the user's role or a grant says so.
 *
 * <p>A grant must be in the version that the statement reads, since one that came later may be meant for other rows. It must also be in the
 * live version, so that an open transaction does not keep it.
 */
public final class Access {
    public static final Duration FAILOVER_PATIENCE = Duration.ofSeconds(12);

    private static final Duration WATCH_INTERVAL = Duration.ofMillis(100);

    private final Login login;
    private final LiveGrants live;
    private long requests;
    /** The last that was needed, or null. */
    private VisiblePart visible;

    private record VisiblePart(Catalog whole, Users.Account account, Grants live, Catalog part) {}

    public Access(Login login, LiveGrants live) {
        this.login = login;
        this.live = live;
    }

    /** Gives the statement as this user may run it, or throws. It must have been bound against that catalog. */
    public BoundStatement authorize(BoundStatement statement, Catalog catalog) {
        Users.Account account = login.requireAccount();
        if (account.role().includes(statement instanceof BoundStatement.Query ? Role.READ : Role.WRITE)) {
            return statement;
        }
        needsOf(statement, catalog).forEach(need -> require(account, need, catalog));

        return statement instanceof BoundStatement.Insert insert
                        && Need.mayOverwrite(insert)
                        && !meets(
                                account,
                                new Need(Privilege.UPDATE, insert.table().name()),
                                catalog)
                ? new BoundStatement.Insert(
                        insert.table(),
                        insert.rows(),
                        new BoundStatement.OnConflict.Refuse(),
                        insert.returning(),
                        insert.parameterTypes(),
                        insert.needsValues())
                : statement;
    }

    /** The relation that a name means, if the user has this privilege on it. */
    public String resolve(Function<Catalog, String> name, Privilege privilege, Catalog catalog) {
        return discreetly(catalog, names -> {
            String relation = name.apply(names);
            require(privilege, relation, names);
            return relation;
        });
    }

    private void require(Privilege privilege, String relation, Catalog catalog) {
        require(login.requireAccount(), new Need(privilege, relation), catalog);
    }

    /** What a write that has been {@linkplain #authorize authorized} relies on. Each throws once the user has lost that right. */
    public Stream<Runnable> rightsUsedBy(BoundStatement write, Catalog catalog) {
        Stream<Need> toOverwrite = write instanceof BoundStatement.Insert insert && Need.mayOverwrite(insert)
                ? Stream.of(new Need(Privilege.UPDATE, insert.table().name()))
                : Stream.empty();
        return Stream.concat(needsOf(write, catalog), toOverwrite).map(need -> new Right(this, need));
    }

    /** Requires the privilege, and gives it as {@link #rightsUsedBy} would. */
    public Runnable use(Privilege privilege, String relation, Catalog catalog) {
        require(privilege, relation, catalog);
        return new Right(this, new Need(privilege, relation));
    }

    /** A record, so that a transaction of many statements keeps each once. */
    private record Right(Access access, Need need) implements Runnable {
        @Override
        public void run() {
            if (!access.meetsNow(access.confirmedAccount(), need)) {
                throw access.refusal(need);
            }
        }
    }

    /** Never by what a node remembers from before an outage. */
    public Users.Account confirmedAccount() {
        login.requireConfirmed(Role.NONE, "any statement", FAILOVER_PATIENCE);
        return login.requireAccount();
    }

    /** System tables need nothing, as they show each user only their own part. */
    private static Stream<Need> needsOf(BoundStatement statement, Catalog catalog) {
        return Need.of(statement).filter(need -> catalog.relations().containsKey(need.relation()));
    }

    /**
     * Runs what looks up names and authorizes their use, as if the graph had only what this user may see. So neither success nor failure tells anything of other
     * relations or their columns, not even that they exist, and the search path skips them.
     */
    public <T> T discreetly(Catalog catalog, Function<Catalog, T> lookup) {
        if (seesInputs()) {
            return lookup.apply(catalog);
        }
        try {
            return lookup.apply(visiblePartOf(catalog));
        } catch (SqlException failure) {
            throw failure.state() == SqlState.UNDEFINED_TABLE
                            && failure.getMessage().startsWith("relation ")
                    ? new SqlException(
                            SqlState.INSUFFICIENT_PRIVILEGE,
                            "permission denied: %s, or user \"%s\" has no privilege on it"
                                    .formatted(failure.getMessage(), login.name()))
                    : failure;
        }
    }

    @SuppressWarnings("ReferenceEquality") // It runs for each statement.
    private Catalog visiblePartOf(Catalog catalog) {
        Users.Account account = login.requireAccount();
        Grants known = live.known();
        if (visible == null
                || !visible.whole.equals(catalog)
                || visible.live != known
                || !visible.account.equals(account)) {
            visible = new VisiblePart(catalog, account, known, viewerOf(catalog).partOf(catalog));
        }
        return visible.part;
    }

    /** Whether the user may change any table at all. */
    public boolean mayWrite() {
        return login.account()
                .filter(account -> account.role().includes(Role.WRITE)
                        || live.satisfy(grants ->
                                grants.ofWriters(account.grantees()).findAny().isPresent()))
                .isPresent();
    }

    public Viewer viewerOf(Catalog catalog) {
        Users.Account account = login.requireAccount();
        return new Viewer(
                account.role().includes(Role.READ),
                account.grantees(),
                (privilege, relation) -> meets(account, new Need(privilege, relation), catalog));
    }

    /** The client asks for something more, so the cursors that are open must be authorized again. */
    public void nextRequest() {
        requests++;
    }

    /** The rows of a query that has just been authorized. */
    public RowCursor guard(RowCursor rows, BoundStatement query, Catalog catalog) {
        if (login instanceof Login.Trusted) {
            return rows;
        }
        return new RowCursor() {
            private long authorizedIn = requests;

            @Override
            public Object[] next() {
                if (authorizedIn != requests) {
                    authorize(query, catalog);
                    authorizedIn = requests;
                }
                return rows.next();
            }

            @Override
            public void close() {
                rows.close();
            }
        };
    }

    /**
     * Gives what throws once the user may no longer read the view. Run it between reading a row and sending it: the swap that ends a grant
     * may also be the one that adds rows which the user must not see.
     */
    public Runnable watch(String view) {
        return watch(view, this::confirmedAccount);
    }

    /** The same while no row is sent. It does not wait for a coordinator, so that marks go on through a failover. */
    public Runnable watchWhileIdle(String view) {
        return watch(view, login::requireAccount);
    }

    private Runnable watch(String view, Supplier<Users.Account> account) {
        if (login instanceof Login.Trusted) {
            return () -> {};
        }
        var need = new Need(Privilege.SELECT, view);
        return new Runnable() {
            private Grants passed;
            private long passedAtNanos;

            @Override
            @SuppressWarnings("ReferenceEquality") // It runs for each row.
            public void run() {
                Grants known = live.known();
                long now = System.nanoTime();
                if (known != passed || now - passedAtNanos > WATCH_INTERVAL.toNanos()) {
                    if (!meetsNow(account.get(), need)) {
                        throw refusal(need);
                    }
                    passed = known;
                    passedAtNanos = now;
                }
            }
        };
    }

    /** Empty if the user's role lets them read everything. */
    public Optional<Set<String>> granteesToReadBy() {
        return seesInputs()
                ? Optional.empty()
                : Optional.of(login.requireAccount().grantees());
    }

    /** Whether the user may be told of the rows behind a view. */
    public boolean seesInputs() {
        return login.role().filter(role -> role.includes(Role.READ)).isPresent();
    }

    /** The error as this user may hear of it. */
    public SqlException redact(SqlException error) {
        return error instanceof RevealingException revealing && !seesInputs() ? revealing.redacted() : error;
    }

    private void require(Users.Account account, Need need, Catalog catalog) {
        if (!meets(account, need, catalog)) {
            throw refusal(need);
        }
    }

    private boolean meets(Users.Account account, Need need, Catalog catalog) {
        return account.role().includes(need.role())
                || (need.isMetBy(catalog.grants(), account) && meetsNow(account, need));
    }

    private boolean meetsNow(Users.Account account, Need need) {
        return account.role().includes(need.role()) || live.satisfy(grants -> need.isMetBy(grants, account));
    }

    private SqlException refusal(Need need) {
        return new SqlException(
                SqlState.INSUFFICIENT_PRIVILEGE,
                "permission denied for \"%s\": user \"%s\" has not been granted %s on it"
                        .formatted(need.relation(), login.name(), need.privilege()));
    }
}
