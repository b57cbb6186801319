package io.github.driftproof.internal.session;

import com.google.protobuf.ByteString;
import io.github.driftproof.AppendException;
import io.github.driftproof.DriftproofException;
import io.github.driftproof.ErrorCode;
import io.github.driftproof.Outcome;
import io.github.driftproof.internal.core.Entry;
import io.github.driftproof.internal.core.Errors;
import io.github.driftproof.internal.core.Outbox;
import io.github.driftproof.internal.core.Recalls;
import io.github.driftproof.internal.doors.Doors;
import io.github.driftproof.internal.loop.ClientLock.Wakeup;
import io.github.driftproof.internal.loop.Lanes;
import io.github.driftproof.internal.loop.Line;
import io.github.driftproof.internal.loop.Loop;
import io.github.driftproof.internal.loop.Waits;
import io.github.driftproof.v1.Change;
import io.github.driftproof.v1.LeaseRef;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.LongFunction;
import java.util.function.Supplier;

/** One lease, from its grant to its end. */
public final class Grant implements Recalls.Recalled {
  private final Session session;
  private final Change change;
  private final Outbox outbox;
  private final Outcomes outcomes;
  private final Draining draining;
  private final Wakeup room;
  private final Line line;
  private final Unreported.Report report;
  private final CompletableFuture<Void> ended = new CompletableFuture<>();
  private Pipeline pipeline;
  private boolean hasCursor;

  /** Why it takes no more appends. */
  private DriftproofException refusal;

  private DriftproofException loss;
  private boolean refusedAnAppend;

  /** The program has released it. */
  private boolean letGo;

  private boolean revoked;
  private boolean givenBack;

  Grant(Session session, LeaseRef ref, Change change) {
    this.session = session;
    this.change = change;
    outbox = new Outbox(ref, change.getNext(), change.getBlockShards() > 0, this::answered);
    outbox.onStored((events, since) -> session.setup.noteWait(change.getShard(), events, since));
    report = session.setup.unreported().newReport();
    outcomes = new Outcomes(outbox, report, outcome -> failure(outbox.stored(), outcome, loss));
    draining = new Draining(loop());
    room = loop().lock().newWakeup();
    line = new Line(loop());
    pipeline = session.pipelineFor(change.getSet());
    hasCursor = !change.getCursor().isEmpty();
  }

  /** Like the next four, this needs no lock. */
  public Loop loop() {
    return session.setup.loop();
  }

  public Doors doors() {
    return session.doors;
  }

  public Change change() {
    return change;
  }

  public String shard() {
    return change.getShard();
  }

  public Draining draining() {
    return draining;
  }

  @Override
  public Outbox outbox() {
    return outbox;
  }

  @Override
  public long calls() {
    return outbox.made() + line.size();
  }

  @Override
  public boolean isEnding() {
    return refusal != null;
  }

  boolean isGivenBack() {
    return givenBack;
  }

  public long remainingNanos() {
    return isEnding() ? 0 : session.term.remaining();
  }

  /**
   * Waits out a suspension, and returns false once the lease is draining. It takes the lock itself.
   */
  public boolean awaitHeld() throws InterruptedException {
    loop().lock().lockInterruptibly();
    try {
      while (!draining.hasBegun() && !session.term.isHeld()) {
        session.renewed.await();
      }
      return !draining.hasBegun();
    } finally {
      loop().lock().unlock();
    }
  }

  private record Checked(List<Entry> entries, ByteString cursor, int size) {}

  private Checked check(Supplier<List<Entry>> events, ByteString cursor) {
    try {
      List<Entry> entries = events.get();
      return new Checked(entries, cursor, Outbox.sizeOf(entries, cursor));
    } catch (DriftproofException invalid) {
      throw failure(0, Outcome.NOT_STORED, invalid);
    }
  }

  /**
   * Waits for room, numbers an append, and returns what {@code then} makes of the first number. It
   * takes the lock itself.
   */
  public <T> T send(Supplier<List<Entry>> events, ByteString cursor, LongFunction<T> then)
      throws InterruptedException {
    T result = take(check(events, cursor), then);
    Lanes.pass();
    return result;
  }

  private <T> T take(Checked batch, LongFunction<T> then) throws InterruptedException {
    loop().lock().lockInterruptibly();
    try {
      if (isEnding() || (line.isEmpty() && pipeline.hasRoom(outbox))) {
        return then.apply(add(batch));
      }
      try (Line.Place place = line.join()) {
        place.awaitTurn();
        awaitRoom();
        return then.apply(add(batch));
      }
    } catch (Error failure) {
      loop().breaker().trip(failure);
      throw failure;
    } finally {
      loop().lock().unlock();
    }
  }

