package io.github.driftproof.internal.frames;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import io.github.driftproof.internal.core.Entry;
import io.github.driftproof.internal.core.Joined;
import io.github.driftproof.internal.core.Outbox;
import io.github.driftproof.internal.frames.FrameReader.Ack;
import io.github.driftproof.internal.frames.Unanswered.Request;
import io.github.driftproof.v1.LeaseRef;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Random;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/**
 * A path, its connection, a network and a door, in virtual time. Each path has the recorded key.
 */
final class PathWorld implements Path.Host {
  private interface Action {
    void run() throws Exception;
  }

  private record Step(double at, int order, Action action) {}

  double oneWay = 0.0005;
  double storing = 0.002;
  double jitter;
  double loss;
  double copying;
  double garbling;

  /** One datagram is lost, after so many others. */
  int losesAfter = -1;

  int openings;
  int datagrams;
  int onConnection;
  double longestWait;

  private final RecordedDatagramsTest recorded = new RecordedDatagramsTest();
  private final Random random;
  private final Path path;
  private final Unanswered connection = new Unanswered();
  private final Outbox outbox =
      new Outbox(LeaseRef.newBuilder().setShardId(3).setToken(7).build(), 1, false, () -> {});
  private final List<Request> waiting = new ArrayList<>();
  private final PriorityQueue<Step> steps =
      new PriorityQueue<>(Comparator.comparingDouble(Step::at).thenComparingInt(Step::order));
  private double now;
  private int order;
  private long lastOnConnection;
  private Door door;

  PathWorld(long seed) throws Exception {
    random = new Random(seed);
    path = new Path(this, random::nextDouble);
    givePass();
  }

  void givePass() {
    path.take(recorded.pass);
  }

