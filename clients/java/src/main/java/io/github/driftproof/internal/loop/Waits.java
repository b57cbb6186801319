package io.github.driftproof.internal.loop;

import io.github.driftproof.DriftproofException;
import io.github.driftproof.ErrorCode;
import io.github.driftproof.internal.core.Errors;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;

/** Lets the program's threads wait for the loop. */
public final class Waits {
  private Waits() {}

  /** Waits for a result. An interrupt leaves the work running. */
  public static <T> T result(CompletableFuture<T> future) throws InterruptedException {
    try {
      T result = future.get();
      Lanes.pass();
      return result;
    } catch (ExecutionException failure) {
      throw Errors.forCaller(failure.getCause());
    }
  }

  /** Does the same for a limited time. */
  public static <T> T result(CompletableFuture<T> future, long nanos)
      throws InterruptedException, TimeoutException {
    try {
      T result = future.get(nanos, TimeUnit.NANOSECONDS);
      Lanes.pass();
      return result;
    } catch (ExecutionException failure) {
      throw Errors.forCaller(failure.getCause());
    }
  }

  /** Waits for a result. An interrupt cancels the work, unless the result is already there. */
  public static <T> T resultOrCancel(CompletableFuture<T> future) throws InterruptedException {
    try {
      return result(future);
    } catch (InterruptedException interrupt) {
      if (future.cancel(false)) {
        throw interrupt;
      }
      Thread.currentThread().interrupt();
      return result(future);
    }
  }

  /**
   * Reports an interrupt from a method that cannot declare it, and sets the thread's flag again.
   */
  public static DriftproofException interrupted(InterruptedException interrupt) {
    Thread.currentThread().interrupt();
    return new DriftproofException(ErrorCode.INTERRUPTED, "the thread was interrupted", interrupt);
  }

  /**
   * Says whether a thread, which may be null, is in {@code System.exit}. It then waits for the
   * shutdown hooks, and never returns.
   */
  public static boolean isExiting(Thread thread) {
    // A look at a stack stops all threads, so most are ruled out first.
    return thread != null
        && thread.getState() != Thread.State.RUNNABLE
        && thread.getState() != Thread.State.TIMED_WAITING
        && LockSupport.getBlocker(thread) == null
        && Arrays.stream(thread.getStackTrace())
            .anyMatch(
                frame ->
                    frame.getClassName().equals("java.lang.Runtime")
                        && frame.getMethodName().equals("exit"));
  }

  /** Starts a step for each item, and runs {@code then} once all have said that they are done. */
  public static <T> void forAll(Collection<T> items, BiConsumer<T, Runnable> step, Runnable then) {
    var left = new AtomicInteger(items.size() + 1);
    Runnable done =
        () -> {
          if (left.decrementAndGet() == 0) {
            then.run();
          }
        };
    List.copyOf(items).forEach(item -> step.accept(item, done));
    done.run();
  }
}
