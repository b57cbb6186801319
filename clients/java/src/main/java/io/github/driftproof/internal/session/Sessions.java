package io.github.driftproof.internal.session;

import io.github.driftproof.DriftproofException;
import io.github.driftproof.ErrorCode;
import io.github.driftproof.internal.core.Errors;
import io.github.driftproof.internal.loop.Scope;
import io.github.driftproof.internal.loop.Waits;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Sessions that are shut down together. Appends wait out any outage, so this puts a bound on that.
 */
public final class Sessions {
  /** A shutdown waits so many seconds for progress, in whole lease times. */
  private static final double LONGEST_STALL = 10;

  private final Setup setup;
  private final List<Session> sessions = new ArrayList<>();
  private DriftproofException gaveUp;

  Sessions(Setup setup) {
    this.setup = setup;
  }

  Session add(Consumer<Grant> dealt) {
    var session = new Session(setup, dealt);
    sessions.removeIf(Session::isFinished);
    sessions.add(session);
    return session;
  }

  List<Session> open() {
    return sessions.stream().filter(Session::isOpen).toList();
  }

  /**
   * Aborts the sessions if the cluster is out of reach or stores nothing, while the scope lasts.
   */
  public void giveUpIfStalled(Scope scope) {
    watch(scope, 0);
  }

  private void watch(Scope scope, double stalledBefore) {
    boolean wasLive = anyLive(session -> true);
    boolean wasOpen = !open().isEmpty();
    long before = extensions();
    scope.after(
        setup.lease(),
        () -> {
          boolean progressed = !sessions.stream().filter(Session::hasProgressed).toList().isEmpty();
          double stalledFor = progressed || wasOpen ? 0 : stalledBefore + setup.lease();
          // A cluster that has ended the sessions within this lease may yet answer their appends.
          if (!wasLive || anyLive(session -> true)) {
            if (extensions() == before && !anyLive(session -> session.term.isHeld())) {
              giveUp("the cluster is out of reach");
            } else if (stalledFor >= LONGEST_STALL) {
              giveUp("the cluster has stopped storing the appends");
            }
          }
          watch(scope, stalledFor);
        });
  }

  private void giveUp(String cause) {
    if (!sessions.stream().allMatch(Session::isFinished)) {
      gaveUp =
          Errors.of(
              ErrorCode.UNAVAILABLE,
              "%s, so the shards are free only once their lease has run out",
              cause);
      abort(gaveUp);
    }
  }

  private boolean anyLive(Predicate<Session> test) {
    return sessions.stream().filter(session -> session.error == null).anyMatch(test);
  }

  private long extensions() {
    return sessions.stream().mapToLong(session -> session.term.extensions()).sum();
  }

  /** Closes the sessions, and fails the scope if it had to give up. */
  public void close(Scope scope, Runnable then) {
    Waits.forAll(
        sessions,
        (session, done) -> session.close(scope, done),
        () -> {
          if (gaveUp != null) {
            throw gaveUp;
          }
          then.run();
        });
  }

  public void abort(DriftproofException why) {
    List.copyOf(sessions).forEach(session -> session.abort(why));
  }
}
