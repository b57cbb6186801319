package io.github.driftproof;

/**
 * An event for one shard of a {@link Block}.
 *
 * @param shard the shard's index in the pool
 * @param message the event
 */
public record Item(int shard, Message message) {}
