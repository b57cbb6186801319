package io.github.driftproof.internal.session;

import io.github.driftproof.DriftproofException;
import io.github.driftproof.internal.core.Errors;
import io.github.driftproof.internal.loop.Scope;
import io.github.driftproof.internal.loop.Waits;
import io.github.driftproof.v1.JoinPoolRequest;
import io.github.driftproof.v1.PublishRequest;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** All that a client has under way, and the order in which it is shut down. */
public final class Parts {
  private final Setup setup;
  private final Named named;
  private final Set<Membership> workers = new HashSet<>();
  private final Publishers publishers;
  private boolean closing;
  private Throwable failure;

  public Parts(Setup setup) {
    this.setup = setup;
    named = new Named(setup);
    publishers = new Publishers(setup);
    setup.loop().onBreak(this::abort);
  }

  public Named named() {
    return named;
  }

  public Membership work(JoinPoolRequest join, Handlers handlers) {
    if (closing) {
      throw Errors.closed();
    } else if (setup.loop().breaker().isTripped()) {
      throw setup.loop().breaker().failure();
    }
    var worker = new Membership(setup, join, handlers);
    workers.add(worker);
    worker.ended().whenComplete((unused, refusal) -> workers.remove(worker));
    return worker;
  }

  public Publisher publisher(PublishRequest from) {
    return new Publisher(setup, publishers, from);
  }

  /** Stops the work, for a thread that will wait for the end. */
  public void stopWork() {
    closing = true;
    setup.unreported().beginClose();
    List.copyOf(workers).forEach(Membership::stopForCaller);
    // A handler may be waiting for a named lease. It must be draining by the time that fails.
    named.stopAcquiring();
  }

  /**
   * Waits for the workers, releases the named leases and flushes the producers. It then fails the
   * scope if any of that failed.
   */
  public void close(Scope scope, Runnable then) {
    Runnable finish =
        () -> {
          if (failure != null) {
            throw Errors.wrap(failure);
          }
          setup.unreported().first().ifPresentOrElse(scope::fail, then);
        };
    awaitAll(
        scope,
        workers.stream().map(Membership::ended).toList(),
        () -> {
          publishers.seal();
          closeNamed(scope, () -> publishers.flush(scope, finish));
        });
  }

  private void closeNamed(Scope scope, Runnable then) {
    Scope releasing =
        scope.child(
            gaveUp -> {
              failure = gaveUp;
              scope.run(then);
            });
    named.sessions().giveUpIfStalled(releasing);
    named.sessions().close(releasing, () -> scope.run(then));
  }

  private <T> void awaitAll(Scope scope, List<CompletableFuture<T>> futures, Runnable then) {
    Waits.forAll(
        futures,
        (future, done) ->
            future.whenComplete(
                (unused, why) -> {
                  failure = why == null ? failure : why;
                  done.run();
                }),
        () -> scope.soon(then));
  }

  /** Ends whatever is left, without the service's word. */
  public void abort(DriftproofException why) {
    publishers.seal();
    List.copyOf(workers).forEach(worker -> worker.abort(why));
    named.sessions().abort(why);
  }
}
