package io.github.driftproof.internal.session;

import io.github.driftproof.AppendException;
import io.github.driftproof.Outcome;
import io.github.driftproof.internal.core.Outbox;
import io.github.driftproof.internal.loop.Callbacks;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;

/** Tells those who wait for a lease's appends how they went. */
final class Outcomes {
  /**
   * A wait for the appends from {@code first} to {@code last}. With a refusal, it fails even if
   * they are stored.
   */
  private record Wait(
      long first,
      long last,
      long result,
      AppendException refusal,
      Executor via,
      CompletableFuture<Long> future) {}

  private final Outbox outbox;
  private final Function<Outcome, AppendException> failures;
  private final Deque<Wait> waits = new ArrayDeque<>(2);

  Outcomes(Outbox outbox, Function<Outcome, AppendException> failures) {
    this.outbox = outbox;
    this.failures = failures;
  }

  /** Gives the result once the appends from {@code first} to the latest are stored. */
  CompletableFuture<Long> await(long first, long result, AppendException refusal, Executor via) {
    CompletableFuture<Long> future = Callbacks.futureFor(via);
    // A caller that keeps giving up on its waits leaves none behind.
    if (!waits.isEmpty() && waits.getLast().future.isDone()) {
      waits.removeLast();
    }
    waits.add(new Wait(first, outbox.made(), result, refusal, via, future));
    tell();
    return future;
  }

  void tell() {
    while (!waits.isEmpty()
        && (waits.element().last <= outbox.confirmed() || !outbox.isPending())) {
      Wait wait = waits.remove();
      AppendException failure =
          wait.last <= outbox.confirmed()
              ? wait.refusal
              : failures.apply(outbox.isInDoubt(wait.first) ? Outcome.UNKNOWN : Outcome.NOT_STORED);
      wait.via.execute(
          failure == null
              ? () -> wait.future.complete(wait.result)
              : () -> wait.future.completeExceptionally(failure));
    }
  }
}
