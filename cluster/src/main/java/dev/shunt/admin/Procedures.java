package dev.shunt.admin;

import dev.shunt.security.Role;
import java.lang.reflect.Field;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Finds a {@link Procedure} by the name that a client sent. */
public final class Procedures {
    private static final Map<String, Procedure<?, ?>> BY_NAME = Stream.of(
                    MigrationApi.class,
                    StatusApi.class,
                    MembershipApi.class,
                    RecoveryApi.class,
                    UserApi.class,
                    SourceApi.class,
                    ExpiryApi.class,
                    InspectionApi.class,
                    Backup.class,
                    FileBackup.class)
            .flatMap(api -> Stream.of(api.getFields()))
            .filter(field -> field.getType() == Procedure.class)
            .map(Procedures::valueOf)
            .collect(Collectors.toUnmodifiableMap(Procedure::name, procedure -> procedure));

    private Procedures() {}

    public static List<Procedure<?, ?>> all() {
        return List.copyOf(BY_NAME.values());
    }

    /** A name that is not known here is for admins alone. */
    public static Role roleFor(String name) {
        return BY_NAME.containsKey(name) ? BY_NAME.get(name).role() : Role.ADMIN;
    }

    private static Procedure<?, ?> valueOf(Field constant) {
        try {
            return (Procedure<?, ?>) constant.get(null);
        } catch (IllegalAccessException e) {
            throw new LinkageError("An interface's constants are public", e);
        }
    }
}
