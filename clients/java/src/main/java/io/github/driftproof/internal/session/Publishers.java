package io.github.driftproof.internal.session;

import io.github.driftproof.ErrorCode;
import io.github.driftproof.internal.core.Errors;
import io.github.driftproof.internal.loop.Loop;
import io.github.driftproof.internal.loop.Scope;
import io.github.driftproof.internal.loop.Waits;
import java.util.HashSet;
import java.util.Set;

/** The producers of one client. */
final class Publishers {
  private final Setup setup;

  /** Those with unconfirmed events, or calls that wait. */
  private final Set<Publisher> busy = new HashSet<>();

  private boolean sealed;
  private double progressAt;

  Publishers(Setup setup) {
    this.setup = setup;
  }

  void noteBusy(Publisher publisher) {
    busy.add(publisher);
  }

  void noteIdle(Publisher publisher) {
    busy.remove(publisher);
  }

  void noteProgress() {
    progressAt = Loop.now();
  }

  boolean isSealed() {
    return sealed;
  }

  /** Has them refuse all later calls. */
  void seal() {
    sealed = true;
    noteProgress();
  }

  /**
   * Waits for all that they have taken. It fails the scope once none of that has been confirmed for
   * a lease time.
   */
  void flush(Scope scope, Runnable then) {
    Waits.forAll(
        busy,
        (publisher, done) -> publisher.flush(Loop.DIRECT).whenComplete((next, why) -> done.run()),
        () -> scope.soon(then));
    giveUpIfStalled(scope);
  }

  private void giveUpIfStalled(Scope scope) {
    double left =
        busy.stream()
                .mapToDouble(Publisher::uploadingUntil)
                .reduce(progressAt + setup.lease(), Math::max)
            - Loop.now();
    if (left > 0) {
      scope.after(Math.min(left, setup.lease()), () -> giveUpIfStalled(scope));
    } else if (!busy.isEmpty()) {
      scope.fail(
          Errors.of(ErrorCode.UNAVAILABLE, "the client closed before all events were published"));
    }
  }
}
