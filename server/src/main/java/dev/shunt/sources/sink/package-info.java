/** What all sources share: their records in the log, and committing rows together with a position. */
package dev.shunt.sources.sink;
