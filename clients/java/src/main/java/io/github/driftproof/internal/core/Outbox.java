package io.github.driftproof.internal.core;

import com.google.protobuf.ByteString;
import io.github.driftproof.v1.LeaseRef;
import io.github.driftproof.v1.Settlement;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Predicate;

/**
 * The appends of one lease that have no outcome yet. Appends count from 1, with or without events.
 */
public final class Outbox {
  /**
   * What an event counts for besides its bytes. With it, a joined batch is within both limits on an
   * append.
   */
  static final int EVENT_COST = 16;

  private static final int MAX_CURSOR_BYTES = 128;
  private static final int JOINED_BYTES = 256 << 10;

  /**
   * Appends gather in pieces, which are joined when they are first sent. Only then is the door's
   * credit known.
   */
  private static final int PIECE_BYTES = 4 << 10;

  final boolean ofBlock;
  // Window explains these two.
  boolean parked;
  int answeredIn;

  private final LeaseRef lease;
  private final Runnable answered;
  private final Deque<Joined> flying = new ArrayDeque<>(2);
  private final Deque<Joined> waiting = new ArrayDeque<>(2);
  private Stored onStored = (events, since) -> {};
  private long next;
  private long stored;
  private long made;
  private long confirmed;
  private long saves;
  private long size;
  private ByteString latestCursor = ByteString.EMPTY;

  /** The appends after those confirmed, up to this one, were given up and may be stored. */
  private long doubted;

  public Outbox(LeaseRef lease, long next, boolean ofBlock, Runnable answered) {
    this.lease = lease;
    this.next = next;
    this.stored = next;
    this.ofBlock = ofBlock;
    this.answered = answered;
  }

  /** Hears of a batch, with the {@code System.nanoTime()} of its first append. */
  public interface Stored {
    void accept(int events, long since);
  }

  public void onStored(Stored listener) {
    onStored = listener;
  }

  /** Checks an append, and returns what it counts for. */
  public static int sizeOf(List<Entry> entries, ByteString cursor) {
    if (entries.isEmpty() && cursor.isEmpty()) {
      throw Errors.invalid("an append needs an event or a cursor");
    }
    if (cursor.size() > MAX_CURSOR_BYTES) {
      throw Errors.invalid(
          "a cursor is at most %d bytes, and this one has %d", MAX_CURSOR_BYTES, cursor.size());
    }
    return Checks.events(entries) + EVENT_COST * Math.max(entries.size(), 1);
  }

  public LeaseRef lease() {
    return lease;
  }

  /** Returns the number that the next event is given. */
  public long next() {
    return next;
  }

  /** Returns the first number that is not known to be stored. */
  public long stored() {
    return stored;
  }

  /** Returns the cursor of the latest append. */
  public ByteString cursor() {
    return latestCursor;
  }

  public long made() {
    return made;
  }

  public long confirmed() {
    return confirmed;
  }

  public long size() {
    return size;
  }

  public boolean isParked() {
    return parked;
  }

  public boolean isFlying() {
    return !flying.isEmpty();
  }

  public boolean isPending() {
    return isFlying() || !waiting.isEmpty();
  }

  /** Says whether a batch may be taken. A parked lease tries only its first. */
  public boolean isSendable() {
    return !waiting.isEmpty() && !(parked && isFlying());
  }

  /** Says whether the service may have any of the pending batches. */
  public boolean hasSent() {
    return isFlying() || (!waiting.isEmpty() && waiting.getFirst().sent);
  }

  /**
   * Says whether the first unconfirmed append from this one on was given up though it may be
   * stored.
   */
  public boolean isInDoubt(long append) {
    return Math.max(append, confirmed + 1) <= doubted;
  }

  /**
   * Joins the appends that gather before the next request, since one batch costs far less than
   * many.
   */
  public void add(List<Entry> entries, ByteString cursor, int cost) {
    Joined last = waiting.peekLast();
    if (last == null || last.sent || last.size + cost > PIECE_BYTES) {
      last = new Joined(this, next, entries);
      waiting.add(last);
    } else {
      last.entries.addAll(entries);
    }
    last.cursor = cursor;
    latestCursor = cursor;
    last.made = ++made;
    last.size += cost;
    size += cost;
    next = last.end();
  }

  /** Takes a batch with no regard to a credit. */
  public Joined take(long mark) {
    return take(mark, JOINED_BYTES);
  }

  /**
   * Returns the next batch to send, which is then bound to its numbers. A door takes one whole, so
   * it is joined only up to the credit.
   */
  public Joined take(long mark, long credit) {
    Joined batch = waiting.remove();
    if (!batch.sent) {
      long most = Math.min(credit, JOINED_BYTES);
      while (!waiting.isEmpty() && batch.size + waiting.element().size <= most) {
        batch.absorb(waiting.remove());
      }
      batch.mark = mark;
      batch.save = batch.end() == batch.seq ? ++saves : 0;
    }
    batch.sent = true;
    flying.add(batch);
    return batch;
  }

  /** Has every batch that was sent be sent again. */
  public void rewind() {
    while (isFlying()) {
      waiting.addFirst(flying.removeLast());
    }
  }

  /** Notes that the first so many appends are stored. */
  void confirm(long appends) {
    drop(flying, appends);
    drop(waiting, appends);
    answered.run();
  }

  private void drop(Deque<Joined> queue, long appends) {
    while (!queue.isEmpty() && queue.getFirst().made <= appends) {
      Joined batch = queue.remove();
      stored = batch.end();
      confirmed = batch.made;
      size -= batch.size;
      onStored.accept(batch.entries.size(), batch.since);
    }
  }

  /** Gives every append its outcome, by what the ended token has stored. */
  public void settle(Settlement settlement) {
    rewind();
    drop(waiting, lastThat(batch -> batch.isWithin(settlement)));
    waiting.clear();
    answered.run();
  }

  /** Drops what is left without the service's word. What was sent may be stored. */
  public void giveUp() {
    rewind();
    doubted = Math.max(doubted, lastThat(batch -> batch.sent));
    waiting.clear();
    answered.run();
  }

  private long lastThat(Predicate<Joined> test) {
    return waiting.stream().filter(test).mapToLong(Joined::made).max().orElse(0);
  }
}
