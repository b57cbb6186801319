package io.github.driftproof.internal.core;

import java.util.concurrent.ThreadLocalRandom;
import java.util.function.DoubleSupplier;

/**
 * The pauses between the tries of something that keeps failing. They double, and are partly random.
 */
public final class Pauses {
  private final double first;
  private final double longest;
  private final DoubleSupplier chance;
  private double pause;

  /** Makes those for a call. */
  public Pauses() {
    this(0.01, 0.5);
  }

  public Pauses(double first, double longest) {
    this(first, longest, () -> between(0, 1));
  }

  /** Takes a source of random numbers between 0 and 1. */
  public Pauses(double first, double longest, DoubleSupplier chance) {
    this.chance = chance;
    this.first = first;
    this.longest = longest;
    pause = first;
  }

  public static double between(double least, double most) {
    return least + (most - least) * ThreadLocalRandom.current().nextDouble();
  }

  public double next() {
    double drawn = pause * (1 + chance.getAsDouble()) / 2;
    pause = Math.min(2 * pause, longest);
    return drawn;
  }

  public void reset() {
    pause = first;
  }
}
