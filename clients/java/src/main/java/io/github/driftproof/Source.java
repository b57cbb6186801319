package io.github.driftproof;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.github.driftproof.internal.core.Errors;
import java.math.BigInteger;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.locks.ReentrantLock;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Keeps the cursor of a source that numbers its items, such as Kafka. The cursors are those of the
 * other clients.
 *
 * <p>Read from {@link #next} on, and give each item to {@link #send}. A method fails with {@link
 * ErrorCode#SOURCE_CHANGED} rather than skip any item, and all later calls then do. Calls take
 * turns. If the connection to the source breaks, return from the handler, or call {@link #check}
 * before you read on.
 *
 * @param <T> a {@link Message} for a lease, or an {@link Item} for a block
 */
public final class Source<T> {
  /**
   * Reads one item from the source anew. It must not call the {@code Source}.
   *
   * @param <E> what else it may throw
   */
  @FunctionalInterface
  public interface Identifier<E extends Exception> {
    /** Returns the identity that {@link Source#send} would get, or null if the item is gone. */
    byte[] identify(long number) throws E, InterruptedException;
  }

  interface Sink<T> {
    void send(List<T> events, Cursor cursor) throws InterruptedException;
  }

  private static final String DOUBTED = "!";
  private static final String AGED = "~";
  private static final String NO_ITEM = "-";
  private static final Pattern CURSOR =
      Pattern.compile("([0-9]+)(?: ([0-9a-f]+) ([0-9a-f]+|-)([!~]?))?");
  private static final String RECREATED =
      "it has been created again, and its numbers are those of other items";

  private final Sink<T> sink;
  private final long origin;
  private final boolean neverReuses;
  private final String history;
  private long due;

  /**
   * This is set until the item before the one that is due has been read again, or may be done
   * without.
   */
  private boolean unchecked;

  /** This is set if the latest check did not get that item, though the source had older ones. */
  private boolean missed;

  // These three are what the latest cursor says.
  private String savedHistory = "";
  private String savedItem = "";
  private String mark = "";

  // With no cursor, it may start at any of these numbers, until it has stored an item.
  private long earliestStart;
  private long latestStart = -1;

  private final ReentrantLock turn = new ReentrantLock(true);
  private DriftproofException refusal;

  private Source(Sink<T> sink, SourceInfo info) {
    this.sink = sink;
    origin = info.origin();
    neverReuses = info.neverReuses();
    history = checksum(info.history().getBytes(UTF_8));
    due = Math.max(info.first(), origin);
  }

  /**
   * Checks a lease's latest cursor against its source. With no cursor, reading starts at the oldest
   * item.
   */
  public static Source<Message> resume(Lease lease, SourceInfo info) throws InterruptedException {
    return resume(lease::send, lease.latestCursor(), info);
  }

  /** Does the same for a block. */
  public static Source<Item> resume(Block block, SourceInfo info) throws InterruptedException {
    return resume(block::send, block.latestCursor(), info);
  }

  static <T> Source<T> resume(Sink<T> sink, Cursor cursor, SourceInfo info)
      throws InterruptedException {
    var source = new Source<>(sink, info);
    if (!cursor.isEmpty()) {
      source.load(cursor);
      boolean hasLast = source.unchecked && info.first() < source.due && source.due <= info.end();
      if (source.isRecreated() && !(hasLast && info.copies())) {
        throw source.changed(RECREATED);
      }
      source.compare(info);
    } else {
      source.earliestStart = source.due;
      source.latestStart = info.end();
    }
    if (!source.unchecked && source.savedHistory.isEmpty()) {
      source.save(source.due, NO_ITEM, List.of());
    }
    return source;
  }

  private void load(Cursor cursor) {
    Matcher fields = CURSOR.matcher(cursor.coded.toStringUtf8().strip());
    if (!fields.matches() || new BigInteger(fields.group(1)).bitLength() >= Long.SIZE) {
      throw Errors.invalid(
          "the cursor \"%s\" is not a source's: it must be a number, alone or with two checksums",
          cursor);
    }
    due = origin + Long.parseLong(fields.group(1));
    unchecked = due > origin;
    if (fields.group(2) != null) {
      savedHistory = fields.group(2);
      savedItem = fields.group(3);
      mark = fields.group(4);
    }
  }

  /**
   * Returns the number of the item to read next. At first that is the last one stored, if the
   * source still has it.
   */
  public long next() {
    turn.lock();
    try {
      return unchecked ? due - 1 : due;
    } finally {
      turn.unlock();
    }
  }

  /**
   * Compares the cursor with what the source says now. Call it every few seconds while the source
   * is quiet: if that has dropped the last stored item, this notes so in the cursor, without which
   * the next grant would refuse to go on. Call it also before you send a reader's first item, or
   * its first after a quiet time or a reconnect, since the source may have changed meanwhile. Only
   * the last stored item shows whether numbers were used again, so it may ask for that.
   */
  public <E extends Exception> void check(SourceInfo info, Identifier<E> items)
      throws E, InterruptedException {
    Objects.requireNonNull(items, "items");
    this.<E>inTurn(
        () -> {
          compare(info);
          if (knowsLast() && !unchecked && info.first() < due) {
            missed = true;
            byte[] identity = items.identify(due - 1);
            if (identity != null) {
              missed = false;
              compareLast(checksum(identity));
            }
          }
        });
  }

  private <E extends Exception> void inTurn(Holding.Task<E> call) throws E, InterruptedException {
    turn.lockInterruptibly();
    try {
      if (refusal != null) {
        throw refusal;
      }
      call.run();
    } finally {
      turn.unlock();
    }
  }

  private void compare(SourceInfo info) throws InterruptedException {
    long first = Math.max(info.first(), origin);
    String outdated = " or an outdated server has answered";
    if (!checksum(info.history().getBytes(UTF_8)).equals(history)) {
      // With a count alone, the next grant would trust it, whatever items it then finds.
      throw savedHistory.isEmpty() ? doubt(RECREATED) : changed(RECREATED);
    } else if (info.end() < due) {
      throw doubt(
          "it ends before item %d, which was stored, so it has lost items" + outdated, due - 1);
    } else if (first > due) {
      if (!mayStartAt(first)) {
        throw dropped(first);
      }
      save(first, NO_ITEM, List.of());
    } else if (first < due && hadDroppedAll()) {
      throw doubt(
          "it has the item %d, which it had dropped, so it has gone back" + outdated, first);
    } else {
      noteDrops(info, first);
    }
  }

  private void noteDrops(SourceInfo info, long first) throws InterruptedException {
    if (unchecked) {
      if (first == due) {
        doWithoutLast();
      }
    } else if (knowsLast() && first == due) {
      note(AGED);
    }
  }

  /** Notes a refusal in the cursor, so that it lasts even if the source then drops the evidence. */
  private DriftproofException doubt(String format, Object... arguments)
      throws InterruptedException {
    DriftproofException doubt = changed(format, arguments);
    note(DOUBTED);
    return doubt;
  }

  /**
   * Sends the events of the item with this number, unless they are stored already. An item may have
   * none. The identity must tell the item from any other that could get its number: give its time
   * and its content.
   */
  public void send(long number, byte[] identity, List<T> events) throws InterruptedException {
    inTurn(() -> take(number, checksum(identity), events));
  }

  private void take(long number, String item, List<T> events) throws InterruptedException {
    if (unchecked && number == due - 1) {
      compareLast(item);
      return;
    }
    if (unchecked && isRecreated()) {
      throw changed(RECREATED);
    } else if (number < due && !mayStartAt(number)) {
      throw doubt("it gave item %d where %d was due", number, due);
    } else if (number > due) {
      throw dropped(number);
    } else if (unchecked || missed) {
      doWithoutLast();
    }
    save(number + 1, item, events);
  }

  private boolean isRecreated() {
    return !savedHistory.isEmpty() && !savedHistory.equals(history);
  }

  private boolean mayStartAt(long number) {
    return earliestStart <= number && number <= latestStart;
  }

  private boolean hadDroppedAll() {
    return mark.equals(AGED) || (savedItem.equals(NO_ITEM) && mark.isEmpty());
  }

  private boolean knowsLast() {
    return !savedItem.isEmpty() && !savedItem.equals(NO_ITEM);
  }

  private void doWithoutLast() {
    if (isRecreated()) {
      throw changed(RECREATED);
    } else if (mark.equals(DOUBTED)) {
      throw changed(
          "it was seen to have lost items, and has dropped whatever got their numbers. If only an"
              + " outdated server had answered, set the cursor to %d with `driftproof pool seek`",
          due - origin);
    } else if (knowsLast() && mark.isEmpty() && !neverReuses) {
      throw changed(
          "it dropped the last stored item before older ones or while no worker looked, so it may"
              + " have used numbers again. If it has not, set the cursor to %d with `driftproof"
              + " pool seek`",
          due - origin);
    }
    unchecked = false;
  }

  private void compareLast(String item) throws InterruptedException {
    boolean same = savedItem.equals(item);
    if (same && !isRecreated() && !mark.equals(DOUBTED)) {
      unchecked = false;
    } else if (same || savedItem.isEmpty()) {
      save(due, item, List.of());
    } else if (isRecreated()) {
      throw changed(RECREATED);
    } else {
      throw doubt(
          "its item %d is not the one that was stored, so it has lost items and used their numbers"
              + " again",
          due - 1);
    }
  }

  private void save(long next, String item, List<T> events) throws InterruptedException {
    sink.send(events, cursor(next, history, item));
    if (!item.equals(NO_ITEM)) {
      latestStart = -1;
    }
    due = next;
    unchecked = false;
    missed = false;
    savedHistory = history;
    savedItem = item;
    mark = "";
  }

  private void note(String latest) throws InterruptedException {
    if (!mark.equals(latest)) {
      String item = savedItem.isEmpty() ? NO_ITEM : savedItem;
      sink.send(
          List.of(), cursor(due, savedHistory.isEmpty() ? history : savedHistory, item + latest));
      mark = latest;
    }
  }

  private Cursor cursor(long next, String ofHistory, String item) {
    return Cursor.of((next - origin) + " " + ofHistory + " " + item);
  }

  private DriftproofException dropped(long nextKept) {
    return changed(
        "it has dropped the items %d to %d, which were not yet stored", due, nextKept - 1);
  }

  private DriftproofException changed(String format, Object... arguments) {
    refusal =
        Errors.of(
            ErrorCode.SOURCE_CHANGED,
            "the source no longer matches the cursor: " + format,
            arguments);
    return refusal;
  }

  /** Returns FNV-1a of 64 bits. */
  static String checksum(byte[] data) {
    long sum = 0xCBF29CE484222325L;
    for (byte each : data) {
      sum = (sum ^ Byte.toUnsignedLong(each)) * 0x100000001B3L;
    }
    return Long.toHexString(sum);
  }
}
