package io.github.driftproof.internal.core;

import java.util.HashMap;
import java.util.Map;

/** Delays the handler of a shard that keeps coming back to a worker whose handler returns early. */
public final class Restarts {
  private static final double FIRST_DELAY = 0.1;
  private static final double LONGEST_DELAY = 30;

  /** A handler that ran this long was not failing, however it ended. */
  private static final double HEALTHY_RUN = 60;

  private record Failure(long token, double delay, double at) {}

  private final Map<String, Failure> failures = new HashMap<>();

  /**
   * Returns how long a grant's handler must still wait, for a share of the delay. The pool's own
   * delay counts toward it.
   */
  public double remaining(String shard, long token, double share, double now) {
    Failure last = before(shard, token);
    return last == null ? 0 : Math.max(last.at + share * last.delay - now, 0);
  }

  /** Notes that a handler has returned though its lease was not draining. */
  public void failed(String shard, long token, double began, double now) {
    Failure last = before(shard, token);
    double delay =
        last == null || now - began >= HEALTHY_RUN
            ? FIRST_DELAY
            : Math.min(2 * last.delay, LONGEST_DELAY);
    failures.put(shard, new Failure(token, delay, now));
  }

  public void drained(String shard) {
    failures.remove(shard);
  }

  /** Returns the shard's last failure here, unless another worker has had it since. */
  private Failure before(String shard, long token) {
    Failure last = failures.get(shard);
    return last != null && last.token + 1 == token ? last : null;
  }
}
