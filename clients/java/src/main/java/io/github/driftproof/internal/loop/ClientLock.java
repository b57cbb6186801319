package io.github.driftproof.internal.loop;

import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;

/**
 * The lock that guards a client's state.
 *
 * <p>Before Java 24, a virtual thread that waits inside {@code synchronized} keeps its carrier. If
 * such threads had all the carriers, one without a carrier at the head of the lock's queue would
 * never run, and nor would they. So every virtual thread keeps its carrier while it is in that
 * queue.
 */
public final class ClientLock {
  private final ReentrantLock lock = new ReentrantLock();
  private final Breaker breaker;

  ClientLock(Breaker breaker) {
    this.breaker = breaker;
  }

  /**
   * Is like a {@code Condition}, which would put its waiters in the queue without their carriers.
   * Its methods need the lock.
   */
  public final class Wakeup {
    private final Set<Thread> waiting = new LinkedHashSet<>(2);

    /** Gives up the lock, which must be held once, for a wait that may end early. */
    public void await() throws InterruptedException {
      waiting.add(Thread.currentThread());
      unlock();
      boolean sound;
      try {
        sound = breaker.park(this);
      } finally {
        lock();
      }
      // One that was woken goes on, or else it would not pass that on to the next.
      if (waiting.remove(Thread.currentThread())) {
        if (!sound) {
          throw breaker.failure();
        } else if (Thread.interrupted()) {
          throw new InterruptedException();
        }
      }
    }

    public boolean hasWaiters() {
      return !waiting.isEmpty();
    }

    public void signalAll() {
      waiting.forEach(LockSupport::unpark);
      waiting.clear();
    }
  }

  public Wakeup newWakeup() {
    return new Wakeup();
  }

  public void lock() {
    if (lock.tryLock()) {
      return;
    }
    try {
      queue();
    } catch (OutOfMemoryError noPlace) {
      while (!lock.tryLock()) {
        Thread.yield();
      }
    }
  }

  private void queue() {
    if (isVirtual(Thread.currentThread())) {
      synchronized (this) {
        lock.lock();
      }
    } else {
      lock.lock();
    }
  }

  /** Java 17 has no {@code Thread.isVirtual}. */
  static boolean isVirtual(Thread thread) {
    return thread.getClass().getName().equals("java.lang.VirtualThread");
  }

  /** Takes the lock unless the thread has been interrupted. Nobody holds it for long. */
  public void lockInterruptibly() throws InterruptedException {
    if (Thread.interrupted()) {
      throw new InterruptedException();
    }
    lock();
  }

  public void unlock() {
    lock.unlock();
  }
}
