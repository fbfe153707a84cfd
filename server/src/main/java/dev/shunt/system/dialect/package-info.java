/**
 * Queries of PostgreSQL's catalogs use arrays, records, OID types and functions that Shunt's SQL does not have. This
 * rewrites each such construct into SQL that it does have, so that none of them need be known to views or to the binder.
 */
package dev.shunt.system.dialect;
