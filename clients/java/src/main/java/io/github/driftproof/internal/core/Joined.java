package io.github.driftproof.internal.core;

import com.google.protobuf.ByteString;
import io.github.driftproof.v1.Batch;
import io.github.driftproof.v1.Part;
import io.github.driftproof.v1.Settlement;
import java.util.ArrayList;
import java.util.List;

/** Consecutive appends of one lease that travel as one batch. Once it is sent, it never changes. */
public final class Joined {
  final Outbox outbox;
  final long seq;
  final List<Entry> entries;
  final long since = System.nanoTime();
  ByteString cursor;
  int size;
  long made;

  /** Its number as a save, which it gets when it is first sent. */
  long save;

  /** The latest erasure that was known when it was first sent, which it thus cannot undo. */
  long mark;

  boolean sent;

  Joined(Outbox outbox, long seq, List<Entry> first) {
    entries = new ArrayList<>(first);
    this.outbox = outbox;
    this.seq = seq;
  }

  void absorb(Joined later) {
    entries.addAll(later.entries);
    cursor = later.cursor;
    size += later.size;
    made = later.made;
  }

  public Outbox outbox() {
    return outbox;
  }

  public int size() {
    return size;
  }

  public long seq() {
    return seq;
  }

  public long save() {
    return save;
  }

  public long mark() {
    return mark;
  }

  public ByteString cursor() {
    return cursor;
  }

  public List<Entry> entries() {
    return entries;
  }

  /** Returns about what a door counts it for: its bytes, a head, and 32 for each event. */
  public int cost() {
    final int head = 25;
    return head + cursor.size() + size + (32 - Outbox.EVENT_COST) * entries.size();
  }

  public static int costOf(List<Joined> batches) {
    int cost = 0;
    for (Joined batch : batches) {
      cost += batch.cost();
    }
    return cost;
  }

  /** Splits a block's batch into runs of entries for the same shard. */
  public List<List<Entry>> parts() {
    List<List<Entry>> parts = new ArrayList<>();
    int from = 0;
    for (int to = 1; to <= entries.size(); to++) {
      if (to == entries.size() || entries.get(to).shard() != entries.get(from).shard()) {
        parts.add(entries.subList(from, to));
        from = to;
      }
    }
    return parts;
  }

  /** Returns how many of the lease's appends are in this batch or before it. */
  public long made() {
    return made;
  }

  long end() {
    return outbox.ofBlock ? seq : seq + entries.size();
  }

  /** Says whether an ended token stored it. A save that an append overtook counts as stored. */
  boolean isWithin(Settlement settlement) {
    if (save != 0) {
      return save <= settlement.getSaves() || seq < settlement.getEnd();
    }
    return sent && end() <= settlement.getEnd();
  }

  /** Returns the message for a batch that has been taken. This needs no lock. */
  public Batch toMessage() {
    Batch.Builder batch =
        Batch.newBuilder()
            .setShardId(outbox.lease().getShardId())
            .setToken(outbox.lease().getToken())
            .setSeq(seq)
            .setCursor(cursor)
            .setSave(save);
    if (!outbox.ofBlock) {
      Entry.put(entries, batch::addEvents, batch::addSubjectsBytes);
      return batch.build();
    }
    for (List<Entry> run : parts()) {
      Part.Builder part = Part.newBuilder().setPoolIndex(run.get(0).shard());
      Entry.put(run, part::addEvents, part::addSubjectsBytes);
      batch.addParts(part);
    }
    return batch.build();
  }
}
