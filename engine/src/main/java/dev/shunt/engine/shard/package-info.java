/** One shard's single-threaded part of an epoch: applying each level, running the inputs, and attaching backfills. */
package dev.shunt.engine.shard;
