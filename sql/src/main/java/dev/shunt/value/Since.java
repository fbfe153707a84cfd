package dev.shunt.value;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks something that is stored or sent, and that releases before this feature level cannot read: an enum's constant, a
 * case of a sealed interface, an endpoint, or a record's component. Such a component is an {@code Optional}, and is left out
 * of the bytes while it is empty. See "Changing a format" in CONTRIBUTING.md.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target({ElementType.TYPE, ElementType.FIELD})
public @interface Since {
    int value();
}
