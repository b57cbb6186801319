package io.github.driftproof.internal.session;

import io.github.driftproof.DriftproofException;
import io.github.driftproof.Message;
import io.github.driftproof.internal.core.Checks;
import io.github.driftproof.internal.core.Entry;
import io.github.driftproof.internal.core.Errors;
import io.github.driftproof.internal.doors.Doors;
import io.github.driftproof.internal.loop.Callbacks;
import io.github.driftproof.internal.loop.Loop;
import io.github.driftproof.internal.net.Rpc;
import io.github.driftproof.v1.PublishRequest;
import io.github.driftproof.v1.PublishResponse;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.Condition;
import java.util.function.LongFunction;

/**
 * Sends one producer's events. A call that overtakes another is refused, so one is on its way while
 * the next gathers.
 */
public final class Publisher {
  /**
   * An event counts for its bytes and this. With that, a joined call is within both limits on a
   * publish.
   */
  private static final int EVENT_COST = 32;

  private static final int JOINED_BYTES = 2 << 20;
  private static final int WINDOW_BYTES = 4 << 20;

  private record Wait(long result, Executor via, CompletableFuture<Long> future) {
    void tell(DriftproofException failure) {
      via.execute(
          failure == null
              ? () -> future.complete(result)
              : () -> future.completeExceptionally(failure));
    }
  }

  private static final class Call {
    final List<Entry> entries = new ArrayList<>();
    final List<Wait> waits = new ArrayList<>();
    int size;
  }

  private final Doors doors;
  private final Loop loop;
  private final Set<Publisher> busy;
  private final PublishRequest from;
  private final Condition room;
  private final Deque<Call> calls = new ArrayDeque<>();
  private long next;
  private long stored;
  private long size;
  private DriftproofException failure;

  /**
   * Takes a request with the inbox, the producer and its first number. It is in {@code busy} while
   * it has something to report.
   */
  public Publisher(Doors doors, Set<Publisher> busy, PublishRequest from) {
    this.doors = doors;
    this.busy = busy;
    this.from = from;
    loop = doors.loop();
    room = loop.lock().newCondition();
    next = from.getNumber();
    stored = next;
  }

  public long next() {
    return next;
  }

  public long stored() {
    return stored;
  }

  /**
   * Numbers the events, and returns what {@code then} makes of the first number. It takes the lock
   * itself.
   */
  public <T> T add(List<Message> messages, boolean waitForRoom, LongFunction<T> then)
      throws InterruptedException {
    List<Entry> entries = Entry.of(messages, doors.version());
    if (entries.isEmpty()) {
      throw Errors.invalid("a publish needs an event");
    }
    int cost = Checks.events(entries) + EVENT_COST * entries.size();
    if (waitForRoom) {
      loop.lock().lockInterruptibly();
    } else {
      loop.lock().lock();
    }
    try {
      while (waitForRoom && size >= WINDOW_BYTES && failure == null) {
        room.await();
      }
      if (failure != null || !loop.root().isActive()) {
        reported();
        throw failure == null ? Errors.closed() : Errors.forCaller(failure);
      }
      gather(entries, cost);
      return then.apply(next - entries.size());
    } finally {
      loop.lock().unlock();
    }
  }

  private void gather(List<Entry> entries, int cost) {
    if (calls.size() < 2 || calls.getLast().size + cost > JOINED_BYTES) {
      calls.add(new Call());
    }
    calls.getLast().entries.addAll(entries);
    calls.getLast().size += cost;
    size += cost;
    next += entries.size();
    if (calls.size() == 1) {
      busy.add(this);
      send();
    }
  }

  /** Gives the result once every event so far is stored. */
  public CompletableFuture<Long> outcome(long result, Executor via) {
    var wait = new Wait(result, via, Callbacks.futureFor(via));
    if (calls.isEmpty()) {
      wait.tell(failure);
    } else {
      calls.getLast().waits.add(wait);
    }
    return wait.future;
  }

  /** Notes that the program has heard of the failure. Otherwise closing the client reports it. */
  public void reported() {
    busy.remove(this);
  }

  private void send() {
    var request = from.toBuilder().setNumber(stored);
    Entry.put(calls.element().entries, request::addEvents, request::addSubjectsBytes);
    loop.<PublishResponse>submit(
            Loop.DIRECT, (scope, done) -> doors.call(scope, Rpc.PUBLISH, request.build(), done))
        .whenComplete(
            (reply, refusal) -> {
              if (refusal == null) {
                confirm();
              } else {
                fail(Errors.wrap(refusal));
              }
            });
  }

  private void confirm() {
    Call call = calls.remove();
    stored += call.entries.size();
    size -= call.size;
    if (calls.isEmpty()) {
      busy.remove(this);
    } else {
      send();
    }
    room.signalAll();
    call.waits.forEach(wait -> wait.tell(null));
  }

  private void fail(DriftproofException why) {
    failure = why;
    room.signalAll();
    while (!calls.isEmpty()) {
      calls.remove().waits.forEach(wait -> wait.tell(why));
    }
  }
}
