package io.github.driftproof;

/**
 * A shard's holder and its stream.
 *
 * @param shard its name
 * @param held whether it has a holder
 * @param worker the holder's label
 * @param token that of the latest grant, or 0 if there was none
 * @param first the number of the first event that is kept
 * @param next the number that the next event gets
 * @param cursor that of the last append
 * @param waiters how many acquires are queued for it
 */
public record ShardInfo(
    String shard,
    boolean held,
    String worker,
    long token,
    long first,
    long next,
    Cursor cursor,
    int waiters) {}
