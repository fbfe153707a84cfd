package dev.shunt.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.codec.Codec;
import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.Dataflow;
import dev.shunt.log.ReplicatedLog;
import dev.shunt.protocol.ToCoordinator;
import dev.shunt.protocol.VersionLayout;
import dev.shunt.security.UserChange;
import dev.shunt.security.Users;
import dev.shunt.security.scram.ScramVerifier;
import dev.shunt.topology.NodeId;
import dev.shunt.transport.Endpoint;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A vouch can give up the end of the log, so numbers that a node which stayed up has seen are used again. */
class CachesAfterAVouchTest implements CallsOnly {
    private final CoordinatorLink link = new CoordinatorLink(this);
    private Users users;
    private long term = 3;

    @BeforeEach
    void meet() {
        link.learn(new NodeId(1));
    }

    @ParameterizedTest
    @ValueSource(longs = {6, 7})
    void aVersionIsFetchedAgainAndKept(long version) {
        var layouts = new LayoutCache(link);
        layouts.observe(term);
        LayoutCache.Version lost = layouts.get(LayoutCache.Name.withoutHolds(7));
        layouts.observe(++term);
        assertThat(layouts.newest()).as("after an election").isSameAs(lost);

        term = ReplicatedLog.FIRST_TERM_AFTER_A_VOUCH;
        layouts.observe(term);

        assertThat(layouts.newest()).isNotSameAs(lost);
        assertThat(layouts.get(LayoutCache.Name.withoutHolds(version)))
                .isNotSameAs(lost)
                .isSameAs(layouts.newest());
    }

    @Test
    void usersOfALowerVersionReplaceThoseThatWereLost() {
        var cache = new UserCache(link);
        users = Users.AT_FIRST.after(
                new UserChange(UserChange.Kind.CREATE, "ana", Optional.empty(), Optional.of(ScramVerifier.of("x"))));
        assertThat(cache.noOlderThan(Duration.ZERO).find("ana")).isPresent();

        users = Users.AT_FIRST;

        assertThat(cache.noOlderThan(Duration.ZERO).find("ana")).isEmpty();
    }

    @Override
    public <Q, R> CompletableFuture<R> call(NodeId to, Endpoint<Q, R> endpoint, Q request) {
        var layout = new VersionLayout(new VersionLayout.Stamp(term, 1), Catalog.EMPTY, Dataflow.EMPTY);
        Object reply = endpoint.equals(ToCoordinator.USERS)
                ? users
                : Codec.encodeCompressed(layout.editsSince(VersionLayout.NONE));
        return CompletableFuture.completedFuture(endpoint.reply().cast(reply));
    }
}
