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
  ByteString cursor;
  int size;
  long made;

  /** Its number as a save, which it gets when it is first sent. */
  long save;

  boolean sent;

  Joined(Outbox outbox, long seq, List<Entry> first) {
    entries = new ArrayList<>(first);
    this.outbox = outbox;
    this.seq = seq;
  }

  public Outbox outbox() {
    return outbox;
  }

  public int size() {
    return size;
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
    int from = 0;
    for (int to = 1; to <= entries.size(); to++) {
      int shard = entries.get(from).shard();
      if (to == entries.size() || entries.get(to).shard() != shard) {
        Part.Builder part = Part.newBuilder().setPoolIndex(shard);
        Entry.put(entries.subList(from, to), part::addEvents, part::addSubjectsBytes);
        batch.addParts(part);
        from = to;
      }
    }
    return batch.build();
  }
}
