package io.github.driftproof.internal.core;

/**
 * Spaces out a client's dials, so that a fleet's handshakes cannot swamp the doors that are left.
 * Each dial triples the pause before the next, unless it ends at once.
 */
public final class Backoff {
  public static final double FIRST = 0.25;
  public static final double LONGEST = 16;

  private double pause;
  private double dialledAt = Double.NEGATIVE_INFINITY;
  private boolean due = true;

  /**
   * Returns how long the next dial must still wait: a share of the pause, but no more than {@code
   * most}.
   */
  public double remaining(double now, double share, double most) {
    return due ? 0 : dialledAt + Math.min(share * pause, most) - now;
  }

  public void dialled(double now) {
    pause = isCalm(now) ? FIRST : Math.min(Math.max(3 * pause, FIRST), LONGEST);
    dialledAt = now;
    due = false;
  }

  /**
   * Notes that the connection has ended. All of that door's clients may dial now, so the next door
   * gets longer to answer.
   */
  public void lost(double now) {
    if (isCalm(now) || pause < 2 * FIRST) {
      pause = 2 * FIRST;
      dialledAt = now;
      due = true;
    }
  }

  /**
   * Takes back the latest dial if it was answered or refused at once. Such a door has time to
   * spare.
   */
  public void ended(double began, double now) {
    if (began == dialledAt && now - began < FIRST) {
      pause /= 3;
      due = true;
    }
  }

  private boolean isCalm(double now) {
    return now - dialledAt > 2 * pause + 2;
  }
}
