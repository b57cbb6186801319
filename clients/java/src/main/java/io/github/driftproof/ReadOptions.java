package io.github.driftproof;

import io.github.driftproof.internal.core.Checks;
import io.github.driftproof.v1.ReadRequest;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.TimeUnit;

/**
 * Says where a read begins and what it yields. It is immutable, and each method returns a changed
 * copy.
 */
public final class ReadOptions {
  final ReadRequest request;
  final boolean follow;

  private ReadOptions(ReadRequest.Builder request, boolean follow) {
    this.request = request.build();
    this.follow = follow;
  }

  /** Begins at the first event that is kept. */
  public static ReadOptions fromStart() {
    return new ReadOptions(ReadRequest.newBuilder(), false);
  }

  /** Begins at the event with this number. */
  public static ReadOptions from(long seq) {
    return new ReadOptions(
        ReadRequest.newBuilder().setFrom(Checks.atLeast(1, seq, "an event's number")), false);
  }

  /**
   * Resumes after the event with this number and {@linkplain Event#mark mark}. If a recovery has
   * since lost events up to there, the read fails with {@link ErrorCode#WRONG_CLUSTER}, as a {@link
   * LostEventsException} if it can tell which.
   */
  public static ReadOptions after(long seq, String mark) {
    return new ReadOptions(from(seq + 1).request.toBuilder().setMark(mark), false);
  }

  /** Begins so many events before the end. It does not go with a subject. */
  public static ReadOptions last(long events) {
    return new ReadOptions(
        ReadRequest.newBuilder().setLast(Checks.atLeast(1, events, "the number of events")), false);
  }

  /** Begins at the first event that is labelled with this time or a later one. */
  public static ReadOptions since(Instant time) {
    long millis = TimeUnit.MILLISECONDS.convert(Duration.between(Instant.EPOCH, time));
    return new ReadOptions(ReadRequest.newBuilder().setSinceUnixMs(Math.max(millis, 0)), false);
  }

  /** Leaves out the events that have another subject. An empty one leaves out none. */
  public ReadOptions subject(String subject) {
    return new ReadOptions(request.toBuilder().setSubject(subject), follow);
  }

  /** Waits for new events at the end. */
  public ReadOptions follow() {
    return new ReadOptions(request.toBuilder(), true);
  }

  /** Reads what one server has, even with no quorum. Recent appends may be missing. */
  public ReadOptions stale() {
    return new ReadOptions(request.toBuilder().setStale(true), follow);
  }
}
