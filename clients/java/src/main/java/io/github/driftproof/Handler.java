package io.github.driftproof;

/**
 * Works on one lease, block or share, on a thread of its own. Returning flushes and releases it.
 *
 * <p>Return soon after it is {@linkplain Holding#isDraining draining}. If a handler returns or
 * throws before then, the pool deals the shard again, and what it threw is logged. Should the shard
 * come back here, the next call is delayed, longer each time, up to 30 s.
 *
 * @param <T> what it works on
 */
@FunctionalInterface
public interface Handler<T> {
  /** Does the work. */
  void handle(T held) throws Exception;
}