  /**
   * Numbers an append in its turn, and returns the first number once it is stored. An interrupt
   * ends only the wait. It takes the lock itself.
   */
  public long append(Supplier<List<Entry>> events, ByteString cursor) throws InterruptedException {
    Checked batch = check(events, cursor);
    return await(
        () -> {
          boolean afterRelease = letGo;
          return line.inTurn(
              Loop.DIRECT,
              via -> {
                refusedAnAppend |= isEnding() && !afterRelease;
                return outcome(add(batch), via);
              });
        });
  }

  /** Begins something under the lock, and waits for its outcome. */
  public <T> T await(Supplier<CompletableFuture<T>> outcome) throws InterruptedException {
    try {
      return Waits.result(loop().breaker().track(loop().get(outcome)));
    } catch (AppendException failure) {
      if (failure.seq() != 0) {
        loop().locked(this::told);
      }
      throw failure;
    }
  }

  /** Notes that the program hears of any failure, so that a later close need not report it. */
  public void told() {
    report.told();
  }

  private void awaitRoom() throws InterruptedException {
    while (!isEnding() && !pipeline.hasRoom(outbox)) {
      Pipeline awaited = pipeline;
      awaited.signalWhenRoom(outbox, room);
      room.await();
      // The next sender gets the lock only after this one has added its append.
      awaited.admit(1);
    }
  }

  private long add(Checked batch) {
    accept(batch.cursor);
    long seq = outbox.next();
    pipeline.add(outbox, batch.entries, batch.cursor, batch.size);
    return seq;
  }

  private void accept(ByteString cursor) {
    if (isEnding()) {
      refusedAnAppend |= !letGo;
      if (refusal == loss) {
        told();
      }
      throw failure(0, Outcome.NOT_STORED, refusal);
    }
    if (hasCursor && cursor.isEmpty()) {
      throw failure(
          0,
          Outcome.NOT_STORED,
          Errors.invalid("the stream has a cursor, so every append must carry one"));
    }
    hasCursor = !cursor.isEmpty();
  }

  private AppendException failure(long seq, Outcome outcome, DriftproofException cause) {
    return new AppendException(shard(), change.getToken(), seq, outcome, cause);
  }

  /** Gives the result once the latest append is stored. */
  public CompletableFuture<Long> outcome(long result, Executor via) {
    return outcomes.await(outbox.made(), result, null, via);
  }

  /**
   * Gives the next number, or a block's count of batches, once every append so far is stored. That
   * includes the calls that still wait.
   */
  public CompletableFuture<Long> flush(Executor via) {
    return line.inTurn(via, this::flushNumbered);
  }

  private CompletableFuture<Long> flushNumbered(Executor via) {
    long result = change.getBlockShards() > 0 ? outbox.made() : outbox.next();
    return outcomes.await(
        1,
        result,
        refusedAnAppend ? failure(outbox.next(), Outcome.NOT_STORED, refusal) : null,
        via);
  }

  /** Begins a release, and returns what completes once the service has the shard back. */
  public CompletableFuture<Void> release() {
    startRelease();
    return flush(Loop.DIRECT).thenCompose(next -> ended);
  }

  public void startRelease() {
    letGo = true;
    if (!isEnding()) {
      refuse(Errors.of(ErrorCode.RELEASED, "the lease is released"));
    }
    giveBackIfDue();
  }

  /**
   * Notes that the service keeps the shard from others until it is released, or its lease would
   * have expired.
   */
  void noteRevoked() {
    revoked = true;
    giveBackIfDue();
  }

  private void giveBackIfDue() {
    if (letGo && !givenBack && (revoked || !(outbox.isPending() || ended.isDone()))) {
      givenBack = true;
      session.commands.release(this);
    }
  }

  /** Goes on in the pipeline of another storage set. */
  void move(Pipeline to) {
    pipeline.remove(outbox);
    pipeline = to;
    to.adopt(outbox);
    room.signalAll();
  }

  /** Moves to the set that now has its slot. Its old one may have stopped, and never answer. */
  void follow(ByteString slotSets) {
    int slot = change.getSlot();
    Pipeline to =
        session.pipelineFor(slot < slotSets.size() ? Byte.toUnsignedInt(slotSets.byteAt(slot)) : 0);
    if (to != pipeline) {
      pipeline.abandon(outbox);
      move(to);
    }
  }

  void drain() {
    draining.begin();
    session.renewed.signalAll();
  }

  private void refuse(DriftproofException why) {
    refusal = why;
    drain();
    room.signalAll();
  }

  /** Ends the lease, which was lost for that reason, or with null was released. */
  void end(DriftproofException why) {
    loss = why;
    if (!isEnding()) {
      refuse(why);
    }
    pipeline.remove(outbox);
    session.claims.ended(this);
    if (why == null) {
      ended.complete(null);
    } else {
      ended.completeExceptionally(why);
    }
  }

  private void answered() {
    if (!line.isEmpty()) {
      pipeline.signalWhenRoom(outbox, room);
    }
    outcomes.answered();
    giveBackIfDue();
  }
}
