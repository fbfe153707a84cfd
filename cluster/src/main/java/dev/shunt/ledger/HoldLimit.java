package dev.shunt.ledger;

import java.util.Optional;

/**
 * A hold's {@code --max-disk}, which lasts for as long as it is held.
 *
 * @param freedBecause present once it has reached that
 */
public record HoldLimit(long diskBytes, Optional<String> freedBecause) {}
