package io.github.driftproof.internal.session;

import io.github.driftproof.internal.doors.Doors;
import io.github.driftproof.internal.identity.Identity;
import io.github.driftproof.internal.loop.Loop;
import java.util.function.LongSupplier;

/** What all sessions of one client share. The lease is in seconds, and the clock in nanoseconds. */
public record Setup(
    Doors doors,
    double lease,
    String worker,
    LongSupplier clock,
    Identity identity,
    Unreported unreported) {
  public Loop loop() {
    return doors.loop();
  }
}
