package io.github.driftproof.internal.session;

import io.github.driftproof.ErrorCode;
import io.github.driftproof.Handler;
import io.github.driftproof.internal.core.Errors;
import io.github.driftproof.internal.core.Pauses;
import io.github.driftproof.internal.core.Restarts;
import io.github.driftproof.internal.loop.Lanes;
import io.github.driftproof.internal.loop.Loop;
import io.github.driftproof.internal.loop.Scope;
import io.github.driftproof.internal.loop.Signal;
import io.github.driftproof.internal.loop.Waits;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicReference;

/** Runs the program's handler for each lease of a worker, on a thread of its own. */
public final class Handlers {
  private static final double EXIT_LOOK_PAUSE = 0.25;

  private final Loop loop;
  private final ThreadFactory threads;
  private final Handler<Grant> handler;
  private final Restarts restarts = new Restarts();

  /** The thread of a handler is null until it has started. */
  private final Map<Grant, Thread> running = new HashMap<>();

  private final AtomicReference<Thread> lastToEnd = new AtomicReference<>();
  private final Signal allReturned = new Signal();

  public Handlers(Loop loop, ThreadFactory threads, Handler<Grant> handler) {
    this.loop = loop;
    this.threads = threads;
    this.handler = handler;
  }

  void start(Grant grant) {
    running.put(grant, null);
    double now = Loop.now();
    double begin =
        now
            + restarts.remaining(
                grant.shard(), grant.change().getToken(), Pauses.between(0.75, 1), now);
    loop.start(
        () -> {
          try {
            // A handler that ends for lack of memory must need none to say so.
            Runnable returned = () -> returned(grant, begin);
            Thread thread = threads.newThread(() -> run(grant, begin, returned));
            loop.locked(() -> running.replace(grant, thread));
            thread.start();
          } catch (RuntimeException | OutOfMemoryError failure) {
            Loop.LOG.log(
                Level.ERROR,
                "no thread can be started for the handler of " + grant.shard() + ": " + failure);
            loop.locked(() -> returned(grant, begin));
          }
        });
  }

  private void run(Grant grant, double begin, Runnable returned) {
    try {
      if (!grant.draining().await(Duration.ofNanos((long) ((begin - Loop.now()) * 1e9)))) {
        Lanes.enter();
        handler.handle(grant);
      }
    } catch (Exception failure) {
      boolean wrapped =
          failure instanceof CompletionException || failure instanceof ExecutionException;
      if (!Errors.is(wrapped ? failure.getCause() : failure, ErrorCode.LOST)) {
        Loop.LOG.log(
            Level.ERROR,
            "the handler of " + grant.shard() + " failed under token " + grant.change().getToken(),
            failure);
      }
    } finally {
      loop.post(returned);
      Lanes.leave();
      endInTurn();
    }
  }

  /**
   * Threads end under a lock that the garbage collector needs too, so thousands that end together
   * stop the JVM for seconds.
   */
  private void endInTurn() {
    Thread before = lastToEnd.getAndSet(Thread.currentThread());
    try {
      if (before != null) {
        before.join();
      }
    } catch (InterruptedException interrupt) {
      Thread.currentThread().interrupt();
    }
  }

  private void returned(Grant grant, double began) {
    if (grant.draining().hasBegun()) {
      restarts.drained(grant.shard());
    } else {
      restarts.failed(grant.shard(), grant.change().getToken(), began, Loop.now());
    }
    grant.startRelease();
    running.remove(grant);
    if (running.isEmpty()) {
      allReturned.fire();
    }
  }

  /**
   * Stops waiting for the calling thread, if it is a handler's, since it is about to wait for the
   * worker.
   */
  void excuseCaller() {
    excuse(Thread.currentThread());
  }

  /**
   * Keeps looking for handlers that have called {@code System.exit}, for which a shutdown hook
   * would wait for ever.
   */
  void excuseExiting(Scope scope) {
    scope.after(
        EXIT_LOOK_PAUSE,
        () -> {
          List<Thread> left = new ArrayList<>(running.values());
          loop.help(
              () -> {
                left.stream()
                    .filter(Waits::isExiting)
                    .forEach(thread -> scope.soon(() -> excuse(thread)));
                scope.soon(() -> excuseExiting(scope));
              });
        });
  }

  private void excuse(Thread thread) {
    if (running.values().remove(thread) && running.isEmpty()) {
      allReturned.fire();
    }
  }

  void await(Scope scope, Runnable then) {
    if (running.isEmpty()) {
      scope.soon(then);
    } else {
      allReturned.await(scope, then);
    }
  }

  /** Takes the leases from the handlers that are still running, and interrupts them. */
  void evict() {
    new HashMap<>(running)
        .forEach(
            (grant, thread) -> {
              Loop.LOG.log(
                  Level.WARNING,
                  "the handler of "
                      + grant.shard()
                      + (loop.breaker().isTripped()
                          ? " belongs to a client that has failed"
                          : " has not returned in time")
                      + ", so it loses its lease and is interrupted");
              grant.startRelease();
              if (thread != null) {
                thread.interrupt();
              }
            });
  }
}
