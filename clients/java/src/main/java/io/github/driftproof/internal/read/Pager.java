package io.github.driftproof.internal.read;

import com.google.protobuf.MessageLite;
import io.github.driftproof.internal.doors.Doors;
import io.github.driftproof.internal.loop.Loop;
import io.github.driftproof.internal.loop.Waits;
import io.github.driftproof.internal.net.Rpc;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;

/** Keeps the request for one page under way, also while nobody waits for it. */
final class Pager<T> {
  /**
   * A page that comes early grows old while it waits, so only a reader that takes less time than
   * this gets one.
   */
  static final double QUICK = 0.25;

  /** This lets events gather between the polls of a reader that has caught up. */
  private static final double POLL_GAP = 0.003;

  private final Doors doors;
  private final Rpc<T> rpc;
  private volatile CompletableFuture<byte[]> asked;
  private volatile boolean closed;

  Pager(Doors doors, Rpc<T> rpc) {
    this.doors = doors;
    this.rpc = rpc;
  }

  boolean isAsking() {
    return asked != null;
  }

  boolean isClosed() {
    return closed;
  }

  void ask(MessageLite request, int waitMs) {
    withdraw();
    asked =
        doors
            .loop()
            .submit(
                Loop.DIRECT,
                (scope, done) -> {
                  Runnable poll = () -> doors.poll(scope, rpc, request, waitMs, done);
                  if (waitMs > 0) {
                    scope.after(POLL_GAP, poll);
                  } else {
                    poll.run();
                  }
                });
    if (closed) {
      close();
    }
  }

  /** Waits for the page that was asked for, and returns null if the pager is closed. */
  T take(long timeoutNanos) throws InterruptedException, TimeoutException {
    try {
      T page = rpc.parse(Waits.result(asked, timeoutNanos));
      asked = null;
      return page;
    } catch (CancellationException wasClosed) {
      return null;
    }
  }

  void close() {
    closed = true;
    withdraw();
  }

  private void withdraw() {
    CompletableFuture<byte[]> last = asked;
    if (last != null) {
      last.cancel(false);
    }
  }
}
