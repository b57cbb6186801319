package io.github.driftproof;

import io.github.driftproof.internal.core.Entry;
import io.github.driftproof.internal.loop.Loop;
import io.github.driftproof.internal.loop.Waits;
import io.github.driftproof.internal.session.Grant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * One grant of a shard, and the right to append to its stream.
 *
 * <p>An append is one atomic batch. Appends are stored in the order of their calls, and if one is
 * not stored, no later one is. Once a stream has a cursor, every append must carry one. With a
 * cursor and no events, an append saves the cursor alone. One that fails gives an {@link
 * AppendException}. One that is invalid leaves the lease as it was.
 */
public final class Lease extends Holding implements AutoCloseable {
  Lease(Grant grant) {
    super(grant);
  }

  /** Returns the number that the next event is given. */
  public long next() {
    return loop.get(grant.outbox()::next);
  }

  /** Sends one event with no cursor. */
  public long send(Message event) throws InterruptedException {
    return send(event, Cursor.NONE);
  }

  /** Sends one event. */
  public long send(Message event, Cursor cursor) throws InterruptedException {
    return send(List.of(event), cursor);
  }

  /**
   * Numbers the events, and returns the first number. {@link #flush} gives the outcome. It waits
   * only while the lease is suspended or 4 MiB are unanswered. If it throws, nothing was sent.
   */
  public long send(List<Message> events, Cursor cursor) throws InterruptedException {
    return grant.send(entries(events), cursor.coded, Long::valueOf);
  }

  /** Appends one event with no cursor. */
  public long append(Message event) throws InterruptedException {
    return append(event, Cursor.NONE);
  }

  /** Appends one event. */
  public long append(Message event, Cursor cursor) throws InterruptedException {
    return append(List.of(event), cursor);
  }

  /**
   * Sends the events, and returns the first one's number once they are durable. That takes a round
   * trip. An interrupt does not withdraw the append: {@link #flush} then gives its outcome.
   */
  public long append(List<Message> events, Cursor cursor) throws InterruptedException {
    return grant.append(entries(events), cursor.coded);
  }

  /** Sends one event with no cursor, and returns its outcome. */
  public CompletableFuture<Long> appendAsync(Message event) throws InterruptedException {
    return appendAsync(event, Cursor.NONE);
  }

  /** Sends one event, and returns its outcome. */
  public CompletableFuture<Long> appendAsync(Message event, Cursor cursor)
      throws InterruptedException {
    return appendAsync(List.of(event), cursor);
  }

  /**
   * Waits for room and throws as {@link #send(List, Cursor)} does, and returns a future that gives
   * the first event's number once the events are durable. Cancelling the future does not withdraw
   * them.
   */
  public CompletableFuture<Long> appendAsync(List<Message> events, Cursor cursor)
      throws InterruptedException {
    loop.callbacks().awaitRoom();
    return grant.send(entries(events), cursor.coded, seq -> grant.outcome(seq, loop.callbacks()));
  }

  private Supplier<List<Entry>> entries(List<Message> events) {
    return () -> Entry.of(events, grant.doors().version());
  }

  /**
   * Waits for every append so far, including calls that still wait for room, and returns the
   * stream's next number.
   *
   * @throws AppendException unless all are stored, and also if one was refused because the lease
   *     was lost
   */
  public long flush() throws InterruptedException {
    return grant.await(() -> grant.flush(Loop.DIRECT));
  }

  /** Is like {@link #flush}, but does not wait. Use it to put a bound on the wait. */
  public CompletableFuture<Long> flushAsync() {
    return loop.get(() -> grant.flush(loop.callbacks()));
  }

  /**
   * Stops holding, flushes, and waits until the service has the shard back. An interrupt does not
   * stop that.
   *
   * @throws DriftproofException if an append has failed, or else if the lease was lost first
   */
  public void release() throws InterruptedException {
    grant.await(grant::release);
  }

  /**
   * Is like {@link #release}, but does not wait. Releases that are under way together share their
   * calls.
   */
  public CompletableFuture<Void> releaseAsync() {
    loop.locked(grant::told);
    return loop.forProgram(loop.get(grant::release));
  }

  /** Does what {@link #release} does. */
  @Override
  public void close() {
    try {
      release();
    } catch (InterruptedException interrupt) {
      throw Waits.interrupted(interrupt);
    }
  }
}
