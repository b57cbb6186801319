package io.github.driftproof.internal.session;

import io.github.driftproof.DriftproofException;
import io.github.driftproof.ErrorCode;
import io.github.driftproof.internal.core.Errors;
import io.github.driftproof.internal.loop.Loop;
import io.github.driftproof.internal.loop.Scope;
import io.github.driftproof.v1.JoinPoolRequest;
import java.lang.System.Logger.Level;
import java.util.concurrent.CompletableFuture;

/**
 * Keeps a worker in a pool, with a new session whenever the last has ended, until it is stopped or
 * refused.
 */
public final class Membership {
  private final Setup setup;
  private final JoinPoolRequest join;
  private final Handlers handlers;
  private final Sessions sessions;
  private final Scope scope;
  private final CompletableFuture<Void> ended = new CompletableFuture<>();
  private Session session;
  private boolean stopping;
  private RuntimeException retirement;

  public Membership(Setup setup, JoinPoolRequest join, Handlers handlers) {
    this.setup = setup;
    this.join = join;
    this.handlers = handlers;
    sessions = new Sessions(setup);
    scope = setup.loop().root().child(this::fail);
    setup.loop().breaker().track(ended);
    join();
  }

  /** Returns what completes, under the lock, once the shards are handed on. */
  public CompletableFuture<Void> ended() {
    return ended;
  }

  private void join() {
    session =
        sessions.add(
            grant -> {
              if (stopping) {
                grant.startRelease();
              } else {
                handlers.start(grant);
              }
            });
    session.onRetired =
        why -> {
          retirement = why;
          stop();
        };
    session.commands.changePool(join);
    session.ended.await(
        scope,
        () -> {
          if (session.error instanceof Errors.SessionEnded && !stopping) {
            Loop.LOG.log(
                Level.WARNING,
                "the session in "
                    + join.getPool()
                    + " has ended, and its leases are lost: "
                    + session.error.getMessage());
            join();
          } else {
            stop();
          }
        });
  }

  /** Drains every lease, waits for the handlers and hands the shards on. */
  public void stop() {
    if (stopping) {
      return;
    }
    stopping = true;
    sessions.giveUpIfStalled(scope);
    // This goes before any release, so that no shard that is handed on comes back.
    session.commands.changePool(join.toBuilder().setLeave(true).build());
    session.holdings.all().forEach(Grant::drain);
    // A handler that is stuck gives up its shard after a lease time, as it would after a recall.
    scope.after(setup.lease(), handlers::evict);
    handlers.excuseExiting(scope);
    handlers.await(scope, () -> sessions.close(scope, this::finish));
  }

  /** Stops for a thread that will wait for the end. */
  public void stopForCaller() {
    handlers.excuseCaller();
    stop();
  }

  /** Ends at once, without the service's word. */
  public void abort(DriftproofException why) {
    stopping = true;
    sessions.abort(why);
    handlers.evict();
    scope.finish(() -> ended.completeExceptionally(why));
  }

  private void finish() {
    if (session.error.code() != ErrorCode.CLOSED
        && !(session.error instanceof Errors.SessionEnded)) {
      throw session.error;
    }
    if (retirement != null) {
      throw retirement;
    }
    scope.finish(() -> ended.complete(null));
  }

  private void fail(RuntimeException failure) {
    Loop.LOG.log(
        Level.ERROR, "the work on " + join.getPool() + " has ended: " + failure.getMessage());
    sessions.abort(Errors.wrap(failure));
    scope.finish(() -> ended.completeExceptionally(failure));
  }
}
