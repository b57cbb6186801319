package io.github.driftproof.internal.loop;

import io.github.driftproof.internal.loop.ClientLock.Wakeup;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;

/**
 * The calls of one lease or producer that wait for their numbers, in the order in which they were
 * made. Every method needs the loop's lock.
 */
public final class Line {
  private final Loop loop;
  private final Deque<Place> places = new ArrayDeque<>(0);

  /** That of a thread that waits for room. It must be closed. */
  public final class Place implements AutoCloseable {
    private final Wakeup turn = loop.lock().newWakeup();
    private final List<Runnable> behind = new ArrayList<>(0);
    private boolean left;

    /** Waits until all earlier calls have left. */
    public void awaitTurn() throws InterruptedException {
      while (places.element() != this) {
        turn.await();
      }
    }

    @Override
    public void close() {
      left = true;
      if (behind.isEmpty()) {
        places.remove(this);
      }
      while (!places.isEmpty() && places.element().left) {
        places.remove().behind.forEach(Runnable::run);
      }
      if (!places.isEmpty()) {
        places.element().turn.signalAll();
      }
    }
  }

  public Line(Loop loop) {
    this.loop = loop;
  }

  public int size() {
    return places.size();
  }

  public boolean isEmpty() {
    return places.isEmpty();
  }

  public Place join() {
    places.add(new Place());
    return places.getLast();
  }

  /**
   * Makes a call that needs no room, now or else once all earlier ones have left. No thread waits
   * for that, so no interrupt withdraws it. The call is given the executor for its future.
   */
  public <T> CompletableFuture<T> inTurn(
      Executor via, Function<Executor, CompletableFuture<T>> call) {
    if (isEmpty()) {
      return call.apply(via);
    }
    var outcome = new CompletableFuture<T>();
    places.getLast().behind.add(() -> make(call, outcome));
    return via == Loop.DIRECT ? outcome : loop.forProgram(outcome);
  }

  private <T> void make(
      Function<Executor, CompletableFuture<T>> call, CompletableFuture<T> outcome) {
    try {
      loop.when(
          call.apply(Loop.DIRECT),
          (result, failure) -> {
            if (failure == null) {
              outcome.complete(result);
            } else {
              outcome.completeExceptionally(failure);
            }
          });
    } catch (RuntimeException refusal) {
      outcome.completeExceptionally(refusal);
    }
  }
}
