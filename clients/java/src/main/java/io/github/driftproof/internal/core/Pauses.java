package io.github.driftproof.internal.core;

import java.util.concurrent.ThreadLocalRandom;

/**
 * The pauses between the tries of something that keeps failing. They double, and are partly random.
 */
public final class Pauses {
  private final double first;
  private final double longest;
  private double pause;

  /** Makes those for a call. */
  public Pauses() {
    this(0.01, 0.5);
  }

  public Pauses(double first, double longest) {
    this.first = first;
    this.longest = longest;
    pause = first;
  }

  public static double between(double least, double most) {
    return least + (most - least) * ThreadLocalRandom.current().nextDouble();
  }

  public double next() {
    double drawn = between(pause / 2, pause);
    pause = Math.min(2 * pause, longest);
    return drawn;
  }

  public void reset() {
    pause = first;
  }
}
