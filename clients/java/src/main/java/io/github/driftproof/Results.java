package io.github.driftproof;

import io.github.driftproof.internal.loop.Lanes;
import io.github.driftproof.internal.loop.Waits;
import io.github.driftproof.internal.read.Pull;
import java.time.Duration;
import java.util.Iterator;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;

/**
 * The events of a read, or the pages of a feed, for one thread. They can be gone through once, and
 * continue through failovers with no gap or repeat. Close it if you stop before the end.
 *
 * @param <T> an event or a page
 */
public final class Results<T> implements Iterable<T>, AutoCloseable {
  private final Pull<T> pull;
  private boolean begun;

  Results(Pull<T> pull) {
    this.pull = pull;
  }

  /** Waits for the next, and returns null at the end. */
  public T next() throws InterruptedException {
    try {
      return nextInTurn(Long.MAX_VALUE);
    } catch (TimeoutException impossible) {
      throw new AssertionError(impossible);
    }
  }

  /**
   * Does the same for a limited time. Neither a timeout nor an interrupt loses anything, so you may
   * call it again.
   */
  public T next(Duration timeout) throws InterruptedException, TimeoutException {
    return nextInTurn(Math.max(TimeUnit.NANOSECONDS.convert(timeout), 0));
  }

  private T nextInTurn(long nanos) throws InterruptedException, TimeoutException {
    T next = pull.next(nanos);
    if (begun) {
      Lanes.pass();
    } else {
      begun = true;
      Lanes.passAsBusy();
    }
    return next;
  }

  /**
   * Returns an iterator over the rest. An interrupt makes it fail with {@link
   * ErrorCode#INTERRUPTED}.
   */
  @Override
  public Iterator<T> iterator() {
    return Spliterators.iterator(spliterator());
  }

  @Override
  public Spliterator<T> spliterator() {
    return new Spliterators.AbstractSpliterator<>(
        Long.MAX_VALUE, Spliterator.ORDERED | Spliterator.NONNULL) {
      @Override
      public boolean tryAdvance(Consumer<? super T> action) {
        T next;
        try {
          next = next();
        } catch (InterruptedException interrupt) {
          throw Waits.interrupted(interrupt);
        }
        if (next != null) {
          action.accept(next);
        }
        return next != null;
      }
    };
  }

  /**
   * Returns the rest as a stream, which treats an interrupt as the iterator does. Closing that
   * closes this.
   */
  public Stream<T> stream() {
    return StreamSupport.stream(spliterator(), false).onClose(this::close);
  }

  /** Ends it. Any thread may call this, and one that is waiting then sees the end. */
  @Override
  public void close() {
    pull.close();
  }
}
