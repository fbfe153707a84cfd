package dev.shunt.admin;

import dev.shunt.security.Role;
import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/** The least role that may run a command of {@link Protocol}. Without it only an admin may, and a test fails. */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.FIELD)
public @interface Needs {
    Role value();
}
