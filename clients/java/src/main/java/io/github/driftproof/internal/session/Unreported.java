package io.github.driftproof.internal.session;

import io.github.driftproof.DriftproofException;
import io.github.driftproof.ErrorCode;
import io.github.driftproof.internal.core.Errors;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;

/** Keeps, for a close to throw, the failures of events that leases and producers had taken. */
public final class Unreported {
  private final Map<Report, DriftproofException> failures = new LinkedHashMap<>();
  private final Map<Report, String> repeating = new LinkedHashMap<>();
  private boolean closing;

  /** That of one lease or producer. */
  final class Report {
    private boolean made;

    void note(DriftproofException failure) {
      repeating.remove(this);
      if (closing || !made) {
        failures.putIfAbsent(this, failure);
      }
    }

    /** Notes whether a producer has sent repeats which the inbox has yet to compare. */
    void noteRepeats(String producer, boolean uncompared) {
      if (uncompared) {
        repeating.put(this, producer);
      } else {
        repeating.remove(this);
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
    return failures.values().stream()
        .findFirst()
        .or(() -> repeating.values().stream().findFirst().map(Unreported::uncompared));
  }

  static DriftproofException uncompared(String producer) {
    return Errors.of(
        ErrorCode.CONFLICT,
        "the producer \"%s\" has not reached the last event that its id has published, so its"
            + " events were not compared: send them all before you wait, or resume. If they are"
            + " other events, they are not stored, and need a new id",
        producer);
  }
}
