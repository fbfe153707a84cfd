package dev.shunt.operator.join;

import dev.shunt.work.WorkContext;

/** Carries out lookups for one cursor. */
interface RowFinder {
    FoundRows find(LookupSide lookup, AskedKeys asked, WorkContext work);
}
