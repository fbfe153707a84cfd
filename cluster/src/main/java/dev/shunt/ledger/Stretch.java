package dev.shunt.ledger;

import dev.shunt.database.CommitPoint;
import dev.shunt.protocol.Portion;
import java.util.List;

/** The writes of one epoch. Reads may see its end only if that is also the end of a transaction. */
public record Stretch(List<Portion> portions, long rows, CommitPoint end, boolean endsTransaction) {}
