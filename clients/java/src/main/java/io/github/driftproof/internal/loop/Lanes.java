package io.github.driftproof.internal.loop;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.lang.management.ThreadMXBean;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;

/**
 * Lets only a few of the JVM's handlers compute at a time. The system shares the processors evenly,
 * so beside a thousand busy handlers a client's loop would get a thousandth of one. A handler that
 * mostly waits is never held up. See journal/handlers-take-turns.md.
 */
public final class Lanes {
  private static final int LANES = 2 * Runtime.getRuntime().availableProcessors();

  /** So many handlers leave a loop enough, whatever they do. */
  private static final int FEW = 4 * LANES;

  /** A handler queues each time that it has computed for so long. */
  private static final long STRIDE = TimeUnit.MILLISECONDS.toNanos(1);

  /** A handler that makes no call for so long no longer keeps others waiting. */
  private static final long LONGEST_TURN = TimeUnit.MILLISECONDS.toNanos(100);

  private static final AtomicInteger HANDLERS = new AtomicInteger();
  private static final ThreadLocal<Runner> OWN = new ThreadLocal<>();

  /** This also guards the next. */
  private static final Deque<Runner> WAITING = new ArrayDeque<>();

  private static final List<Runner> RUNNING = new ArrayList<>();

  private Lanes() {}

  private static final class Runner {
    final Thread thread = Thread.currentThread();
    long lookedAt = System.nanoTime();
    long queuedAtCpu;
    long admittedAt;

    /** A thread that waits for a socket is runnable too, but in native code. */
    boolean hasLeftItsLane() {
      if (thread.getState() != Thread.State.RUNNABLE
          || System.nanoTime() - admittedAt > LONGEST_TURN) {
        return true;
      }
      ThreadInfo info = Meter.THREADS.getThreadInfo(thread.getId());
      return info == null || info.isInNative();
    }
  }

  /** This is slow to load, and most programs never need it. */
  private static final class Meter {
    /** It is null in a runtime that cannot measure threads. */
    static final ThreadMXBean THREADS =
        ModuleLayer.boot().findModule("java.management").isPresent()
                && ManagementFactory.getThreadMXBean().isCurrentThreadCpuTimeSupported()
            ? ManagementFactory.getThreadMXBean()
            : null;
  }

  /** Makes the calling thread a handler until it calls {@link #leave}, and waits for its turn. */
  public static void enter() {
    // Virtual threads compute only on their few carriers.
    if (!ClientLock.isVirtual(Thread.currentThread())) {
      var runner = new Runner();
      OWN.set(runner);
      if (HANDLERS.incrementAndGet() > FEW && Meter.THREADS != null) {
        queue(runner);
      }
    }
  }

  public static void leave() {
    if (OWN.get() != null) {
      OWN.remove();
      HANDLERS.decrementAndGet();
    }
  }

  /**
   * Has a busy handler wait for its turn, or for an interrupt, which it keeps. The caller must not
   * have the loop's lock.
   */
  public static void pass() {
    Runner runner = HANDLERS.get() > FEW ? OWN.get() : null;
    if (runner == null || System.nanoTime() - runner.lookedAt < STRIDE || Meter.THREADS == null) {
      return;
    }
    long cpu = Meter.THREADS.getCurrentThreadCpuTime();
    if (cpu - runner.queuedAtCpu >= STRIDE) {
      runner.queuedAtCpu = cpu;
      queue(runner);
    }
    runner.lookedAt = System.nanoTime();
  }

  /**
   * Is like {@link #pass}, for a handler that has yet to show what its work costs. The first pages
   * of many reads come together, and their handlers would all compute at once.
   */
  public static void passAsBusy() {
    Runner runner = HANDLERS.get() > FEW ? OWN.get() : null;
    if (runner != null && Meter.THREADS != null) {
      queue(runner);
    }
  }

  private static void queue(Runner runner) {
    synchronized (WAITING) {
      RUNNING.remove(runner);
      WAITING.add(runner);
      wakeFirst();
    }
    try {
      while (!runner.thread.isInterrupted()) {
        boolean first;
        synchronized (WAITING) {
          first = WAITING.peek() == runner;
          if (first && (RUNNING.size() < LANES || RUNNING.removeIf(Runner::hasLeftItsLane))) {
            runner.admittedAt = System.nanoTime();
            RUNNING.add(runner);
            return;
          }
        }
        // Nothing says when a handler has begun to wait for its source, so the first keeps looking.
        LockSupport.parkNanos(WAITING, first ? STRIDE : Long.MAX_VALUE);
      }
    } finally {
      synchronized (WAITING) {
        WAITING.remove(runner);
        wakeFirst();
      }
    }
  }

  private static void wakeFirst() {
    if (!WAITING.isEmpty()) {
      LockSupport.unpark(WAITING.element().thread);
    }
  }
}
