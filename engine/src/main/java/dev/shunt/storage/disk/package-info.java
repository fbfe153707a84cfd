/**
 * A replica's RocksDB, which changes only by ingesting checkpoint files and so is always exactly at one of them. No
 * native object leaves this package, and none is freed while a thread can be inside it.
 */
package dev.shunt.storage.disk;
