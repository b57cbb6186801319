package io.github.driftproof.internal.read;

import java.util.concurrent.TimeoutException;

/** What a read or a feed yields, for one thread. */
public interface Pull<T> {
  /**
   * Returns the next item, or null at the end. After a timeout or an interrupt, another call goes
   * on where this stopped.
   */
  T next(long timeoutNanos) throws InterruptedException, TimeoutException;

  /** Ends it. Any thread may call this. */
  void close();
}
