package io.github.driftproof.internal.frames;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import io.github.driftproof.internal.core.Entry;
import io.github.driftproof.internal.core.Joined;
import io.github.driftproof.v1.RenewRequest;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.List;

/** Codes a client's frames into a buffer, which must have an array. */
public final class FrameWriter {
  /** A door handles a frame of up to 64 KiB at once, and has a larger one wait for room. */
  private static final int QUICK_BYTES = 63 << 10;

  private static final int MARK_TAG = -1;
  private static final int SUBJECT_SHIFT = 21;
  private static final int ASKS_ABOUT_APPENDS = 2;

  // These are the keys of the fields of a Hello.
  private static final int CLUSTER = 1 << 3 | 2;
  private static final int KEY = 2 << 3 | 2;
  private static final int FOUNDING = 3 << 3 | 1;

  /** This is the key of a Request's field for a renewal. */
  private static final int RENEW = 4 << 3 | 2;

  private final ByteBuf out;

  /** Where the unfinished frame starts, or -1. */
  private int start = -1;

  public FrameWriter(ByteBuf out) {
    this.out = out;
  }

  public FrameWriter hello(String cluster, String key, long founding) {
    begin(Frame.HELLO);
    text(CLUSTER, cluster);
    text(KEY, key);
    if (founding != 0) {
      out.writeByte(FOUNDING).writeLongLE(founding);
    }
    return end();
  }

  private void text(int field, String value) {
    if (!value.isEmpty()) {
      ByteString bytes = ByteString.copyFromUtf8(value);
      put(varint(out.writeByte(field), bytes.size()), bytes);
    }
  }

  public FrameWriter renew(long id, RenewRequest request) {
    begin(Frame.REQUEST);
    ByteString bytes = request.toByteString();
    put(varint(out.writeLongLE(id).writeByte(RENEW), bytes.size()), bytes);
    return end();
  }

  public FrameWriter probe() {
    begin(Frame.PROBE);
    out.writeByte(ASKS_ABOUT_APPENDS);
    return end();
  }

  /** Adds a batch that has been taken, in the same frame as the last one if that has room. */
  public FrameWriter append(int tag, long secret, Joined batch) {
    if (start < 0 || out.writerIndex() - start + batch.cost() > QUICK_BYTES) {
      begin(Frame.APPENDS);
    }
    putAppend(out, tag, secret, batch);
    return this;
  }

  static void putAppend(ByteBuf out, int tag, long secret, Joined batch) {
    if (batch.mark() != 0) {
      out.writeIntLE(MARK_TAG).writeLongLE(batch.mark());
    }
    out.writeIntLE(tag).writeLongLE(secret);
    varint(out, Integer.toUnsignedLong(batch.outbox().lease().getShardId()));
    varint(out, batch.outbox().lease().getToken());
    varint(out, Unanswered.seqOf(batch));
    int size = sizeOf(batch.entries());
    if (batch.save() == 0) {
      varint(varint(varint(out, batch.entries().size()), size), batch.cursor().size());
      putEvents(put(out, batch.cursor()), batch.entries());
    } else {
      ByteBuf events = putEvents(Unpooled.buffer(size), batch.entries());
      ByteBuf head = saveHead(batch, sumOf(saveHead(batch, sumOf(events))));
      varint(varint(varint(out, 0), size), head.readableBytes());
      out.writeBytes(head).writeBytes(events);
    }
  }

  /** Finishes the last frame, and returns the buffer. */
  public ByteBuf finish() {
    end();
    return out;
  }

  private void begin(int type) {
    end();
    start = out.writerIndex();
    out.writeByte(Frame.VERSION).writeByte(type).writeLong(0);
  }

  private FrameWriter end() {
    if (start >= 0) {
      int body = start + Frame.HEADER;
      int size = out.writerIndex() - body;
      int sum = Frame.sum(out.getByte(start + 1), out.array(), out.arrayOffset() + body, size);
      out.setIntLE(start + 2, size).setIntLE(start + 6, sum);
      start = -1;
    }
    return this;
  }

  /**
   * The sum must be the one that a door gives the same save over gRPC, or a repeat that went that
   * way would be taken for another batch. It covers the events, and then the rest of the head.
   */
  private static ByteBuf saveHead(Joined batch, long sum) {
    ByteBuf head = varint(varint(Unpooled.buffer(), batch.entries().size()), batch.seq());
    put(varint(varint(head, sum), batch.cursor().size()), batch.cursor());
    for (List<Entry> part : batch.parts()) {
      varint(varint(varint(head, part.get(0).shard()), part.size()), sizeOf(part));
    }
    return head;
  }

  private static long sumOf(ByteBuf bytes) {
    return XxHash.of(bytes.array(), bytes.arrayOffset(), bytes.readableBytes());
  }

  private static int sizeOf(List<Entry> entries) {
    int size = 0;
    for (Entry entry : entries) {
      size += CodedOutputStream.computeUInt32SizeNoTag(sizeWord(entry));
      size += entry.subject().size() + entry.data().size();
    }
    return size;
  }

  private static int sizeWord(Entry entry) {
    int subject = entry.subject().size();
    return subject + entry.data().size() | subject << SUBJECT_SHIFT;
  }

  private static ByteBuf putEvents(ByteBuf to, List<Entry> entries) {
    for (Entry entry : entries) {
      put(put(varint(to, sizeWord(entry)), entry.subject()), entry.data());
    }
    return to;
  }

  private static ByteBuf put(ByteBuf to, ByteString bytes) {
    bytes.copyTo(to.ensureWritable(bytes.size()).array(), to.arrayOffset() + to.writerIndex());
    return to.writerIndex(to.writerIndex() + bytes.size());
  }

  private static ByteBuf varint(ByteBuf to, long value) {
    long rest = value;
    for (; rest >>> 7 != 0; rest >>>= 7) {
      to.writeByte((int) rest | 0x80);
    }
    return to.writeByte((int) rest);
  }
}
