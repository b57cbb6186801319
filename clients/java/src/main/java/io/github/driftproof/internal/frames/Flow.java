package io.github.driftproof.internal.frames;

/**
 * Says how much may be sent to one storage set, and when. It obeys the credit and the pause of the
 * door's latest answer, as the Go package {@code internal/pace} does. Sizes are costs, and times
 * are seconds.
 */
public final class Flow {
  /** What a door has said no longer holds once the client has been idle for this long. */
  static final double HORIZON = 1.5;

  /** An answer is overdue once it has taken this much longer than distance explains. */
  static final double SHORT_QUEUE = 0.02;

  /** Behind so much, waiting for an overdue answer would only empty the pipeline. */
  private static final int LARGE_FLIGHT = 64 << 10;

  private static final double LEAST_AFTER_REFUSAL = 0.008;

  /** This is null until the door has answered. */
  private Credit told;

  private long mark;
  private long unanswered;

  /** When the latest answer came, or a request was sent while none was unanswered. */
  private double movedAt;

  private double resumeAt;

  /** Says whether nothing can be sent before another answer, whatever the time. */
  public boolean awaitsAnswer() {
    return unanswered > 0 && told != null && (told.pause() > 0 || unanswered >= told.bytes());
  }

  /** Returns what is left of the pause. */
  public double rest(double now) {
    return Math.max(resumeAt - now, 0);
  }

  /**
   * Returns what may go now, in one write, whose last batch may pass it. Behind an overdue answer
   * appends gather, since a door's word comes too late for a sudden overload. The distance is the
   * time of the quickest renewal.
   */
  public long room(int firstCredit, double distance, double now) {
    if (unanswered == 0 && now - Math.max(movedAt, resumeAt) >= HORIZON) {
      told = null;
    }
    long credit = told == null ? firstCredit : told.bytes();
    if (unanswered == 0) {
      return rest(now) > 0 ? 0 : Math.max(credit, 1);
    }
    boolean overdue = unanswered < LARGE_FLIGHT && now - movedAt >= 2 * distance + SHORT_QUEUE;
    return overdue || awaitsAnswer() ? 0 : Math.max(credit - unanswered, 0);
  }

  /** Returns the mark for a batch that is sent for the first time. */
  public long mark() {
    return mark;
  }

  public void sent(long cost, double now) {
    movedAt = unanswered == 0 ? now : movedAt;
    unanswered += cost;
  }

  public void answered(long cost, Credit latest, double now) {
    unanswered -= cost;
    told = latest;
    mark = latest.mark();
    movedAt = now;
    resumeAt = now + latest.pause();
  }

  /** Returns how long to wait before sending again what was refused, or 0 if no door has said. */
  public double afterRefusal(double now) {
    return told == null || told == Credit.UNLIMITED ? 0 : Math.max(rest(now), LEAST_AFTER_REFUSAL);
  }
}
