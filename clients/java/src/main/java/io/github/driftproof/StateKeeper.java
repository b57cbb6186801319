package io.github.driftproof;

import io.github.driftproof.internal.core.Errors;
import io.github.driftproof.internal.loop.Loop;
import java.io.ByteArrayOutputStream;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.Arrays;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Loads and saves the state of a block's reader, by the rules of the Go client's stateKeeper. */
final class StateKeeper {
  private static final int SNAPSHOT_EVENTS = 100_000;
  private static final int BYTES_PER_EVENT = 100;
  private static final int PART_BYTES = 1 << 20;
  private static final Duration SNAPSHOT_AGE = Duration.ofMinutes(10);
  private static final Duration RETRY = Duration.ofSeconds(5);
  private static final Duration FIRST_RETRY = Duration.ofSeconds(1);

  /** It has the first and the last part of the latest whole snapshot, and the block's cursor. */
  private static final Pattern CURSOR =
      Pattern.compile("([1-9][0-9]{0,14}) ([0-9]{1,15}) ([0-9]{1,15})( [0-9a-f]+)");

  private final Client client;
  private final Block block;
  private final String stream;
  private final InboxState state;

  private String suffix;

  /** The stream has a whole snapshot. */
  private boolean exists;

  /** The last event that it includes, which a seek may have put ahead of the cursor. */
  private long saved;

  /** It was ahead, so the state is being built anew, perhaps by other code. */
  private boolean outdated;

  private int size;

  /** The next snapshot must be taken by then. */
  private long due = System.nanoTime();

  /** It must not be taken before then. */
  private long free = due;

  StateKeeper(Client client, Block block, String snapshots, InboxState state) {
    this.client = client;
    this.block = block;
    this.state = state;
    String pool = block.name().substring(0, block.name().lastIndexOf("/block/"));
    stream = snapshots + "/" + pool + "/" + block.index();
  }

  /** Brings the state to the cursor. An operator may have given up the events that are gone. */
  void restore(String partition, long last, String inboxSuffix, boolean skipsTrimmed)
      throws InterruptedException {
    suffix = inboxSuffix;
    load(partition, last);
    if (!exists && last > 0) {
      saveFirst();
    }
    for (long handled = saved <= last ? saved : 0; handled < last; ) {
      try (Results<Event> events = readAfter(partition, handled)) {
        for (; handled < last; handled++) {
          replay(next(events, partition));
        }
      } catch (TrimmedException gone) {
        if (saved > last) {
          throw irreplaceable();
        } else if (!skipsTrimmed) {
          throw new TrimmedException(
              String.format(
                  "%s; the state of %s needs those events, since its snapshot ends at %d: to go on"
                      + " without them, run `driftproof pool seek %2$s --cursor %d+`",
                  gone.getMessage(), block.name(), saved, last),
              gone.first());
        }
        handled = gone.first() - 1;
      }
    }
    due = System.nanoTime(); // the events that were replayed may be old
    saveIfDue(last);
  }

  private void replay(Event event) throws InterruptedException {
    try {
      state.handle(event);
    } catch (RuntimeException refusal) { // so an operator has moved the cursor past it
      Loop.LOG.log(Level.WARNING, "the state leaves out its event " + event.seq(), refusal);
    }
    if (block.isDraining()) {
      throw new InterruptedException();
    }
  }

  /** Leaves the state new if there is no whole snapshot that the cursor has reached. */
  private void load(String partition, long last) throws InterruptedException {
    for (ShardInfo info = client.describe(stream); !info.cursor().isEmpty(); ) {
      Matcher fields = CURSOR.matcher(info.cursor().coded.toStringUtf8());
      if (!fields.matches()) {
        throw Errors.invalid("the cursor of %s is not a snapshot's, so it has another use", stream);
      }
      long first = Long.parseLong(fields.group(1));
      long end = Long.parseLong(fields.group(2)) + 1;
      long handled = Long.parseLong(fields.group(3));
      if (!fields.group(4).equals(suffix) || first < info.first() || end > info.next()) {
        return;
      } else if (handled > last) {
        exists = true;
        outdated = true;
        saved = handled;
        checkReplaceable(partition);
        return;
      }
      var data = new ByteArrayOutputStream();
      try (Results<Event> parts = readAfter(stream, first - 1)) {
        for (long part = first; part < end; part++) {
          data.writeBytes(next(parts, stream).data());
        }
      } catch (TrimmedException gone) {
        // One that is trimmed meanwhile may have a successor, and one in a gap has none.
        ShardInfo now = client.describe(stream);
        if (now.cursor().coded.equals(info.cursor().coded)) {
          return;
        }
        info = now;
        continue;
      }
      exists = true;
      saved = handled;
      size = data.size();
      state.restore(data.toByteArray());
      return;
    }
  }

