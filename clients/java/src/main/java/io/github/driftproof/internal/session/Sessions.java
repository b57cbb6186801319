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
   * Aborts the sessions once the cluster has been out of reach for a whole lease, while the scope
   * lasts.
   */
  public void giveUpIfCutOff(Scope scope) {
    boolean wasLive = anyLive(session -> true);
    long before = extensions();
    scope.after(
        setup.lease(),
        () -> {
          // A cluster that has ended the sessions within this lease may yet answer their appends.
          boolean heard = extensions() != before || (wasLive && !anyLive(session -> true));
          if (!heard
              && !anyLive(session -> session.term.isHeld())
              && !sessions.stream().allMatch(Session::isFinished)) {
            gaveUp =
                Errors.of(
                    ErrorCode.UNAVAILABLE,
                    "the cluster is out of reach, so the shards are free only once their lease has"
                        + " run out");
            abort(gaveUp);
          }
          giveUpIfCutOff(scope);
        });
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
