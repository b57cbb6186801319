package io.github.driftproof.internal.frames;

/**
 * The pause that a client in a crowd keeps for its own link, since a door sees only a queue that
 * most clients share. It judges one trip in each round, as the Go package {@code internal/pace}
 * does. Times are seconds.
 */
final class Link {
  /** A trip that is so much longer than the shortest has met a loss. */
  private static final double TIMEOUT = 0.2;

  private static final double LONGEST_PAUSE = 0.5;

  /** Each trip in a row with no queue takes one more such part of its time off the pause. */
  private static final int NARROWING = 24;

  /** A delay that outlasts so long a time of pausing, with no loss, belongs to the route. */
  private static final double TRIAL = 2 * Flow.HORIZON;

  /** In so many trials after one with a loss, only a steady delay does. */
  private static final int DOUBTED_TRIALS = 6;

  /** A sender with so much credit has large packets, which TCP slows. */
  private static final int HOT = 256 << 10;

  private double pause;
  private double lastQueued;
  private double distance = Double.POSITIVE_INFINITY;
  private double judgedAt = Double.NEGATIVE_INFINITY;
  private int clear;
  private double jitter;
  private int doubts;

  // The present trial's length, and its trips.
  private double tried;
  private double least = Double.POSITIVE_INFINITY;
  private double most;

  /**
   * Returns an answer's credit with the longer of the two pauses. Only a crowd's door says how long
   * it held it.
   */
  Credit paced(Credit credit, double held, double sentAt, double now) {
    if (sentAt - judgedAt >= Flow.HORIZON + pause) {
      pause = 0;
    }
    if (held > 0 && sentAt >= judgedAt) {
      judge(Math.max(now - sentAt - held, 0), now);
    }
    if (held == 0 || credit.bytes() >= HOT) {
      pause = 0;
    }
    return pause > credit.pause()
        ? new Credit(credit.set(), credit.bytes(), credit.mark(), pause)
        : credit;
  }

  private void judge(double trip, double now) {
    double passed = Math.min(now - judgedAt, Flow.HORIZON);
    distance = Math.min(distance, trip);
    tried += passed;
    least = Math.min(least, trip);
    most = Math.max(most, trip);
    if (tried >= TRIAL && trip - distance - jitter >= Flow.SHORT_QUEUE) {
      endTrial();
    }
    double queued = trip - distance - jitter;
    double excess = Math.min(queued, lastQueued) - Flow.SHORT_QUEUE;
    if (queued >= TIMEOUT) {
      if (lastQueued > 0 && lastQueued < TIMEOUT) { // that shows that the link is full
        pause += lastQueued;
      }
      widen(2 * Math.max(pause, Flow.SHORT_QUEUE));
    } else if (excess > 0) {
      widen(pause + excess);
    } else if (queued < Flow.SHORT_QUEUE) {
      clear = Math.min(clear + 1, NARROWING);
      pause = Math.max(pause - passed * clear / NARROWING, 0);
    }
    if (pause == 0 && queued < Flow.SHORT_QUEUE) {
      beginTrial();
    }
    lastQueued = queued;
    judgedAt = now;
  }

  private void endTrial() {
    if (most - least < (doubts > 0 ? Flow.SHORT_QUEUE / 4 : TIMEOUT)) {
      distance = least;
      jitter = Math.max(jitter, most - least);
      pause = 0;
      doubts = 0;
    } else if (doubts > 0) {
      doubts--;
    } else {
      jitter = 0;
      doubts = DOUBTED_TRIALS;
    }
    beginTrial();
  }

  private void beginTrial() {
    tried = 0;
    least = Double.POSITIVE_INFINITY;
    most = 0;
  }

  private void widen(double to) {
    pause = Math.min(to, LONGEST_PAUSE);
    clear = 0;
  }
}
