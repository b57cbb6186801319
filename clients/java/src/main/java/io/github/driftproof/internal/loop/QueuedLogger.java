package io.github.driftproof.internal.loop;

import java.util.ResourceBundle;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/** Writes lines on a thread of its own, so that a log which nobody reads holds up no lease. */
final class QueuedLogger implements System.Logger {
  private static final int MOST_WAITING = 1024;

  /** A line that is alone is waited for this long, since the program may be about to end. */
  private static final long PATIENCE_MS = 100;

  private final System.Logger to;
  private final Executor writer = Loop.oneAtATime(Loop.daemons("driftproof-log"));
  private final AtomicInteger waiting = new AtomicInteger();

  QueuedLogger(System.Logger to) {
    this.to = to;
  }

  @Override
  public String getName() {
    return to.getName();
  }

  @Override
  public boolean isLoggable(Level level) {
    return to.isLoggable(level);
  }

  @Override
  public void log(Level level, ResourceBundle bundle, String message, Throwable thrown) {
    queue(() -> to.log(level, bundle, message, thrown));
  }

  @Override
  public void log(Level level, ResourceBundle bundle, String format, Object... arguments) {
    queue(() -> to.log(level, bundle, format, arguments));
  }

  private void queue(Runnable write) {
    if (waiting.get() >= MOST_WAITING) {
      return;
    }
    boolean alone = waiting.incrementAndGet() == 1;
    var written = new CountDownLatch(1);
    writer.execute(new Line(write, waiting, written));
    try {
      written.await(alone ? PATIENCE_MS : 0, TimeUnit.MILLISECONDS);
    } catch (InterruptedException interrupt) {
      Thread.currentThread().interrupt();
    }
  }

  /** The JDK gives the first caller that is not a logger as a line's source, so this is a class. */
  private record Line(Runnable write, AtomicInteger waiting, CountDownLatch written)
      implements Runnable {
    @Override
    public void run() {
      try {
        write.run();
      } finally {
        waiting.decrementAndGet();
        written.countDown();
      }
    }
  }
}
