package io.github.driftproof.internal.core;

/** How long a client waits before it doubts its door. That grows with the slowest recent answer. */
public final class Patience {
  public static final double LEAST = 0.5;
  public static final double PROBE_TIMEOUT = 0.2;

  private static final double MOST = 4.5;
  private static final double OVERDUE_AFTER = 0.15;

  /** Only quicker answers wear the slowness down, and never time alone. */
  private static final double HALF_LIFE = 2;

  /** For so long, a cross-check that failed doubles the time for the next. */
  private static final double CROSS_CHECK_MEMORY = 600;

  private final double lease;
  private double slowness;
  private double notedAt;
  private double failedLimit;
  private double failedAt;

  public Patience(double lease) {
    this.lease = lease;
  }

  public void answered(double began, double now) {
    slowness =
        Math.max(
            Math.min(now - began, MOST), slowness * Math.pow(0.5, (now - notedAt) / HALF_LIFE));
    notedAt = now;
  }

  /** Returns the time after which a late answer is worth a probe. */
  public double beforeProbe() {
    return Math.min(OVERDUE_AFTER + slowness, beforeDial());
  }

  /** Returns the time in which a sound door answers a probe. */
  public double forProbe() {
    return PROBE_TIMEOUT + slowness;
  }

  /** Returns the time after which silence is worth a handshake. */
  public double beforeDial() {
    return Math.min(Math.min(LEAST + 3 * slowness, MOST), lease / 4);
  }

  /** Returns the time for a probe that may wait behind events. */
  public double forCrossCheck(double least, double now) {
    return Math.max(least, now - failedAt < CROSS_CHECK_MEMORY ? 2 * failedLimit : 0);
  }

  public void crossCheckFailed(double limit, double now) {
    failedLimit = limit;
    failedAt = now;
  }

  public boolean answersAreSlow() {
    return slowness > PROBE_TIMEOUT;
  }
}
