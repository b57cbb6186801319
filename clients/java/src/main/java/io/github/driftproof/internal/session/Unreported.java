package io.github.driftproof.internal.session;

import io.github.driftproof.DriftproofException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;

/** Keeps, for a close to throw, the failures of events that leases and producers had taken. */
public final class Unreported {
  private final Map<Report, DriftproofException> failures = new LinkedHashMap<>();
  private boolean closing;

  /** That of one lease or producer. */
  final class Report {
    private boolean made;

    void note(DriftproofException failure) {
      if (closing || !made) {
        failures.putIfAbsent(this, failure);
      }
    }

    /** Notes that the program hears of the failure in another way. */
    void told() {
      made = true;
      if (!closing) {
        failures.remove(this);
      }
    }
  }

  Report newReport() {
    return new Report();
  }

  /** From now on, keeps even the failures that a call throws too. */
  void beginClose() {
    closing = true;
  }

  Optional<DriftproofException> first() {
    return failures.values().stream().findFirst();
  }
}
