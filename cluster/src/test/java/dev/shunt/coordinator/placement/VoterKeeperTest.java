package dev.shunt.coordinator.placement;

import static dev.shunt.testing.Shapes.nodes;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.testing.Shapes;
import dev.shunt.topology.ClusterShape;
import dev.shunt.topology.MembershipState;
import dev.shunt.topology.NodeId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class VoterKeeperTest {
    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiter = '|', textBlock = """
            # case                                     | hosts     | voters | leader | usable    | gone | draining | expected
            one founder is joined by two               | aaa       | 0     | 0      | 012       | ''   | ''       | 012
            five members get five votes                | aaaaa     | 012   | 0      | 01234     | ''   | ''       | 01234
            an absent voter is waited for              | abcd      | 012   | 0      | 013       | ''   | ''       | 012
            a voter that is gone is replaced           | abcc      | 012   | 0      | 013       | 2    | ''       | 013
            on two hosts by any node                   | abba      | 012   | 0      | 013       | 2    | ''       | 013
            on three not so that one host has most     | abca      | 012   | 0      | 013       | 2    | ''       | 012
            nor among five                             | aabbca    | 01234 | 0      | 01235     | 4    | ''       | 01234
            never down to one for the sake of hosts    | aaabc     | 012   | 0      | 012       | 34   | ''       | 012
            or for one that leaves                     | aaaa      | 01    | 0      | 01        | 23   | 1        | 01
            three votes if one host would have three   | aaabc     | 01234 | 0      | 01234     | ''   | ''       | 034
            unless there is none to replace it         | abcde     | 01234 | 0      | 0123      | 4    | ''       | 01234
            four members keep the leader among three   | aaaaa     | 01234 | 4      | 01234     | ''   | 0        | 124
            and prefer those that answer               | aaaaa     | 01234 | 4      | 0234      | ''   | 0        | 234
            the leader gives up its own vote           | abcd      | 012   | 0      | 0123      | ''   | 0        | 123
            new hosts take votes from a crowded one    | aaabbbccc | 01234 | 0      | 012345678 | ''   | ''       | 01346
            no move to voters that mostly do not answer | aabca     | 01234 | 0      | 014       | ''   | 4        | 01234
            """)
    void choosesVoters(
            String name,
            String hosts,
            String voters,
            int leader,
            String usable,
            String gone,
            String draining,
            String expected) {
        ClusterShape shape = Shapes.onHosts(hosts);
        for (NodeId node : nodes(draining)) {
            shape = shape.with(node, MembershipState.DRAINING);
        }
        for (String from : List.of(voters, expected)) {
            assertThat(VoterKeeper.choose(
                            shape,
                            nodes(from),
                            new NodeId(leader),
                            nodes(usable),
                            node -> nodes(gone).contains(node)))
                    .isEqualTo(nodes(expected));
        }
    }

    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiter = '|', textBlock = """
            # case                               | hosts   | voters | down | wanted | steps
            from one to three                    | aaa     | 0      | ''   | 012    | 01 012
            from five to three, the leader last  | aaaaa   | 01234  | ''   | 234    | 0234 234
            a dead voter goes first              | aaaa    | 012    | 2    | 013    | 01 013
            a living one after its successor     | aaaa    | 012    | ''   | 013    | 0123 013
            one of two stays for its successor   | aaa     | 01     | ''   | 02     | 012 02
            no host has most on the way          | aabbcbb | 01234  | 23   | 01456  | 0134 01345 0145 01456
            not without a majority of the next   | aaaa    | 012    | 1    | 01     | ''
            nor if a voter is unknown            | abcd    | 01234  | 4    | 012    | ''
            """)
    void movesOneVoterAtATime(String name, String hosts, String voters, String down, String wanted, String steps) {
        var taken = new ArrayList<SortedSet<NodeId>>();
        for (Optional<SortedSet<NodeId>> now = Optional.of(nodes(voters)); now.isPresent(); ) {
            var caughtUp = new TreeSet<>(now.get());
            caughtUp.removeAll(nodes(down));
            now = VoterKeeper.stepTowards(Shapes.onHosts(hosts), now.get(), nodes(wanted), new NodeId(0), caughtUp);
            now.ifPresent(taken::add);
        }
        assertThat(taken)
                .isEqualTo(Arrays.stream(steps.split(" "))
                        .filter(step -> !step.isEmpty())
                        .map(Shapes::nodes)
                        .toList());
    }

    @ParameterizedTest
    @CsvSource({"aaabc, 034", "aaaaaabc, 067", "aabbc, 01234", "aaabb, 01234", "aaabcd, 01345"})
    void noneOfThreeHostsIsFoundedWithMostVoters(String hosts, String voters) {
        assertThat(Shapes.onHosts(hosts).firstVoters()).isEqualTo(nodes(voters));
    }

    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiter = '|', textBlock = """
            # case                               | voters | caught up | dead | expected
            one of three loses its vote          | 012    | 01        | 2    | 01
            not while another is catching up     | 012    | 0         | 2    | 012
            never down to one                    | 01     | 0         | 1    | 01
            five can do without                  | 01234  | 0123      | 4    | 01234
            of two dead among five, one goes     | 01234  | 012       | 34   | 0124
            and the other stays                  | 0124   | 012       | 4    | 0124
            """)
    void takesTheVoteOfADeadNode(String name, String voters, String caughtUp, String dead, String expected) {
        assertThat(VoterKeeper.withoutTheDead(nodes(voters), nodes(caughtUp), nodes(dead)::contains))
                .isEqualTo(nodes(expected));
    }
}
