package io.github.driftproof;

import io.github.driftproof.internal.core.Entry;
import io.github.driftproof.internal.core.Errors;
import io.github.driftproof.internal.loop.Loop;
import io.github.driftproof.internal.session.Grant;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.zip.CRC32;

/**
 * One grant of adjacent shards of a pool, with one token and one cursor for them all.
 *
 * <p>A batch has any number of items and always a cursor. All of it is stored, or none. The order,
 * the waiting and the errors are those of a {@link Lease}.
 */
public final class Block extends Holding {
  private final AtomicBoolean readingInbox = new AtomicBoolean();
  private final AtomicBoolean keepsState = new AtomicBoolean();
  private final Client client;

  Block(Client client, Grant grant) {
    super(grant);
    this.client = client;
  }

  /** Returns the pool's index of its first shard. */
  public int first() {
    return index() * size();
  }

  /** Returns the number of its shards. */
  public int size() {
    return grant.change().getBlockShards();
  }

  /**
   * Returns the pool's index of the shard at this hash modulo the block's size. The hash may be
   * negative.
   */
  public int shardFor(long hash) {
    return first() + Math.floorMod(hash, size());
  }

  /**
   * Returns the shard for a subject by the CRC-32 of its UTF-8, which workers in every language can
   * compute.
   */
  public int shardFor(String subject) {
    CRC32 hash = new CRC32();
    hash.update(subject.getBytes(StandardCharsets.UTF_8));
    return shardFor(hash.getValue());
  }

  /** Returns how many of this grant's batches are known to be stored. They are the earliest. */
  public long stored() {
    return loop.get(grant.outbox()::confirmed);
  }

  /** Sends a batch. {@link #flush} gives the outcome. If it throws, nothing was sent. */
  public void send(List<Item> items, Cursor cursor) throws InterruptedException {
    grant.send(() -> entries(items, cursor), cursor.coded, seq -> null);
  }

  /** Sends a batch, and returns once it is durable. */
  public void append(List<Item> items, Cursor cursor) throws InterruptedException {
    grant.append(() -> entries(items, cursor), cursor.coded);
  }

  /**
   * Sends a batch, and returns a future that gives its place among this grant's batches, from 1,
   * once it is durable.
   */
  public CompletableFuture<Long> appendAsync(List<Item> items, Cursor cursor)
      throws InterruptedException {
    loop.callbacks().awaitRoom();
    return grant.send(
        () -> entries(items, cursor),
        cursor.coded,
        seq -> grant.outcome(grant.outbox().made(), loop.callbacks()));
  }

  private List<Entry> entries(List<Item> items, Cursor cursor) {
    if (cursor.isEmpty()) {
      throw Errors.invalid("every batch of a block must carry a cursor");
    }
    int first = first();
    int last = first + size() - 1;
    List<Entry> entries = new ArrayList<>(items.size());
    for (Item item : items) {
      if (item.shard() < first || item.shard() > last) {
        throw Errors.invalid(
            "the block has the shards %d to %d, and an item is for shard %d",
            first, last, item.shard());
      }
      entries.add(Entry.of(item.shard(), item.message(), grant.doors().version()));
    }
    return entries;
  }

  /**
   * Waits for every batch so far, and returns how many there are.
   *
   * @throws AppendException unless all are stored
   */
  public long flush() throws InterruptedException {
    return grant.await(() -> grant.flush(Loop.DIRECT));
  }

  /** Is like {@link #flush}, but does not wait. */
  public CompletableFuture<Long> flushAsync() {
    return loop.get(() -> grant.flush(loop.callbacks()));
  }

  /**
   * Follows its partition of an inbox from its cursor on, and appends the items that a function
   * gives for each event, until the block is draining.
   *
   * <p>Each event's items are stored exactly once. But a later holder handles the event again if
   * they were not stored, so the function should have no other effect. After an exception it may be
   * called again, and goes on where it stopped.
   */
  public void readInbox(String inbox, Function<Event, List<Item>> place)
      throws InterruptedException {
    read(inbox, place, null);
  }

  /**
   * Does the same for a worker that has a state, of which it keeps snapshots in the stream {@code
   * <snapshots>/<pool>/<index>}.
   *
   * <p>First it loads the latest into the state, which must be new, and has that handle the events
   * up to the cursor again, without their items. So the state includes each event once, whoever
   * held the block before. Call it once for a grant.
   */
  public void readInbox(String inbox, String snapshots, InboxState state)
      throws InterruptedException {
    if (keepsState.getAndSet(true)) {
      throw Errors.invalid(
          "the state of %s may be ahead of its cursor: return from the handler, and the next grant"
              + " loads it again",
          name());
    }
    read(inbox, state::handle, new StateKeeper(client, this, snapshots, state));
  }

  private void read(String inbox, Function<Event, List<Item>> place, StateKeeper keeper)
      throws InterruptedException {
    if (readingInbox.getAndSet(true)) {
      throw Errors.invalid("%s is reading an inbox already, and has only one cursor", name());
    }
    try {
      untilDraining(() -> new InboxReader(this, inbox, keeper).read(place));
    } finally {
      readingInbox.set(false);
    }
  }
}
