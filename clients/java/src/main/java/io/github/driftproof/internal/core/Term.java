package io.github.driftproof.internal.core;

import java.util.function.LongSupplier;

/**
 * Says for how long a session's leases are held, in nanoseconds. It counts each confirmation from
 * when its request was sent, since a reply can be delayed for any time. Readings must take turns,
 * or one would look like a backward step.
 */
public final class Term {
  /** When an open or a renewal was sent. */
  public record Sending(long at, int steps) {}

  private final LongSupplier clock;
  private final Runnable lapsed;
  private long now;
  private long deadline;
  private int steps;
  private boolean suspended = true;
  private long extensions;

  /** Takes what to run when the deadline is found to have passed. */
  public Term(LongSupplier clock, Runnable lapsed) {
    this.clock = clock;
    this.lapsed = lapsed;
    now = clock.getAsLong();
    deadline = now;
  }

  /** Counts the confirmations that came in time to be of use. */
  public long extensions() {
    return extensions;
  }

  public boolean isHeld() {
    return remaining() > 0;
  }

  /** Reads the clock, and returns the time that is left. */
  public long remaining() {
    long last = now;
    now = clock.getAsLong();
    if (now - last < 0) {
      // After a backward step, nothing says how much time has really passed.
      steps++;
      deadline = now;
    }
    if (deadline - now > 0) {
      return deadline - now;
    }
    if (!suspended) {
      suspended = true;
      lapsed.run();
    }
    return 0;
  }

  public Sending sending() {
    remaining();
    return new Sending(now, steps);
  }

  public void confirm(Sending sent, long hold) {
    remaining();
    if (sent.steps == steps) {
      deadline += Math.max(sent.at + hold - deadline, 0);
      suspended = deadline - now <= 0;
      extensions += suspended ? 0 : 1;
    }
  }
}
