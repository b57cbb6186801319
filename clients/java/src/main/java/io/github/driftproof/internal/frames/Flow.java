package io.github.driftproof.internal.frames;

/**
 * Says how much may be sent to one storage set, and when. It obeys the credit and the pause of the
 * door's latest answer, and has no pacing of its own. Sizes are costs, and times are seconds.
 */
public final class Flow {
  /** A credit that has gone unused for this long no longer holds. */
  private static final double IDLE = 1.5;

  private static final double LEAST_AFTER_REFUSAL = 0.008;

  private int credit = Credit.MOST;
  private double pause;
  private long mark;
  private long unanswered;
  private double answeredAt = Double.NEGATIVE_INFINITY;

  /** Says whether nothing can be sent before another answer. */
  public boolean awaitsAnswer() {
    return unanswered > 0 && (pause > 0 || unanswered >= credit);
  }

  /** Returns what is left of the pause, once all is answered. */
  public double rest(double now) {
    return Math.max(answeredAt + pause - now, 0);
  }

  /** Returns what may go now, in one write. The last batch of that may pass it. */
  public long room(int firstCredit, double now) {
    if (unanswered == 0 && now - answeredAt >= IDLE) {
      credit = Math.min(credit, firstCredit);
    }
    return awaitsAnswer() || rest(now) > 0 ? 0 : Math.max(credit - unanswered, 1);
  }

  /** Returns the mark for a batch that is sent for the first time. */
  public long mark() {
    return mark;
  }

  public void sent(long cost) {
    unanswered += cost;
  }

  public void answered(long cost, Credit told, double now) {
    unanswered -= cost;
    credit = told.bytes();
    pause = told.pause();
    mark = told.mark();
    answeredAt = now;
  }

  /**
   * Returns how long to wait before sending again what was refused, or 0 if the door has not said.
   */
  public double afterRefusal() {
    return pause > 0 ? Math.max(pause, LEAST_AFTER_REFUSAL) : 0;
  }
}