  /** Fails if a snapshot that is ahead of the cursor is all that is left of some events. */
  private void checkReplaceable(String partition) throws InterruptedException {
    if (client.describe(partition).first() > 1) {
      throw irreplaceable();
    }
  }

  private RuntimeException irreplaceable() {
    return Errors.invalid(
        "the snapshot in %1$s is ahead of the cursor, and the inbox no longer has the events to"
            + " build the state anew: to keep the state, run `driftproof pool seek %2$s --cursor"
            + " %3$d` or give a later number, and to drop it, run `driftproof pool seek %1$s"
            + " --start`",
        stream, block.name(), saved);
  }

  private Results<Event> readAfter(String shard, long seq) {
    return client.read(shard, ReadOptions.after(seq, InboxReader.ANY_MARK));
  }

  private static Event next(Results<Event> events, String shard) throws InterruptedException {
    Event event = events.next();
    if (event == null) {
      throw Errors.invalid("%s ends before an event that the state needs", shard);
    }
    return event;
  }

  /**
   * Stores the state while it is new, which has retention keep the whole partition. No event may be
   * handled before that. It is called again when the partition's first event has come, since until
   * then the inbox could be deleted and created again.
   */
  void saveFirst() throws InterruptedException {
    exists = saved > 0;
    if (!exists) {
      insist(0);
    }
  }

  /**
   * Is called when the state has handled an event, before the cursor moves there. The next holder
   * would load an outdated snapshot that the cursor has reached, so this one takes its place first.
   */
  void replaceOutdated(long handled) throws InterruptedException {
    if (outdated && handled >= saved) {
      insist(handled);
    }
  }

  /** Waits until a snapshot is stored that the block cannot go on without. */
  private void insist(long last) throws InterruptedException {
    while (true) {
      store(last);
      if (block.isDraining()) {
        throw new InterruptedException();
      } else if (exists && !outdated) {
        return;
      }
      Thread.sleep(FIRST_RETRY.toMillis());
    }
  }

  /** Is called between two events, with the last that was handled. */
  void saveIfDue(long last) throws InterruptedException {
    long now = System.nanoTime();
    boolean few = last - saved < Math.max(SNAPSHOT_EVENTS, size / BYTES_PER_EVENT);
    if (last <= saved) { // a snapshot is replaced only by a later one
      due = now + SNAPSHOT_AGE.toNanos();
    } else if (now - free >= 0 && (now - due >= 0 || !few)) {
      block.flush(); // a snapshot must never be ahead of the stored cursor
      store(last);
    }
  }

  /** Takes a snapshot of the state, unless another worker holds the stream. */
  private void store(long last) throws InterruptedException {
    Optional<Lease> acquired = client.tryAcquire(stream);
    if (acquired.isEmpty()) {
      Loop.LOG.log(Level.WARNING, "a snapshot waits, since another worker holds " + stream);
      free = System.nanoTime() + RETRY.toNanos();
      return;
    }
    Lease store = acquired.get();
    try {
      if (block.isHeld()) { // a later holder cannot write until this lease is fenced
        save(store, last);
      }
    } finally {
      store.releaseAsync();
    }
  }

  private void save(Lease store, long last) throws InterruptedException {
    byte[] data = state.snapshot();
    long first = store.next();
    int parts = Math.max((int) ((data.length + PART_BYTES - 1L) / PART_BYTES), 1);
    Cursor whole = Cursor.of(first + " " + (first + parts - 1) + " " + last + suffix);
    boolean alone = !exists || store.cursor().isEmpty();
    for (int part = 0; part < parts; part++) {
      int end = (int) Math.min(data.length, (part + 1L) * PART_BYTES);
      // A rule spares only the snapshot that the cursor names, and what follows it.
      store.send(
          Message.of(Arrays.copyOfRange(data, part * PART_BYTES, end)),
          part == parts - 1 || alone ? whole : store.cursor());
    }
    store.flush();
    exists = true;
    outdated = false;
    saved = last;
    size = data.length;
    due = System.nanoTime() + SNAPSHOT_AGE.toNanos();
  }
}
