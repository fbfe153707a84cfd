/** One shard's single-threaded part of an epoch: applying each level, running the inputs, and scanning for fills. */
package dev.shunt.engine.shard;
