package dev.shunt.simulation.client;

import static java.time.Duration.ofSeconds;

import dev.shunt.database.ChangePosition;
import dev.shunt.database.Database.Outcome;
import dev.shunt.loop.EventLoop;
import dev.shunt.simulation.model.Put;
import dev.shunt.simulation.world.World;
import dev.shunt.transport.TransportException;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;

/** Keeps a reader and a writer going on each node, for as long as that node's process lives. */
public final class Traffic {
    private static final Duration LONGEST_READ = ofSeconds(2);

    private final World world;
    private final Rows rows;
    private final Duration longestThought;
    private final Map<String, Subscriber> subscribers = new HashMap<>();
    private boolean stopped;
    private Optional<BiFunction<Client, Client.Reading, CompletableFuture<Outcome>>> loads = Optional.empty();

    public Traffic(World world, Rows rows, Duration longestThought) {
        this.world = world;
        this.rows = rows;
        this.longestThought = longestThought;
    }

    public void join(Client client) {
        later(client, () -> read(client));
        later(client, () -> refresh(client));
    }

    /** From now on, writers now and then load many customers, of which most migrations read nothing. */
    public void alsoLoadCustomers() {
        loads = Optional.of((client, basis) -> client.load(basis, rows.manyCustomers(basis)));
    }

    /** From now on, writers now and then copy in many of the rows that the others write. */
    public void alsoCopy() {
        loads = Optional.of(
                (client, basis) -> client.copy(basis, rows.manyRows(basis), world.pick(List.of(1, 60, 1_000))));
    }

    /** Lets the one subscriber of a view read on through this client. Says whether it had reached the goal before. */
    public boolean follow(String view, Client client, ChangePosition goal) {
        Subscriber subscriber = subscribers.computeIfAbsent(view, _ -> new Subscriber(world, view));
        EventLoop loop = client.gateway().loop();
        loop.execute(() -> loop.await(subscriber.catchUp(client), _ -> {}, failure -> {
            if (!(failure instanceof TransportException
                    || (failure instanceof SqlException lost && lost.state() != SqlState.INTERNAL_ERROR))) {
                bug(failure);
            }
        }));
        return subscriber.hasReached(goal);
    }

    /** What is under way is still finished. */
    public void stop() {
        stopped = true;
    }

    private void read(Client client) {
        Duration hold = world.chance(0.1) ? world.upTo(LONGEST_READ) : Duration.ZERO;
        afterReading(
                client,
                client.readLatest(world.chance(0.2), hold, _ -> world.chance(0.4)),
                reading -> {
                    if (reading.ofTwins() && reading.rows().containsKey("counters")) {
                        incrementBesideALoad(client, reading);
                    }
                    later(client, () -> read(client));
                },
                () -> read(client));
    }

    /** The load may hold an increment too, which the twins do not show. */
    private void incrementBesideALoad(Client client, Client.Reading basis) {
        client.gateway()
                .loop()
                .await(
                        client.write(basis, rows.increment(basis)),
                        outcome -> world.count(
                                "write: from twins, " + outcome.getClass().getSimpleName()),
                        Traffic::bug);
    }

    /** Learns the catalog and the counters, and adds to one of them. */
    private void refresh(Client client) {
        afterReading(
                client,
                client.read(world.chance(0.3), Duration.ZERO, "counters"::equals),
                basis -> {
                    if (basis.catalog().tables().isEmpty()) {
                        later(client, () -> refresh(client));
                    } else {
                        if (loads.isPresent() && world.chance(0.6)) {
                            load(client, basis);
                        }
                        write(client, basis, rows.increment(basis));
                    }
                },
                () -> refresh(client));
    }

    private void load(Client client, Client.Reading basis) {
        client.gateway().loop().await(loads.orElseThrow().apply(client, basis), _ -> {}, failure -> {
            if (!(failure instanceof SqlException)) {
                bug(failure);
            }
        });
    }

    private void write(Client client, Client.Reading basis, List<Put> puts) {
        client.gateway()
                .loop()
                .await(
                        client.write(basis, puts),
                        outcome -> later(client, () -> {
                            if (outcome instanceof Outcome.StaleCatalog || world.chance(0.2)) {
                                refresh(client);
                            } else {
                                write(client, basis, rows.transaction(basis));
                            }
                        }),
                        Traffic::bug);
    }

    private void afterReading(
            Client client, CompletableFuture<Client.Reading> read, Consumer<Client.Reading> then, Runnable again) {
        client.gateway().loop().await(read, then, failure -> {
            if (!(failure instanceof SqlException || failure instanceof TransportException)) {
                bug(failure);
            }
            world.count("read: lost its point", failure);
            later(client, again);
        });
    }

    private void later(Client client, Runnable task) {
        client.gateway().loop().schedule(world.upTo(longestThought), () -> {
            if (!stopped) {
                task.run();
            }
        });
    }

    private static void bug(Throwable failure) {
        throw new AssertionError("a client failed", failure);
    }
}
