/**
 * SQL types and their values, in memory, as text and as bytes.
 *
 * <p>A value describes itself by its Java class, so storage needs no schema: {@code Long} for all three integer types,
 * {@code BigDecimal}, {@code Double}, {@code String}, {@code Boolean}, {@link Date}, {@link Timestamp},
 * {@link Interval}, a {@link Datum} for each other type, and {@code null} for NULL. A row is an {@code Object[]} that is never changed once passed on.
 *
 * <p>A new type needs a constant in {@link Type.Kind}, which describes it, and if its values are new, a {@link Datum}.
 */
package dev.shunt.value;
