package io.github.driftproof.internal.session;

import io.github.driftproof.DriftproofException;
import io.github.driftproof.Message;
import io.github.driftproof.internal.core.Checks;
import io.github.driftproof.internal.core.Entry;
import io.github.driftproof.internal.core.Errors;
import io.github.driftproof.internal.doors.Doors;
import io.github.driftproof.internal.loop.Callbacks;
import io.github.driftproof.internal.loop.ClientLock.Wakeup;
import io.github.driftproof.internal.loop.Line;
import io.github.driftproof.internal.loop.Loop;
import io.github.driftproof.internal.loop.Scope;
import io.github.driftproof.internal.net.Rpc;
import io.github.driftproof.v1.PublishRequest;
import io.github.driftproof.v1.PublishResponse;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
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

  /**
   * Between these, a call is sized to take a quarter of a lease. So progress shows on a slow link,
   * or at a key's limit.
   */
  private static final int LEAST_JOINED = 16 << 10;

  private static final int MOST_JOINED = 2 << 20;
  private static final int WINDOW_BYTES = 4 << 20;

  private record Wait(long end, long result, Executor via, CompletableFuture<Long> future) {
    void tell(DriftproofException failure) {
      via.execute(
          failure == null
              ? () -> future.complete(result)
              : () -> future.completeExceptionally(failure));
    }
  }

  private record Batch(List<Entry> entries, int size, long since) {}

  private final Setup setup;
  private final Publishers all;
  private final Doors doors;
  private final Loop loop;
  private final double lease;
  private final PublishRequest from;
  private final Wakeup room;
  private final Line line;
  private final Unreported.Report report;
  private final Deque<Batch> unsent = new ArrayDeque<>();
  private final Deque<Wait> waits = new ArrayDeque<>();

  /** The inbox has the numbers from {@code stored} up to this, and has yet to compare them. */
  private long sent;

  private String mark;
  private long next;
  private long stored;
  private long size;
  private int joined = LEAST_JOINED;
  private DriftproofException failure;
  private double uploadingUntil = Double.NEGATIVE_INFINITY;

  /** Takes a request with the inbox, the producer, its first number and its mark. */
  Publisher(Setup setup, Publishers all, PublishRequest from) {
    this.setup = setup;
    this.all = all;
    this.from = from;
    doors = setup.doors();
    loop = setup.loop();
    lease = setup.lease();
    room = loop.lock().newWakeup();
    line = new Line(loop);
    report = setup.unreported().newReport();
    next = from.getNumber();
    stored = next;
    mark = from.getMark();
    sent = next;
  }

  public long next() {
    return next;
  }

  public long stored() {
    return stored;
  }

  /**
   * Waits for room, numbers the events, and returns what {@code then} makes of the first number. It
   * takes the lock itself.
   */
  public <T> T send(List<Message> messages, LongFunction<T> then) throws InterruptedException {
    Batch batch = check(messages);
    loop.lock().lockInterruptibly();
    try {
      checkOpen();
      if (line.isEmpty() && size < WINDOW_BYTES) {
        return then.apply(add(batch));
      }
      try (Line.Place place = line.join()) {
        place.awaitTurn();
        while (size >= WINDOW_BYTES && failure == null) {
          room.await();
        }
        reportFailure();
        return then.apply(add(batch));
      } finally {
        noteIfIdle();
      }
    } catch (Error lost) {
      loop.breaker().trip(lost);
      throw lost;
    } finally {
      loop.lock().unlock();
    }
  }

  /**
   * Numbers the events in their turn, and gives the first number once they are stored. It takes the
   * lock itself.
   */
  public CompletableFuture<Long> publish(List<Message> messages) {
    Batch batch = check(messages);
    return loop.get(
        () -> {
          checkOpen();
          return line.inTurn(Loop.DIRECT, via -> outcome(add(batch), via));
        });
  }

  /** Gives the next number once every event so far is stored, also of the calls that still wait. */
  public CompletableFuture<Long> flush(Executor via) {
    return line.inTurn(via, inTurn -> outcome(next, inTurn));
  }

  /** Gives the result once every event that has a number is stored. */
  public CompletableFuture<Long> outcome(long result, Executor via) {
    var wait = new Wait(next, result, via, Callbacks.futureFor(via));
    waits.add(wait);
    tell();
    return wait.future;
  }

  /** Notes that the program has heard of the failure. Otherwise closing the client reports it. */
  public void told() {
    if (failure != null) { // or else it has only heard of repeats that are not compared yet
      report.told();
    }
  }

  private Batch check(List<Message> messages) {
    List<Entry> entries = Entry.of(messages, doors.version());
    if (entries.isEmpty()) {
      throw Errors.invalid("a publish needs an event");
    }
    return new Batch(entries, Checks.events(entries) + EVENT_COST * entries.size(), 0);
  }

  private void reportFailure() {
    if (failure != null) {
      told();
      throw Errors.forCaller(failure);
    }
  }

  private void checkOpen() {
    reportFailure();
    if (all.isSealed()) {
      throw Errors.closed();
    }
  }

  private long add(Batch batch) {
    long first = next;
    if (failure == null) {
      unsent.add(new Batch(batch.entries, batch.size, System.nanoTime()));
      size += batch.size;
      next += batch.entries.size();
      if (first == sent) {
        all.noteBusy(this);
        sendNext();
      }
    }
    return first;
  }

  private Batch join() {
    List<Entry> entries = new ArrayList<>();
    int total = 0;
    long since = unsent.element().since;
    while (!unsent.isEmpty() && (total == 0 || total + unsent.element().size <= joined)) {
      Batch batch = unsent.remove();
      entries.addAll(batch.entries);
      total += batch.size;
    }
    return new Batch(entries, total, since);
  }

  private void sendNext() {
    Batch call = join();
    int most = unsent.isEmpty() ? joined : Math.min(2 * joined, MOST_JOINED);
    double began = Loop.now();
    var request = from.toBuilder().setNumber(sent).setMark(mark).setReplay(true);
    Entry.put(call.entries, request::addEvents, request::addSubjectsBytes);
    loop.when(
        loop.<PublishResponse>submit(
            Loop.DIRECT, (scope, done) -> call(scope, request.build(), call.size, done)),
        (reply, refusal) -> {
          if (refusal == null) {
            double fitting = call.size * lease / 4 / (Loop.now() - began);
            joined = (int) Math.max(LEAST_JOINED, Math.min(most, fitting));
            mark = reply.getMark();
            confirm(call, reply.getUncompared());
          } else {
            fail(Errors.wrap(refusal));
          }
          room.signalAll();
          noteIfIdle();
          tell();
        });
  }

  /**
   * One large send shows no progress until it has arrived, so a close gives its first try more
   * time.
   */
  private void call(
      Scope scope, PublishRequest request, int bytes, Consumer<PublishResponse> done) {
    Runnable keepTrying = () -> doors.call(scope, Rpc.PUBLISH, request, done);
    if (bytes <= joined) {
      keepTrying.run();
      return;
    }
    Scope first = scope.child();
    first.onCancel(() -> uploadingUntil = Double.NEGATIVE_INFINITY);
    doors.atDoor(
        first,
        visit -> {
          uploadingUntil = Loop.now() + lease * bytes / LEAST_JOINED;
          doors.ask(
              first,
              visit,
              Rpc.PUBLISH,
              request,
              0,
              reply -> first.finish(() -> done.accept(Rpc.PUBLISH.parse(reply))),
              silence -> first.finish(keepTrying));
        });
  }

  double uploadingUntil() {
    return uploadingUntil;
  }

  private void confirm(Batch call, boolean uncompared) {
    sent += call.entries.size();
    stored = uncompared ? stored : sent;
    report.noteRepeats(from.getProducer(), uncompared);
    size -= call.size;
    setup.noteWait(from.getInbox(), call.entries.size(), call.since);
    all.noteProgress();
    if (!unsent.isEmpty()) {
      sendNext();
    }
  }

  private void fail(DriftproofException why) {
    failure = why;
    unsent.clear();
    report.note(why);
  }

  private void noteIfIdle() {
    if (failure != null || (sent == next && line.isEmpty())) {
      all.noteIdle(this);
    }
  }

  private void tell() {
    while (!waits.isEmpty() && (failure != null || sent == next || waits.element().end <= stored)) {
      Wait wait = waits.remove();
      boolean uncompared = failure == null && wait.end > stored;
      wait.tell(uncompared ? Unreported.uncompared(from.getProducer()) : failure);
    }
  }
}
