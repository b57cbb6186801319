package io.github.driftproof;

import io.github.driftproof.internal.loop.Loop;
import io.github.driftproof.internal.loop.Waits;
import io.github.driftproof.internal.session.Membership;
import java.util.concurrent.CompletableFuture;

/**
 * A client's work in one pool or consumer group. It runs in the background until it or the client
 * is closed.
 */
public final class Worker implements AutoCloseable {
  private final Loop loop;
  private final Membership membership;

  Worker(Loop loop, Membership membership) {
    this.loop = loop;
    this.membership = membership;
  }

  /**
   * Waits until the work has ended. An interrupt ends only the wait.
   *
   * @throws DriftproofException if the service has refused the worker, or was out of reach for a
   *     whole lease while it stopped
   */
  public void await() throws InterruptedException {
    Waits.result(membership.ended());
  }

  /** Is like {@link #await}, but does not wait. */
  public CompletableFuture<Void> whenEnded() {
    return loop.forProgram(membership.ended());
  }

  /**
   * Begins to stop, and returns at once. Every lease drains, and is handed on when its handler
   * returns. A handler that has not returned after a lease time loses its lease, and is
   * interrupted.
   */
  public void stop() {
    loop.locked(membership::stop);
  }

  /** Stops, and waits as {@link #await} does. A handler may call this too. */
  @Override
  public void close() {
    loop.locked(membership::stopForCaller);
    try {
      await();
    } catch (InterruptedException interrupt) {
      throw Waits.interrupted(interrupt);
    }
  }
}
