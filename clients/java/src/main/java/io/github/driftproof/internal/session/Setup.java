package io.github.driftproof.internal.session;

import io.github.driftproof.Wait;
import io.github.driftproof.internal.doors.Doors;
import io.github.driftproof.internal.identity.Identity;
import io.github.driftproof.internal.loop.Loop;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** What all sessions of one client share. The lease is in seconds, and the clock in nanoseconds. */
public record Setup(
    Doors doors,
    double lease,
    String worker,
    LongSupplier clock,
    Identity identity,
    Unreported unreported,
    Consumer<Wait> onWait) {
  public Loop loop() {
    return doors.loop();
  }

  /** Takes events that are stored, with the {@code System.nanoTime()} at which the first came. */
  void noteWait(String name, int events, long since) {
    if (onWait != null) {
      var wait = new Wait(name, events, Duration.ofNanos(System.nanoTime() - since));
      loop().callbacks().executeIfRoom(() -> tell(wait));
    }
  }

  private void tell(Wait wait) {
    try {
      onWait.accept(wait);
    } catch (Throwable failure) {
      Loop.LOG.log(Level.WARNING, "the hook for waits failed", failure);
    }
  }
}
