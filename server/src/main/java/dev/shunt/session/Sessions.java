package dev.shunt.session;

import dev.shunt.database.Database;
import dev.shunt.memory.MemoryPool;
import dev.shunt.query.QueryRunner;
import dev.shunt.security.Login;
import dev.shunt.session.access.Access;
import dev.shunt.session.access.LiveGrants;
import dev.shunt.session.transaction.Cancellation;
import dev.shunt.session.transaction.RowQueues;
import dev.shunt.session.transaction.Transaction;
import dev.shunt.session.transaction.WriteMemory;
import dev.shunt.subscription.Feeds;
import java.time.Duration;

/** Opens a node's sessions, and holds what they share. */
public final class Sessions {
    /** How long FLUSH waits for views that are catching up. */
    public static final Duration FLUSH_PATIENCE = Duration.ofSeconds(30);

    private static final Duration MEMORY_PATIENCE = Duration.ofSeconds(30);

    private final Database database;
    private final Feeds feeds;
    private final LiveGrants grants;
    private final Connections connections = new Connections();
    private final RowQueues rowQueues = new RowQueues();
    private final QueryRunner runner = new QueryRunner();
    private final WriteMemory memory = new WriteMemory(MemoryPool.OF_PROCESS, MEMORY_PATIENCE);

    public Sessions(Database database) {
        this.database = database;
        feeds = new Feeds(database);
        grants = new LiveGrants(database);
    }

    public Session open(Client client, Login login, Settings settings) {
        var guarded = new GuardedDatabase(database, login);
        var access = new Access(login, grants);
        var cancellation = new Cancellation();
        var transaction = new Transaction(guarded, memory, cancellation);
        Connections.Connection connection = connections.open(login, settings, cancellation);
        var block = new TransactionBlock(transaction, settings, client);
        return new Session(
                guarded,
                access,
                client,
                block,
                new SubscribeStatements(guarded, access, feeds, block, settings, client, cancellation),
                new DataStatements(guarded, access, rowQueues, runner, transaction, settings, client, connection),
                settings,
                cancellation,
                connection);
    }
}
