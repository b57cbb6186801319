package io.github.driftproof.internal.session;

import io.github.driftproof.internal.core.Errors;
import io.github.driftproof.internal.loop.Scope;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Keeps the sessions in which a client takes shards by name. A session has one place in each
 * shard's queue, so a second call for a name uses a spare session.
 */
public final class Named {
  /** Further waiters for one name join the service's queue as places become free. */
  private static final int MOST_SESSIONS = 64;

  private final Setup setup;
  private final Sessions sessions;

  /** The calls for one name get their places one at a time, and so in order. */
  private final Map<String, Deque<Runnable>> lines = new HashMap<>();

  private boolean closed;

  public Named(Setup setup) {
    this.setup = setup;
    sessions = new Sessions(setup);
  }

  public Sessions sessions() {
    return sessions;
  }

  public void stopAcquiring() {
    closed = true;
    sessions.open().forEach(session -> session.claims.refuseAll(Errors.closed()));
  }

  /** Acquires a shard. A refusal fails the scope, and cancelling that leaves the queue. */
  public void acquire(Scope scope, String shard, boolean wait, Consumer<Grant> granted) {
    Scope round = scope.child();
    Scope attempt =
        round.child(
            failure ->
                round.finish(
                    () -> {
                      if (!(failure instanceof Errors.SessionEnded)) {
                        throw failure;
                      }
                      scope.soon(() -> acquire(scope, shard, wait, granted));
                    }));
    Scope turn = attempt.child();
    var claim = new Claims.Claim(shard, attempt, turn::cancel, granted);
    if (wait) {
      lineUp(
          shard,
          turn,
          () ->
              turn.soon(
                  () -> sessionFor(session -> !session.claims.has(shard)).claims.add(claim, true)));
    } else if (lines.containsKey(shard)) {
      throw Claims.heldHere(shard);
    } else {
      sessionFor(session -> true).claims.add(claim, false);
    }
  }

  private void lineUp(String shard, Scope turn, Runnable go) {
    Deque<Runnable> line = lines.computeIfAbsent(shard, unused -> new ArrayDeque<>());
    line.add(go);
    if (line.size() == 1) {
      go.run();
    }
    turn.onCancel(
        () -> {
          boolean first = line.peek() == go;
          line.remove(go);
          if (line.isEmpty()) {
            lines.remove(shard);
          } else if (first) {
            line.element().run();
          }
        });
  }

  private Session sessionFor(Predicate<Session> fits) {
    if (closed) {
      throw Errors.closed();
    }
    List<Session> open = sessions.open();
    Optional<Session> found = open.stream().filter(fits).findFirst();
    if (found.isPresent() || open.size() >= MOST_SESSIONS) {
      return found.orElse(open.get(0));
    }
    Session session = sessions.add(Grant::startRelease);
    if (!open.isEmpty()) {
      closeWhenIdle(session);
    }
    return session;
  }

  /** After two lease times with no claim, any lease that was revoked has expired. */
  private void closeWhenIdle(Session spare) {
    spare.scope.after(
        2 * setup.lease(),
        () -> {
          if (spare.claims.wasUsed()) {
            closeWhenIdle(spare);
          } else {
            spare.close(spare.scope, () -> {});
          }
        });
  }
}
