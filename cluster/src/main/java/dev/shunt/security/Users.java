package dev.shunt.security;

import dev.shunt.algebra.Grant;
import dev.shunt.security.scram.ScramVerifier;
import dev.shunt.value.Since;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Every user and group, in order of name. The founder is always there and always an admin, so that somebody is.
 *
 * @param droppedNames of the users and groups that were dropped, for as long as the graph grants to them, or a restore is unfinished
 * @param lastChanges the ids of the requests that made the last versions, the newest last
 */
public record Users(
        long version,
        List<Account> accounts,
        @Since(Users.DROPPED_NAMES_LEVEL) Optional<List<String>> droppedNames,
        @Since(Users.LAST_CHANGES_LEVEL) Optional<List<Long>> lastChanges) {
    public static final int DROPPED_NAMES_LEVEL = 5;

    /** From this level on, no name that was dropped under an earlier one can be missing from those. */
    public static final int ALL_DROPPED_NAMES_LEVEL = 6;

    public static final int LAST_CHANGES_LEVEL = 5;
    public static final String FOUNDER = "shunt";
    public static final Users AT_FIRST = new Users(0, List.of(new Account(FOUNDER, 0, Role.ADMIN, Optional.empty())));

    private static final int MAX_USERS = 1_000;
    private static final int CHANGES_REMEMBERED = 128;
    private static final Pattern NAME = Pattern.compile("\\w[\\w.@-]{0,62}");

    public Users(long version, List<Account> accounts) {
        this(version, accounts, Optional.empty());
    }

    public Users(long version, List<Account> accounts, Optional<List<String>> droppedNames) {
        this(version, accounts, droppedNames, Optional.empty());
    }

    /**
     * One user, or one group, which SQL calls a role.
     *
     * @param since the version that created it, which tells it from a dropped user of the same name
     * @param verifier absent while the founder still has the first password, which is in each node's credentials
     * @param groups those that it is a member of
     */
    public record Account(
            String name, long since, Role role, Optional<ScramVerifier> verifier, List<String> groups, boolean group) {
        /** The backups of earlier releases list no groups. */
        public Account {
            groups = groups == null ? List.of() : groups;
        }

        /** A user who is in no group. */
        public Account(String name, long since, Role role, Optional<ScramVerifier> verifier) {
            this(name, since, role, verifier, List.of(), false);
        }

        /** The names by which a grant reaches this user. */
        public Set<String> grantees() {
            var names = new HashSet<>(groups);
            names.add(name);
            names.add(Grant.PUBLIC);
            if (role.includes(Role.READ)) {
                names.add(Role.READ.sqlName());
            }
            return names;
        }

        private Account with(Role other, List<String> others) {
            return new Account(name, since, other, verifier, others, group);
        }

        private Account without(List<String> left) {
            return with(
                    role, groups.stream().filter(each -> !left.contains(each)).toList());
        }
    }

    /** Never a group, so that nobody can log in as one. */
    public Optional<Account> find(String name) {
        return named(name).filter(account -> !account.group);
    }

    private Optional<Account> named(String name) {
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
                        .toList(),
                droppedNames,
                lastChanges);
    }

    /** The next version, in which those grantees that have no account count as dropped; or this one, if they all do already. */
    public Users withUnknownAsDropped(Set<String> grantees) {
        List<String> known = droppedNames.orElse(List.of());
        List<String> unknown = grantees.stream()
                .filter(name -> named(name).isEmpty() && !known.contains(name))
                .filter(name -> Role.named(name).isEmpty() && !name.equals(Grant.PUBLIC))
                .sorted()
                .toList();
        return unknown.isEmpty()
                ? this
                : new Users(
                        version + 1,
                        accounts,
                        Optional.of(
                                Stream.concat(known.stream(), unknown.stream()).toList()));
    }

    /** Notes the request that has made these of the version before. */
    public Users madeBy(long changeId, Users before) {
        List<Long> earlier = before.lastChanges.orElse(List.of());
        List<Long> ids = Stream.concat(earlier.stream(), Stream.of(changeId))
                .skip(Math.max(0, earlier.size() + 1 - CHANGES_REMEMBERED))
                .toList();
        return new Users(version, accounts, droppedNames, Optional.of(ids));
    }

    /** Empty if that version is yet to come, or its request is not remembered. */
    public Optional<Long> changeThatMade(long earlierVersion) {
        long age = version - earlierVersion;
        return lastChanges
                .filter(ids -> age >= 0 && age < ids.size())
                .map(ids -> ids.reversed().get((int) age));
    }

    /** For a graph without grants. */
    public Users after(UserChange change) {
        return after(change, _ -> false);
    }

    /** Outside a restore. */
    public Users after(UserChange change, Predicate<String> hasGrants) {
        return after(change, hasGrants, false);
    }

    /** The next version. Throws if the change cannot be made. {@code hasGrants} says whether the graph or an unfinished migration grants to a name. */
    public Users after(UserChange change, Predicate<String> hasGrants, boolean inRestore) {
        Optional<Account> before = named(change.name());
        Optional<Account> after = switch (change.kind()) {
            case CREATE -> Optional.of(created(change, before));
            case CREATE_GROUP -> Optional.of(createdGroup(change.name(), before));
            case ALTER -> Optional.of(altered(change, user(change)));
            case GRANT -> Optional.of(granted(change, user(change)));
            case REVOKE -> Optional.of(revoked(change, user(change)));
            case DROP -> {
                if (before.isEmpty()) {
                    throw missing(change);
                }
                yield Optional.empty();
            }
            case DROP_IF_EXISTS -> Optional.empty();
            case REMEMBER_DROPPED -> before;
        };
        if (change.name().equals(FOUNDER) && !after.map(Account::role).equals(Optional.of(Role.ADMIN))) {
            throw new SqlException(SqlState.INSUFFICIENT_PRIVILEGE, "user " + FOUNDER + " always stays an admin");
        }
        var next = new ArrayList<>(accounts);
        before.ifPresent(next::remove);
        after.ifPresent(next::add);
        if (after.isEmpty()) {
            next.replaceAll(account -> account.without(List.of(change.name())));
        }
        if (next.size() > MAX_USERS) {
            throw new SqlException(SqlState.LIMIT_EXCEEDED, "a cluster may have " + MAX_USERS + " users and roles");
        }
        next.sort(Comparator.comparing(Account::name));
        boolean isDropped =
                after.isEmpty() && (before.isPresent() || change.kind() == UserChange.Kind.REMEMBER_DROPPED);
        List<String> dropped = Stream.concat(
                        droppedNames.stream().flatMap(List::stream),
                        Stream.of(change.name()).filter(_ -> isDropped))
                .distinct()
                .filter(name -> inRestore || hasGrants.test(name))
                .collect(Collectors.toCollection(ArrayList::new));
        if (after.isPresent() && dropped.remove(change.name()) && hasGrants.test(change.name())) {
            throw new SqlException(
                    SqlState.NOT_IN_PREREQUISITE_STATE,
                    ("the graph, or a migration that has not ended, still has grants to the dropped user or role \"%s\", which a new one of that name would inherit;"
                                    + " delete those and apply first, or choose another name")
                            .formatted(change.name()));
        }
        return new Users(
                version + 1,
                List.copyOf(next),
                Optional.of(List.copyOf(dropped)).filter(names -> !names.isEmpty()));
    }

    private Account created(UserChange change, Optional<Account> existing) {
        requireValid(change.name());
        if (change.verifier().isEmpty()) {
            throw new SqlException(SqlState.INVALID_PARAMETER_VALUE, "a new user needs a PASSWORD");
        } else if (existing.isEmpty()) {
            return new Account(
                    change.name(),
                    version + 1,
                    change.role().orElse(Role.NONE),
                    change.verifier(),
                    joined(List.of(), change),
                    false);
        }

        // The salt is random, so only a repeat of the very same request, after a failover, has an equal verifier.
        return existing.filter(account -> account.verifier.equals(change.verifier()))
                .orElseThrow(() -> duplicate(existing.get()));
    }

    /** A request may be repeated after a failover, so a group that is there already is no error. */
    private Account createdGroup(String name, Optional<Account> existing) {
        requireValid(name);
        if (Role.named(name).isPresent() || name.equals(Grant.PUBLIC)) {
            throw new SqlException(SqlState.DUPLICATE_OBJECT, "role \"" + name + "\" is built in");
        } else if (existing.isPresent() && !existing.get().group) {
            throw duplicate(existing.get());
        }
        return existing.orElseGet(() -> new Account(name, version + 1, Role.NONE, Optional.empty(), List.of(), true));
    }

    /** Roles that are given replace all that the user had. */
    private Account altered(UserChange change, Account account) {
        boolean setsRoles = change.role().isPresent() || !change.groups().isEmpty();
        return new Account(
                account.name,
                account.since,
                setsRoles ? change.role().orElse(Role.NONE) : account.role,
                change.verifier().or(account::verifier),
                setsRoles ? joined(List.of(), change) : account.groups,
                false);
    }

    private Account granted(UserChange change, Account account) {
        return account.with(
                change.role().filter(role -> role.includes(account.role)).orElse(account.role),
                joined(account.groups, change));
    }

    private Account revoked(UserChange change, Account account) {
        change.groups().forEach(this::requireGroup);
        Optional<Role> held = change.role().filter(account.role::includes);
        if (held.isPresent() && held.get() != account.role) {
            throw new SqlException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "user \"%s\" has the role %s, which includes %s; revoke that"
                            .formatted(
                                    account.name,
                                    account.role.sqlName(),
                                    held.get().sqlName()));
        }
        return account.with(held.isPresent() ? Role.NONE : account.role, account.groups)
                .without(change.groups());
    }

    private List<String> joined(List<String> groups, UserChange change) {
        change.groups().forEach(this::requireGroup);
        return Stream.concat(groups.stream(), change.groups().stream())
                .distinct()
                .sorted()
                .toList();
    }

    private void requireGroup(String name) {
        if (named(name).filter(Account::group).isEmpty()) {
            throw new SqlException(
                    SqlState.UNDEFINED_OBJECT,
                    "role \"%s\" does not exist; there are read, write, migrate, admin and those of CREATE ROLE"
                            .formatted(name));
        }
    }

    private Account user(UserChange change) {
        if (named(change.name()).filter(Account::group).isPresent()) {
            throw new SqlException(
                    SqlState.WRONG_OBJECT_TYPE,
                    "\"%s\" is a role, and only a user can have a password or roles".formatted(change.name()));
        }
        return find(change.name()).orElseThrow(() -> missing(change));
    }

    private static void requireValid(String name) {
        if (!NAME.matcher(name).matches()) {
            throw new SqlException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "a user's name is up to 63 letters, digits and any of _ . @ -, and so is a role's");
        }
    }

    private static SqlException duplicate(Account account) {
        return new SqlException(
                SqlState.DUPLICATE_OBJECT,
                "%s \"%s\" already exists".formatted(account.group ? "role" : "user", account.name));
    }

    private static SqlException missing(UserChange change) {
        return new SqlException(SqlState.UNDEFINED_OBJECT, "user \"" + change.name() + "\" does not exist");
    }
}