  void append(int count, int size) throws Exception {
    List<Joined> batches = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      var entry = new Entry(0, ByteString.EMPTY, ByteString.copyFrom(new byte[size]));
      outbox.add(List.of(entry), ByteString.EMPTY, Outbox.sizeOf(List.of(entry), ByteString.EMPTY));
      batches.add(outbox.take(0));
    }
    waiting.add(new Request(batches, 1, now));
    path.send(waiting.get(waiting.size() - 1), connection.isEmpty(), now);
  }

  void appendFor(double seconds, double gap) throws Exception {
    for (long i = Math.round(seconds / gap); i > 0; i--) {
      append(1, 200);
      pass(gap);
    }
  }

  void pass(double seconds) throws Exception {
    double end = now + seconds;
    while (now < end) {
      double next = steps.isEmpty() ? end : steps.element().at();
      now = Math.max(now, Math.min(Math.min(next, end), path.dueAt()));
      if (!steps.isEmpty() && next <= now) {
        steps.remove().action().run();
      }
      path.check(now);
      while (!waiting.isEmpty() && waiting.get(0).isAnswered()) {
        Request done = waiting.remove(0);
        int answers = done.reply().getStored() + done.reply().getFailuresCount();
        assertEquals(done.batches().size(), answers);
        longestWait = Math.max(longestWait, now - done.sentAt());
      }
    }
  }

  void assertAllAnswered() {
    assertEquals(List.of(), waiting);
    assertTrue(connection.isEmpty() && Double.isInfinite(path.dueAt()));
  }

  private void after(double seconds, Action action) {
    steps.add(new Step(now + seconds, order++, action));
  }

  private void carry(Door at, Action arrive) {
    for (int copies = random.nextDouble() < copying ? 2 : 1; copies > 0; copies--) {
      if (losesAfter-- != 0 && random.nextDouble() >= loss) {
        after(
            oneWay + jitter * random.nextDouble(),
            () -> {
              if (at == door) {
                arrive.run();
              }
            });
      }
    }
  }

  @Override
  public void open(Pass pass, int number) {
    assertEquals(++openings, number);
    door = new Door();
    after(0, () -> path.ask(recorded.opening, now));
  }

  @Override
  public void write(byte[] packet) {
    assertTrue(packet.length <= 1200);
    datagrams++;
    Door at = door;
    if (packet == recorded.opening.packet()) {
      carry(at, () -> at.send(recorded.opened));
    } else {
      assertTrue(connection.isEmpty(), "a datagram has passed the connection");
      carry(at, () -> at.take(packet));
    }
  }

  @Override
  public void close() {
    door = null;
  }

  @Override
  public void sendOnConnection(Request request) {
    onConnection++;
    for (int i = 0; i < request.batches().size(); i++) {
      if (!request.isAnswered(i)) {
        long seq = request.batches().get(i).seq();
        assertTrue(seq > lastOnConnection, "the connection has got " + seq + " out of order");
        lastOnConnection = seq;
        var ack = new Ack(connection.enter(request, i), 3, 7, seq, 1);
        after(2 * oneWay + 0.002, () -> connection.acked(ack, now));
      }
    }
  }

  private final class Door {
    private final Cipher cipher = aesGcm();
    private final List<Integer> taken = new ArrayList<>();
    private final int[] held = new int[32];
    private int highest;
    private int sent;

    private static Cipher aesGcm() {
      try {
        return Cipher.getInstance("AES/GCM/NoPadding");
      } catch (java.security.GeneralSecurityException missing) {
        throw new IllegalStateException(missing);
      }
    }

    private byte[] crypt(int mode, byte[] packet, int head) throws Exception {
      byte[] nonce = ByteBuffer.allocate(12).put(packet[0]).put(8, packet, head - 4, 4).array();
      cipher.init(
          mode, new SecretKeySpec(recorded.pathKey(), "AES"), new GCMParameterSpec(128, nonce));
      cipher.updateAAD(packet, 0, head);
      return cipher.doFinal(packet, head, packet.length - head);
    }

    void take(byte[] packet) throws Exception {
      int number = ByteBuffer.wrap(packet).order(ByteOrder.LITTLE_ENDIAN).getInt(5);
      if (taken.contains(number)) {
        return;
      }
      taken.add(number);
      highest = Math.max(highest, number);
      byte[] plain = crypt(Cipher.DECRYPT_MODE, packet, 9);
      ByteBuffer head = ByteBuffer.wrap(plain).order(ByteOrder.LITTLE_ENDIAN);
      var in = CodedInputStream.newInstance(plain, 6, head.getShort(4));
      int slots = 0;
      while (!in.isAtEnd()) {
        slots |= 1 << hold(in);
      }
      assertEquals(head.getInt(0), slots);
      assertTrue(packet.length >= 96 * Integer.bitCount(slots));
      if (slots == 0) {
        reply(Unpooled.buffer());
      }
    }

    private int hold(CodedInputStream in) throws IOException {
      int tag = in.readFixed32();
      assertEquals(1, in.readFixed64());
      var ack = new Ack(tag, in.readUInt32(), in.readUInt64(), in.readUInt64(), 1);
      in.readUInt32();
      in.skipRawBytes(in.readUInt32() + in.readUInt32());
      int slot = tag >>> 26;
      assertTrue(slot > 0 && slot < 32);
      held[slot]++;
      after(
          storing,
          () -> {
            held[slot]--;
            ByteBuf frames = Unpooled.buffer().writeByte(Frame.CREDIT).writeShortLE(5);
            frames.writeByte(0).writeIntLE(4096).writeByte(Frame.HELD).writeShortLE(4).writeInt(0);
            frames.writeByte(Frame.ACKS).writeShortLE(25).writeIntLE(tag).writeIntLE(ack.shard());
            reply(frames.writeLongLE(ack.token()).writeLongLE(ack.seq()).writeByte(1));
          });
      return slot;
    }

    /** What it garbles is still sealed, so that the parser is reached. */
    private void reply(ByteBuf frames) throws Exception {
      while (frames.isReadable() && random.nextDouble() < garbling) {
        frames.setByte(random.nextInt(frames.readableBytes()), random.nextInt());
        frames.writerIndex(frames.writerIndex() - random.nextInt(2));
      }
      int slots = 0;
      for (int slot = 1; slot < held.length; slot++) {
        slots |= held[slot] > 0 ? 1 << slot : 0;
      }
      ByteBuf packet = Unpooled.buffer().writeByte(0x41).writeIntLE(++sent);
      packet.writeIntLE(highest).writeIntLE(slots).writeBytes(frames);
      byte[] sealed = crypt(Cipher.ENCRYPT_MODE, ByteBufUtil.getBytes(packet), 5);
      send(ByteBufUtil.getBytes(packet.writerIndex(5).writeBytes(sealed)));
    }

    void send(byte[] packet) {
      carry(this, () -> path.receive(packet, packet.length, now));
    }
  }
}
