package io.github.driftproof.internal.session;

import io.github.driftproof.Holding;
import io.github.driftproof.internal.loop.Callbacks;
import io.github.driftproof.internal.loop.Loop;
import java.io.InterruptedIOException;
import java.nio.channels.ClosedByInterruptException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Says when it is time to take no new work under a lease. Any thread may use it, without the loop's
 * lock.
 */
public final class Draining {
  /** The threads that are closing a client, and whether each is owed an interrupt. */
  private static final Map<Thread, Boolean> SPARED = new HashMap<>();

  private final Loop loop;
  private final CountDownLatch woken = new CountDownLatch(1);
  private final List<Thread> toInterrupt = new ArrayList<>(0);
  private CompletableFuture<Void> told;
  private volatile boolean begun;

  Draining(Loop loop) {
    this.loop = loop;
  }

  public boolean hasBegun() {
    return begun || loop.breaker().isTripped();
  }

  public void await() throws InterruptedException {
    woken.await();
  }

  public boolean await(Duration timeout) throws InterruptedException {
    return woken.await(TimeUnit.NANOSECONDS.convert(timeout), TimeUnit.NANOSECONDS) || begun;
  }

  public synchronized CompletableFuture<Void> future() {
    if (told == null) {
      told =
          hasBegun()
              ? CompletableFuture.completedFuture(null)
              : Callbacks.futureFor(loop.callbacks());
    }
    return told.copy();
  }

  /** This needs the loop's lock. */
  void begin() {
    if (!begun) {
      begun = true;
      loop.wake(this::wake);
    }
  }

  private synchronized void wake() {
    woken.countDown();
    toInterrupt.forEach(Draining::interrupt);
    CompletableFuture<Void> future = told;
    if (future != null) {
      loop.callbacks().execute(() -> future.complete(null));
    }
  }

  private static void interrupt(Thread thread) {
    synchronized (SPARED) {
      if (SPARED.replace(thread, true) == null) {
        thread.interrupt();
      }
    }
  }

  /**
   * Runs an action that drains leases itself, and must not take that for the program's interrupt.
   * Such an interrupt, or one from before, is kept for afterward.
   */
  public static void sparing(Runnable action) {
    Thread thread = Thread.currentThread();
    synchronized (SPARED) {
      SPARED.put(thread, Thread.interrupted());
    }
    try {
      action.run();
    } finally {
      synchronized (SPARED) {
        if (SPARED.remove(thread)) {
          thread.interrupt();
        }
      }
    }
  }

  /** Runs a task, and interrupts it when draining begins. No such interrupt outlasts the task. */
  public <E extends Exception> void interrupting(Holding.Task<E> task)
      throws E, InterruptedException {
    if (!enter()) {
      return;
    }
    try {
      task.run();
    } catch (Exception failure) {
      if (!hasBegun() || !isInterrupt(failure)) {
        throw failure;
      }
    } finally {
      leave();
    }
  }

  private synchronized boolean enter() {
    return !hasBegun() && toInterrupt.add(Thread.currentThread());
  }

  private synchronized void leave() {
    Thread thread = Thread.currentThread();
    toInterrupt.remove(thread);
    if (hasBegun()) {
      Thread.interrupted();
      // A task around this one must end too.
      if (toInterrupt.contains(thread)) {
        thread.interrupt();
      }
    }
  }

  private static boolean isInterrupt(Throwable failure) {
    final int deepest = 16;
    return Stream.iterate(failure, Objects::nonNull, Throwable::getCause)
        .limit(deepest)
        .anyMatch(
            cause ->
                cause instanceof InterruptedException
                    || cause instanceof ClosedByInterruptException
                    || cause.getClass() == InterruptedIOException.class);
  }
}
