/** Avro, and the schema registry that has its schemas. Records are read into the trees that JSON gives, so all else is shared with that. */
package dev.shunt.sources.avro;
