package io.github.driftproof.internal.core;

import java.util.function.LongSupplier;

/**
 * A clock in nanoseconds that also counts the time for which the machine was suspended.
 *
 * <p>{@link System#nanoTime} stands still meanwhile, and Java cannot read CLOCK_BOOTTIME. But the
 * kernel adds the same time to the wall clock, which may have been set too. So a jump of that one
 * either way can hide a sleep of any length, and counts for the longest lease. A jump for another
 * reason only costs a renewal.
 */
public final class SleepAwareClock implements LongSupplier {
  private static final long MILLISECOND = 1_000_000;
  private static final long TOLERANCE = 2 * MILLISECOND;
  private static final long LONGEST_LEASE = 3_600_000 * MILLISECOND;

  /** On some systems the two clocks run at different rates. */
  private static final long MOST_DRIFT = 100 * MILLISECOND;

  private final LongSupplier monotonicNanos;
  private final LongSupplier wallMillis;
  private final long tolerance;
  private long lead;
  private long slept;

  /** Takes the two clocks, and the length of the wall clock's ticks. */
  public SleepAwareClock(LongSupplier monotonicNanos, LongSupplier wallMillis, int tickMillis) {
    this.monotonicNanos = monotonicNanos;
    this.wallMillis = wallMillis;
    tolerance = TOLERANCE + 2 * tickMillis * MILLISECOND;
    lead = wallMillis.getAsLong() * MILLISECOND - monotonicNanos.getAsLong();
  }

  @Override
  public long getAsLong() {
    while (true) {
      long now = monotonicNanos.getAsLong();
      long jump = wallMillis.getAsLong() * MILLISECOND - now - lead;
      if (Math.abs(jump) <= tolerance) {
        return now + slept;
      }
      // A pause of the thread between the two readings is no jump.
      if (monotonicNanos.getAsLong() - now <= MILLISECOND) {
        lead += jump;
        slept += Math.abs(jump) > MOST_DRIFT ? LONGEST_LEASE : Math.max(jump, 0);
      }
    }
  }
}
