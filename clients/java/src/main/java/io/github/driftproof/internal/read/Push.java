package io.github.driftproof.internal.read;

import io.github.driftproof.internal.doors.Doors;
import io.github.driftproof.internal.loop.Loop;
import io.github.driftproof.internal.loop.Scope;
import io.github.driftproof.internal.net.Rpc;
import io.github.driftproof.v1.DescribeRequest;
import io.github.driftproof.v1.ReadRequest;
import io.github.driftproof.v1.ReadResponse;
import io.github.driftproof.v1.ShardInfo;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;

/**
 * Pages of a stream that the door sends unasked. Anything may end a push, and the reader then asks
 * for its next page. So only that request meets errors, and only it tells a door that has failed.
 * See journal/features-in-other-languages.md.
 */
final class Push {
  /**
   * No header comes with a pushed page, so the reader would not hear the door's advice to leave.
   */
  private static final double LONGEST = 3;

  private static final long SILENCE_NANOS = 500_000_000;

  /**
   * A reader that has spent half a round trip on its pages, within these bounds, checks that those
   * which were pushed meanwhile are not trimmed. A reply to a request would be as old.
   */
  private static final double LEAST_UNCHECKED = 0.01;

  private static final double MOST_UNCHECKED = 0.04;

  private final Pager<ShardInfo> checks;
  private final String shard;
  private final PushedPages pages = new PushedPages();
  private final CompletableFuture<Void> running;
  private double takenAt = Loop.now();
  private double untilCheck = LEAST_UNCHECKED;
  private double checkedAt;
  private boolean handed;
  private long next;

  Push(Doors doors, ReadRequest request) {
    checks = new Pager<>(doors, Rpc.DESCRIBE);
    shard = request.getShard();
    running = doors.loop().submit(Loop.DIRECT, (scope, done) -> follow(doors, scope, request));
  }

  private void follow(Doors doors, Scope scope, ReadRequest request) {
    Scope call = scope.child();
    call.onCancel(() -> pages.add(PushedPages.END));
    // To hold the door back would use up the connection's window, which the answers to appends
    // need too.
    Consumer<byte[]> keep =
        page -> {
          if (!pages.add(page)) {
            call.cancel();
          }
        };
    scope.onCancel(pages::drop);
    scope.after(LONGEST, scope::cancel);
    doors.atDoor(
        call,
        visit ->
            visit.door().stream(call, Rpc.FOLLOW, keep, failure -> call.cancel())
                .sendLast(request));
  }

  /** Returns the next page, or null once the push has ended. */
  ReadResponse take(long timeoutNanos) throws InterruptedException, TimeoutException {
    byte[] page =
        Loop.now() - takenAt > Pager.QUICK || isTrimmed(timeoutNanos)
            ? PushedPages.END
            : pages.poll(Math.min(timeoutNanos, SILENCE_NANOS));
    if (page == null && timeoutNanos <= SILENCE_NANOS) {
      throw new TimeoutException();
    }
    if (page == null || page == PushedPages.END) {
      close();
      return null;
    }
    takenAt = Loop.now();
    handed = true;
    ReadResponse parsed = Rpc.FOLLOW.parse(page);
    next = parsed.getNext();
    return parsed;
  }

  private boolean isTrimmed(long timeoutNanos) throws InterruptedException, TimeoutException {
    if (handed) {
      handed = false;
      untilCheck -= Loop.now() - takenAt;
    }
    if (untilCheck >= 0) {
      return false;
    }
    if (!checks.isAsking()) {
      checkedAt = Loop.now();
      checks.ask(DescribeRequest.newBuilder().setShard(shard).build(), 0);
    }
    ShardInfo info = checks.take(timeoutNanos);
    untilCheck = Math.min(Math.max((Loop.now() - checkedAt) / 2, LEAST_UNCHECKED), MOST_UNCHECKED);
    return info == null || info.getFirst() > next;
  }

  void close() {
    running.cancel(false);
    checks.close();
  }
}
