/** Tests of the system tables, with the real psql and JDBC driver, against PostgreSQL where the two should agree. */
package dev.shunt.system;
