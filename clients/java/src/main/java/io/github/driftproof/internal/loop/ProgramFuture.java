package io.github.driftproof.internal.loop;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * A future that {@link Callbacks} completes, or that depends on one. A callback that waits for it
 * gives way at once.
 */
final class ProgramFuture<T> extends CompletableFuture<T> {
  @Override
  public <U> CompletableFuture<U> newIncompleteFuture() {
    return new ProgramFuture<>();
  }

  @Override
  public T get() throws InterruptedException, ExecutionException {
    beforeWait();
    return super.get();
  }

  @Override
  public T get(long timeout, TimeUnit unit)
      throws InterruptedException, ExecutionException, TimeoutException {
    beforeWait();
    return super.get(timeout, unit);
  }

  @Override
  public T join() {
    beforeWait();
    return super.join();
  }

  private void beforeWait() {
    if (!isDone()) {
      Callbacks.giveWay();
    }
  }
}
