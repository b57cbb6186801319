package io.github.driftproof;

import java.time.Duration;

/**
 * How long some events took to be stored. See {@link ClientBuilder#onWait}.
 *
 * @param name that of their shard, block, share or inbox
 * @param events how many they were, which is 0 if only a cursor was saved
 * @param took from when the client took the first of them until it knew that they were stored
 */
public record Wait(String name, int events, Duration took) {}
