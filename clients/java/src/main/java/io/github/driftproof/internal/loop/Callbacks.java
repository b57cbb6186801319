package io.github.driftproof.internal.loop;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Completes the program's futures in order, and so runs the code that is attached to them. Any
 * thread may use it, without the loop's lock.
 *
 * <p>A callback that waits for a later future would wait for itself, so its thread then gives way
 * to a new one. See journal/java-client.md.
 */
public final class Callbacks implements Executor {
  private static final int MOST_DUE = 1 << 18;
  private static final long IDLE_MS = 10_000;
  private static final long LOOK_MS = 100;
  private static final Executor A_SECOND_LATER =
      CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS, Runnable::run);

  private final Deque<Runnable> due = new ArrayDeque<>();
  private final Breaker breaker;
  private volatile boolean full;
  private Runner runner;
  private long begun;
  private boolean busy;

  Callbacks(Breaker breaker) {
    this.breaker = breaker;
  }

  private final class Runner extends Thread {
    Runner() {
      super("driftproof-callbacks");
      setDaemon(true);
    }

    @Override
    public void run() {
      try {
        for (Runnable action = next(this); action != null; action = next(this)) {
          breaker.run(action);
        }
      } finally {
        try {
          giveWay();
        } catch (Error noThread) {
          breaker.trip(noThread);
        }
      }
    }

    void giveWay() {
      replace(this);
    }
  }

  /** Returns a new future, to be completed through that executor. */
  public static <T> CompletableFuture<T> futureFor(Executor via) {
    return via instanceof Callbacks own
        ? own.breaker.track(new ProgramFuture<>())
        : new CompletableFuture<>();
  }

  /** Lets later callbacks pass, if this thread is running one. */
  static void giveWay() {
    if (Thread.currentThread() instanceof Runner own) {
      own.giveWay();
    }
  }

  @Override
  public synchronized void execute(Runnable action) {
    due.add(action);
    full = due.size() > MOST_DUE;
    if (runner == null) {
      replace(null);
    } else if (!busy && due.size() == 1) {
      notifyAll();
    }
  }

  /** Is for an action that may be left out, and that no thread can be held back for. */
  public void executeIfRoom(Runnable action) {
    if (!full) {
      execute(action);
    }
  }

  /** Holds back a thread that makes futures faster than the callbacks take them. */
  public void awaitRoom() throws InterruptedException {
    while (full && !breaker.isTripped() && !(Thread.currentThread() instanceof Runner)) {
      Thread.sleep(1);
    }
  }

  /**
   * Waits up to so many seconds until none is left to run, or until an interrupt, which it keeps.
   */
  public synchronized void awaitAll(double seconds) {
    double end = Loop.now() + seconds;
    try {
      while ((busy || !due.isEmpty())
          && Loop.now() < end
          && !(Thread.currentThread() instanceof Runner)
          && !Waits.isExiting(runner)) {
        wait(LOOK_MS);
      }
    } catch (InterruptedException interrupt) {
      Thread.currentThread().interrupt();
    }
  }

  /** Returns null if the thread is to end. */
  private synchronized Runnable next(Runner asker) {
    if (asker != runner) {
      return null;
    }
    busy = false;
    // One callback's interrupt is not for the next.
    Thread.interrupted();
    if (due.isEmpty()) {
      notifyAll();
      try {
        wait(IDLE_MS);
      } catch (InterruptedException interrupt) {
        return null;
      }
    }
    begun++;
    busy = !due.isEmpty();
    full = due.size() > MOST_DUE;
    return due.poll();
  }

  private synchronized void replace(Runner old) {
    if (old != runner) {
      return;
    }
    runner = null;
    busy = false;
    if (!due.isEmpty()) {
      var next = new Runner();
      next.start();
      runner = next;
      watch(next, -1);
    }
  }

  /**
   * Any future may depend on one that is due, as the result of {@code allOf} does. So may the
   * shutdown hooks, for which {@code System.exit} waits.
   */
  private synchronized void watch(Runner watched, long begunBefore) {
    long now = begun;
    if (now == begunBefore
        && (LockSupport.getBlocker(watched) instanceof CompletableFuture.AsynchronousCompletionTask
            || Waits.isExiting(watched))) {
      replace(watched);
    } else if (watched == runner) {
      A_SECOND_LATER.execute(() -> watch(watched, now));
    }
  }
}
