/**
 * The system tables: the schemas {@code shunt}, {@code pg_catalog} and {@code information_schema}. A few tables are
 * filled from the cluster when a query reads them. All others are views over those, written in SQL among the resources,
 * and the ordinary binder and query runner serve both.
 */
package dev.shunt.system;
