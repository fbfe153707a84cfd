package dev.shunt.security;

import dev.shunt.security.scram.ScramVerifier;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

/** Every user, in order of name. The founder is always there and always an admin, so that somebody is. */
public record Users(long version, List<Account> accounts) {
    public static final String FOUNDER = "shunt";
    public static final Users AT_FIRST = new Users(0, List.of(new Account(FOUNDER, 0, Role.ADMIN, Optional.empty())));

    private static final int MAX_USERS = 1_000;
    private static final Pattern NAME = Pattern.compile("\\w[\\w.@-]{0,62}");

    /**
     * One user.
     *
     * @param since the version that created it, which tells it from a dropped user of the same name
     * @param verifier absent while the founder still has the first password, which is in each node's credentials
     */
    public record Account(String name, long since, Role role, Optional<ScramVerifier> verifier) {}

    public Optional<Account> find(String name) {
        return accounts.stream().filter(account -> account.name.equals(name)).findAny();
    }

    /** As if the founder's password had never been changed. */
    public Users withFirstPassword() {
        return new Users(
                version,
                accounts.stream()
                        .map(account -> account.name.equals(FOUNDER)
                                ? new Account(FOUNDER, account.since, account.role, Optional.empty())
                                : account)
                        .toList());
    }

    /** The next version. Throws if the change cannot be made. */
    public Users after(UserChange change) {
        Optional<Account> before = find(change.name());
        Optional<Account> after = switch (change.kind()) {
            case CREATE -> Optional.of(created(change, before));
            case ALTER -> Optional.of(altered(change, before.orElseThrow(() -> missing(change))));
            case DROP -> {
                if (before.isEmpty()) {
                    throw missing(change);
                }
                yield Optional.empty();
            }
            case DROP_IF_EXISTS -> Optional.empty();
        };
        if (change.name().equals(FOUNDER) && !after.map(Account::role).equals(Optional.of(Role.ADMIN))) {
            throw new SqlException(SqlState.INSUFFICIENT_PRIVILEGE, "user " + FOUNDER + " always stays an admin");
        }
        var next = new ArrayList<>(accounts);
        before.ifPresent(next::remove);
        after.ifPresent(next::add);
        if (next.size() > MAX_USERS) {
            throw new SqlException(SqlState.LIMIT_EXCEEDED, "a cluster may have " + MAX_USERS + " users");
        }
        next.sort(Comparator.comparing(Account::name));
        return new Users(version + 1, List.copyOf(next));
    }

    private Account created(UserChange change, Optional<Account> existing) {
        if (!NAME.matcher(change.name()).matches()) {
            throw new SqlException(
                    SqlState.INVALID_PARAMETER_VALUE, "a user's name is up to 63 letters, digits and any of _ . @ -");
        } else if (change.verifier().isEmpty()) {
            throw new SqlException(SqlState.INVALID_PARAMETER_VALUE, "a new user needs a PASSWORD");
        } else if (existing.isEmpty()) {
            return new Account(change.name(), version + 1, change.role().orElse(Role.READ), change.verifier());
        }
        // The salt is random, so only a repeat of the very same request, after a failover, has an equal verifier.
        return existing.filter(account -> account.verifier.equals(change.verifier()))
                .orElseThrow(() ->
                        new SqlException(SqlState.DUPLICATE_OBJECT, "user \"" + change.name() + "\" already exists"));
    }

    private static Account altered(UserChange change, Account account) {
        return new Account(
                account.name,
                account.since,
                change.role().orElse(account.role),
                change.verifier().or(account::verifier));
    }

    private static SqlException missing(UserChange change) {
        return new SqlException(SqlState.UNDEFINED_OBJECT, "user \"" + change.name() + "\" does not exist");
    }
}
