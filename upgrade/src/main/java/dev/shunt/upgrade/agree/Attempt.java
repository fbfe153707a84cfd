package dev.shunt.upgrade.agree;

import dev.shunt.log.trust.LogPosition;
import dev.shunt.log.trust.VoterSet;
import dev.shunt.transport.Founding;
import java.util.Optional;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A conversion of the old log up to one position. It founds a cluster of its own, so if the old release runs again and takes
 * writes, nothing of this attempt can pass for the next one's.
 *
 * @param voters the old log's at that position, and a third if those are two. They are the new log's first. Unknown to a node that only heard the founding
 */
public record Attempt(LogPosition from, VoterSet voters, Provenance provenance) {
    private static final Pattern TOKEN = Pattern.compile("from-(\\d+)\\.(-?\\d+)-(graph|token)-(.*)");

    /** The inverse of {@link #founding}. Empty for a cluster that was founded by this release. */
    public static Optional<Attempt> behind(Founding founding) {
        if (!(founding instanceof Founding.Known known)) {
            return Optional.empty();
        }
        Optional<LogPosition> from = Optional.empty();
        Optional<String> graph = Optional.empty();
        var tokens = new TreeSet<String>();
        for (String token : known.tokens()) {
            Matcher parts = TOKEN.matcher(token);
            if (!parts.matches()) {
                return Optional.empty();
            }
            from = Optional.of(new LogPosition(Long.parseLong(parts.group(1)), Long.parseLong(parts.group(2))));
            if (parts.group(3).equals("token")) {
                tokens.add(parts.group(4));
            } else if (!parts.group(4).isEmpty()) {
                graph = Optional.of(parts.group(4));
            }
        }
        var provenance = new Provenance(tokens, graph);
        return from.map(position -> new Attempt(position, VoterSet.UNKNOWN, provenance));
    }

    /** It is all that a node which was down can ask the others for, long after they have forgotten the conversion. */
    public Founding.Known founding() {
        String prefix = "from-%s.%s-".formatted(from.term(), from.index());
        return new Founding.Known(Stream.concat(
                        Stream.of("graph-" + provenance.graph().orElse("")).filter(_ -> !provenance.wasNamedAtBirth()),
                        provenance.tokens().stream().map(token -> "token-" + token))
                .map(token -> prefix + token)
                .collect(Collectors.toCollection(TreeSet::new)));
    }

    /** Two nodes may have proposed it, each with its own tokens. */
    public boolean isSameAs(Attempt other) {
        return founding().admits(other.founding());
    }
}
