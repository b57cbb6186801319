package io.github.driftproof.internal.session;

import io.github.driftproof.ErrorCode;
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
  /** This bounds the calls for one name too, since a further one would have no place. */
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
      Predicate<Session> hasPlace = session -> !session.claims.has(shard);
      lineUp(
          shard, turn, () -> turn.soon(() -> sessionFor(shard, hasPlace).claims.add(claim, true)));
    } else if (lines.containsKey(shard)) {
      throw Claims.heldHere(shard);
    } else {
      sessionFor(shard, session -> true).claims.add(claim, false);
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

  private Session sessionFor(String shard, Predicate<Session> fits) {
    if (closed) {
      throw Errors.closed();
    }
    List<Session> open = sessions.open();
    Optional<Session> found = open.stream().filter(fits).findFirst();
    if (found.isPresent()) {
      return found.get();
    } else if (open.size() >= MOST_SESSIONS) {
      throw Errors.of(
          ErrorCode.BUSY,
          "%d calls of this client already hold or await the shard \"%s\", which is its limit: let"
              + " them take turns at a lock of your own, or use more clients",
          MOST_SESSIONS,
          shard);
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
