package io.github.driftproof.internal.core;

/**
 * Notices a network that carries renewals and not appends, as one does that drops full packets.
 *
 * <p>An append that waits could mean a slow service. So once streams keep failing, a large probe
 * goes in their place. Only time in which renewals are confirmed counts.
 */
public final class PathCheck {
  public static final String ADVICE =
      "renewals are confirmed, but no connection carries appends: check the network's MTU";

  /** What to do after a renewal. */
  public enum Verdict {
    GO_ON,
    WARN,
    GIVE_UP
  }

  /** This is longer than a change of door takes. */
  private static final double DOUBT_AFTER = 5;

  private static final double LEAST_PATIENCE = 10;

  private final double lease;
  private boolean inDoubt;
  private double silentSince = Double.POSITIVE_INFINITY;
  private double brokenFor;
  private double countedAt;

  public PathCheck(double lease) {
    this.lease = lease;
  }

  public boolean isInDoubt() {
    return inDoubt;
  }

  public void worked() {
    inDoubt = false;
    silentSince = Double.POSITIVE_INFINITY;
    brokenFor = 0;
  }

  public void failed(double waitingSince, double now) {
    if (!inDoubt) {
      silentSince = Math.min(silentSince, waitingSince);
      countedAt = now;
      inDoubt = now - silentSince >= DOUBT_AFTER;
    }
  }

  /**
   * Takes a confirmation, and says whether the shards must go to a worker that can store their
   * events.
   */
  public Verdict renewed(double now) {
    if (!inDoubt) {
      return Verdict.GO_ON;
    }
    double before = brokenFor;
    brokenFor += Math.min(now - countedAt, lease / 2);
    countedAt = now;
    if (brokenFor >= Math.max(LEAST_PATIENCE, 3 * lease)) {
      return Verdict.GIVE_UP;
    }
    return before < lease && lease <= brokenFor ? Verdict.WARN : Verdict.GO_ON;
  }
}
