package dev.shunt.client;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** A URL's {@code sslmode} and {@code sslrootcert}. As in libpq, they win over PGSSLMODE and PGSSLROOTCERT. */
public record TlsOptions(Map<String, String> given) {
    public static final TlsOptions UNSTATED = new TlsOptions(Map.of());

    private static final String MODE = "sslmode";
    private static final String AUTHORITY = "sslrootcert";
    private static final List<String> MODES =
            List.of("disable", "allow", "prefer", "require", "verify-ca", "verify-full");

    /** For a cluster that is known to have no TLS, whatever the environment asks of others. */
    static TlsOptions forLocalCluster() {
        return System.getenv("PGSSLMODE") == null ? UNSTATED : new TlsOptions(Map.of(MODE, "disable"));
    }

    static TlsOptions parse(String query) {
        var given = new TreeMap<String, String>();
        for (String parameter : query.split("&", -1)) {
            String[] parts = parameter.split("=", 2);
            if (parts.length < 2 || !Arrays.asList(MODE, AUTHORITY).contains(parts[0])) {
                throw new IllegalArgumentException("the URL's parameters can be " + MODE + " and " + AUTHORITY);
            }
            given.put(parts[0], parts[1]);
        }
        return new TlsOptions(given);
    }

    boolean statesMode() {
        return option(MODE, "PGSSLMODE").isPresent();
    }

    boolean statesAuthority() {
        return option(AUTHORITY, "PGSSLROOTCERT").isPresent();
    }

    void addTo(Properties driver, String modeUnlessStated) {
        Optional<String> authority = option(AUTHORITY, "PGSSLROOTCERT");
        String mode = option(MODE, "PGSSLMODE").orElse(modeUnlessStated);
        if (!MODES.contains(mode)) {
            throw new IllegalArgumentException(MODE + " is one of " + String.join(", ", MODES) + ", and not " + mode);
        }
        authority.ifPresent(file -> driver.setProperty(AUTHORITY, file));
        // Whoever names an authority gets it checked by libpq, but not by the driver.
        driver.setProperty(MODE, mode.equals("require") && authority.isPresent() ? "verify-ca" : mode);
    }

    /** The end of a URL. */
    String query() {
        return given.isEmpty()
                ? ""
                : given.entrySet().stream()
                        .map(option -> option.getKey() + "=" + option.getValue())
                        .collect(Collectors.joining("&", "?", ""));
    }

    private Optional<String> option(String name, String variable) {
        return Optional.ofNullable(given.getOrDefault(name, System.getenv(variable)))
                .filter(value -> !value.isEmpty());
    }
}
