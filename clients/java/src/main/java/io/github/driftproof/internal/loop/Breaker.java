package io.github.driftproof.internal.loop;

import io.github.driftproof.DriftproofException;
import io.github.driftproof.ErrorCode;
import java.util.Comparator;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Fails a client that has lost one of its steps, as to an {@link OutOfMemoryError}. Nothing says
 * what that step left undone, so the client stops renewing, and every wait for it ends with an
 * exception. Any thread may use it, without the loop's lock. See journal/broken-clients.md.
 */
public final class Breaker {
  private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final int HEADROOM_BYTES = 1 << 20;
  private static final int HEADROOM_TRIES = 20;

  private final Set<CompletableFuture<?>> awaited = ConcurrentHashMap.newKeySet();
  private final Set<Thread> parked = ConcurrentHashMap.newKeySet();
  private volatile Thread watchdog;
  private volatile Throwable cause;
  private volatile boolean told;
  private volatile byte[] headroom;

  /** Only the watchdog uses this. */
  private boolean handedOver;

  /** Only tests replace this. */
  volatile ThreadFactory threads = work -> Loop.daemons("driftproof-failed").newThread(work);

  /** Takes the thread that runs {@link #windDown} after a trip. */
  void watchedBy(Thread thread) {
    watchdog = thread;
  }

  /** This allocates nothing. */
  public void trip(Throwable failure) {
    if (cause == null) {
      cause = failure;
      LockSupport.unpark(watchdog);
    }
  }

  public boolean isTripped() {
    return cause != null;
  }

  /** Runs a step whose failure would reach nobody. */
  public void run(Runnable step) {
    try {
      step.run();
    } catch (RuntimeException | Error failure) {
      trip(failure);
    }
  }

  /** Says why it has tripped. */
  public DriftproofException failure() {
    return new DriftproofException(
        ErrorCode.OTHER, "the client has failed, and renews no lease any more: " + cause, cause);
  }

  /** Returns the future, which it fails after a trip unless something else has completed it. */
  public <T> CompletableFuture<T> track(CompletableFuture<T> future) {
    if (!future.isDone()) {
      awaited.add(future);
      future.whenComplete((result, failure) -> awaited.remove(future));
      if (told) {
        future.completeExceptionally(failure());
      }
    }
    return future;
  }

  /** Parks the thread, and returns false if nothing is left that could wake it. */
  boolean park(Object blocker) {
    parked.add(Thread.currentThread());
    if (!told) {
      LockSupport.park(blocker);
    }
    parked.remove(Thread.currentThread());
    return !told;
  }

  boolean isWoundDown() {
    return handedOver && told;
  }

  /**
   * Tries each of the steps once, and then ends the waits that they have left. That takes a thread
   * of its own, since it runs the program's code. While none can start, the watchdog does all but
   * that, and tries again at each of its calls: other clients share it, so it must not block.
   */
  void windDown(Runnable... steps) {
    if (handedOver) {
      return;
    }
    // The steps tell the outcome of each append, unless they run out of memory too.
    for (int tries = 0; !told && tries < HEADROOM_TRIES && !hasHeadroom(); tries++) {
      LockSupport.parkNanos(RETRY_NANOS);
    }
    headroom = null;
    try {
      threads.newThread(() -> tell(steps, true)).start();
      handedOver = true;
    } catch (Error noThread) {
      tell(steps, false);
    }
  }

  private void tell(Runnable[] steps, boolean mayRunCode) {
    if (!told) {
      for (Runnable step : steps) {
        run(step);
      }
    }
    told = true;
    while (!endWaits(mayRunCode)) {
      LockSupport.parkNanos(RETRY_NANOS);
    }
  }

  private boolean hasHeadroom() {
    try {
      headroom = new byte[HEADROOM_BYTES];
      return true;
    } catch (OutOfMemoryError full) {
      return false;
    }
  }

  private boolean endWaits(boolean mayRunCode) {
    try {
      for (Thread thread : parked) {
        LockSupport.unpark(thread);
      }
      // Those to which the program has attached code come last, since that may block.
      awaited.stream()
          .filter(future -> mayRunCode || !(future instanceof ProgramFuture<?> f && f.hasCode()))
          .sorted(Comparator.comparing(ProgramFuture.class::isInstance))
          .forEach(future -> future.completeExceptionally(failure()));
      return true;
    } catch (OutOfMemoryError full) {
      return false;
    }
  }
}
