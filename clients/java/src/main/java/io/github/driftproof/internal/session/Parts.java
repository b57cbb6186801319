package io.github.driftproof.internal.session;

import io.github.driftproof.ErrorCode;
import io.github.driftproof.internal.core.Errors;
import io.github.driftproof.internal.loop.Loop;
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
  private final Set<Publisher> busyPublishers = new HashSet<>();
  private boolean closing;
  private Throwable failure;

  public Parts(Setup setup) {
    this.setup = setup;
    named = new Named(setup);
  }

  public Named named() {
    return named;
  }

  public Membership work(JoinPoolRequest join, Handlers handlers) {
    if (closing) {
      throw Errors.closed();
    }
    var worker = new Membership(setup, join, handlers);
    workers.add(worker);
    worker.ended().whenComplete((unused, refusal) -> workers.remove(worker));
    return worker;
  }

  public Publisher publisher(PublishRequest from) {
    return new Publisher(setup.doors(), busyPublishers, from);
  }

  /** Stops the work, for a thread that will wait for the end. */
  public void stopWork() {
    closing = true;
    // A handler may be waiting for a named lease.
    named.stopAcquiring();
    List.copyOf(workers).forEach(Membership::stopForCaller);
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
          then.run();
        };
    awaitAll(
        scope,
        workers.stream().map(Membership::ended).toList(),
        () -> closeNamed(scope, () -> flushPublishers(scope, finish)));
  }

  private void closeNamed(Scope scope, Runnable then) {
    Scope releasing =
        scope.child(
            gaveUp -> {
              failure = gaveUp;
              scope.run(then);
            });
    named.sessions().giveUpIfCutOff(releasing);
    named.sessions().close(releasing, () -> scope.run(then));
  }

  private void flushPublishers(Scope scope, Runnable then) {
    scope.after(
        setup.lease(),
        () ->
            scope.fail(
                Errors.of(
                    ErrorCode.UNAVAILABLE, "the client closed before all events were published")));
    awaitAll(
        scope,
        busyPublishers.stream().map(publisher -> publisher.outcome(0, Loop.DIRECT)).toList(),
        then);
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
  public void abort() {
    List.copyOf(workers).forEach(Membership::abort);
    named.sessions().abort(Errors.closed());
  }
}
