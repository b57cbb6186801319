package io.github.driftproof.internal.loop;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * A future that {@link Callbacks} completes, or that depends on one. A callback that waits for it
 * gives way at once.
 */
final class ProgramFuture<T> extends CompletableFuture<T> {
  private final AtomicInteger waiters = new AtomicInteger();

  /** Says whether more depends on it than the threads that wait, and its {@link Breaker}. */
  boolean hasCode() {
    return getNumberOfDependents() > waiters.get() + 1;
  }

  @Override
  public <U> CompletableFuture<U> newIncompleteFuture() {
    return new ProgramFuture<>();
  }

  @Override
  public T get() throws InterruptedException, ExecutionException {
    beforeWait();
    try {
      return super.get();
    } finally {
      waiters.decrementAndGet();
    }
  }

  @Override
  public T get(long timeout, TimeUnit unit)
      throws InterruptedException, ExecutionException, TimeoutException {
    beforeWait();
    try {
      return super.get(timeout, unit);
    } finally {
      waiters.decrementAndGet();
    }
  }

  @Override
  public T join() {
    beforeWait();
    try {
      return super.join();
    } finally {
      waiters.decrementAndGet();
    }
  }

  private void beforeWait() {
    if (!isDone()) {
      Callbacks.giveWay();
    }
    waiters.incrementAndGet();
  }
}
