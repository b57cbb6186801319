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
  private final Unreported.Report report;
  private final Function<Outcome, AppendException> failures;
  private final Deque<Wait> waits = new ArrayDeque<>(2);

  Outcomes(Outbox outbox, Unreported.Report report, Function<Outcome, AppendException> failures) {
    this.outbox = outbox;
    this.report = report;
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

  void answered() {
    if (!outbox.isPending() && outbox.confirmed() < outbox.made()) {
      report.note(failureFrom(1));
    }
    tell();
  }

  private AppendException failureFrom(long first) {
    return failures.apply(outbox.isInDoubt(first) ? Outcome.UNKNOWN : Outcome.NOT_STORED);
  }

  private void tell() {
    while (!waits.isEmpty()
        && (waits.element().last <= outbox.confirmed() || !outbox.isPending())) {
      Wait wait = waits.remove();
      AppendException failure =
          wait.last <= outbox.confirmed() ? wait.refusal : failureFrom(wait.first);
      if (failure != null && wait.via instanceof Callbacks && !wait.future.isDone()) {
        report.told();
      }
      wait.via.execute(
          failure == null
              ? () -> wait.future.complete(wait.result)
              : () -> wait.future.completeExceptionally(failure));
    }
  }
}
