package io.github.driftproof;

import io.github.driftproof.internal.loop.Lanes;
import io.github.driftproof.internal.loop.Loop;
import io.github.driftproof.internal.loop.Waits;
import io.github.driftproof.internal.session.Publisher;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Publishes to one inbox. It needs no session, and closing the client flushes it.
 *
 * <p>It numbers its events, and sends each again until it is stored. They are stored once, and
 * those of one partition in the order of the calls. If one is not stored, no later one is: the
 * producer has then stopped, and the events from {@link #stored} on may or may not be stored. The
 * numbers are the producer's own, and not a partition's.
 *
 * <p>The inbox compares repeats under an earlier id only once all have been sent. A wait for one
 * fails with {@link ErrorCode#CONFLICT} before that, so send them all and then flush.
 */
public final class Producer {
  private final Loop loop;
  private final String id;
  private final Publisher publisher;

  Producer(Loop loop, String id, Publisher publisher) {
    this.loop = loop;
    this.id = id;
    this.publisher = publisher;
  }

  /** Returns its id, with which a later process can go on where this one stopped. */
  public String id() {
    return id;
  }

  /** Returns the number that the next event is given. */
  public long next() {
    return loop.get(publisher::next);
  }

  /** Returns one past the last number that is known to be durable. */
  public long stored() {
    return loop.get(publisher::stored);
  }

  /** Sends one event. */
  public long send(Message event) throws InterruptedException {
    return send(List.of(event));
  }

  /**
   * Numbers the events, and returns the first number. {@link #flush} gives the outcome. It waits
   * only while 4 MiB are unconfirmed. If it throws, nothing was sent.
   */
  public long send(List<Message> events) throws InterruptedException {
    long first = publisher.send(events, Long::valueOf);
    Lanes.pass();
    return first;
  }

  /** Publishes one event. */
  public long publish(Message event) throws InterruptedException {
    return publish(List.of(event));
  }

  /**
   * Sends the events, and returns the first number once they are durable. Concurrent calls travel
   * together. An interrupt does not withdraw them: {@link #flush} then gives their outcome.
   */
  public long publish(List<Message> events) throws InterruptedException {
    return await(publisher.publish(events));
  }

  /** Sends one event, and returns its outcome. */
  public CompletableFuture<Long> publishAsync(Message event) throws InterruptedException {
    return publishAsync(List.of(event));
  }

  /**
   * Waits for room and throws as {@link #send(List)} does, and returns a future that gives the
   * first number once the events are durable.
   */
  public CompletableFuture<Long> publishAsync(List<Message> events) throws InterruptedException {
    loop.callbacks().awaitRoom();
    CompletableFuture<Long> outcome =
        publisher.send(events, first -> publisher.outcome(first, loop.callbacks()));
    Lanes.pass();
    return outcome;
  }

  /**
   * Waits for every event so far, including those of calls that still wait for room, and returns
   * the next number.
   */
  public long flush() throws InterruptedException {
    return await(loop.get(() -> publisher.flush(Loop.DIRECT)));
  }

  /** Is like {@link #flush}, but does not wait. */
  public CompletableFuture<Long> flushAsync() {
    return loop.get(() -> publisher.flush(loop.callbacks()));
  }

  private long await(CompletableFuture<Long> outcome) throws InterruptedException {
    try {
      return Waits.result(loop.breaker().track(outcome));
    } catch (DriftproofException failure) {
      loop.locked(publisher::told);
      throw failure;
    }
  }
}
