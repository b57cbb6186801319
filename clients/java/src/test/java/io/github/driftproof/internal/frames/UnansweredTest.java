package io.github.driftproof.internal.frames;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.protobuf.ByteString;
import io.github.driftproof.internal.core.Entry;
import io.github.driftproof.internal.core.Joined;
import io.github.driftproof.internal.core.Outbox;
import io.github.driftproof.v1.LeaseRef;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class UnansweredTest {
  private static final int STORED = 1;
  private static final int BUSY = 7;

  /** One lease's batches of one event each, from the number 1 on. */
  static final class Sent {
    final Unanswered unanswered = new Unanswered();
    final ByteBuf bytes = Unpooled.buffer();
    final Outbox outbox =
        new Outbox(LeaseRef.newBuilder().setShardId(3).setToken(7).build(), 1, false, () -> {});

    List<Joined> make(int count) {
      List<Joined> batches = new ArrayList<>();
      for (int i = 0; i < count; i++) {
        outbox.add(List.of(new Entry(0, ByteString.EMPTY, ByteString.EMPTY)), ByteString.EMPTY, 16);
        batches.add(outbox.take(0));
      }
      return batches;
    }

    Unanswered.Request send(int count, double now) throws IOException {
      return send(make(count), now);
    }

    Unanswered.Request send(List<Joined> batches, double now) throws IOException {
      var request = new Unanswered.Request(batches, 1, now);
      var out = new FrameWriter(bytes.clear());
      unanswered.send(request, out);
      out.finish();
      return request;
    }

    int firstTag() {
      return bytes.getIntLE(Frame.HEADER);
    }

    boolean ack(int tag, long seq, int status, double now) {
      return unanswered.acked(new FrameReader.Ack(tag, 3, 7, seq, status), now);
    }
  }

  @Test
  void aRequestIsAnsweredByItsOwnAcksInAnyOrder() throws IOException {
    var sent = new Sent();
    Unanswered.Request request = sent.send(3, 0);
    sent.unanswered.credited(new Credit(2, 100, 0, 0));
    assertFalse(sent.ack(3, 3, BUSY, 0));
    assertFalse(sent.ack(3, 3, STORED, 0), "a second answer");
    assertFalse(sent.ack(1, 2, STORED, 0), "an answer for another batch");
    assertFalse(sent.ack(2, 2, STORED, 0));
    sent.unanswered.credited(new Credit(0, 50, 0, 0));
    assertTrue(sent.ack(1, 1, STORED, 0) && sent.unanswered.isEmpty());
    assertEquals(2, request.reply().getStored());
    assertEquals(2, request.reply().getFailures(0).getIndex());
    assertEquals(List.of(0, 2, 2), request.reply().getSetsList());
    assertEquals(50, request.credit().bytes());
  }

  @Test
  void theTagOfAHeldBatchIsNotUsedAgain() throws IOException {
    var sent = new Sent();
    Unanswered.Request held = sent.send(1, 0);
    List<Joined> other = sent.make(1);
    for (int i = 0; i < (1 << 20) + 2; i++) {
      sent.send(other, 0);
      assertTrue(sent.ack(sent.firstTag(), 2, STORED, 0));
    }
    assertTrue(sent.ack(1, 1, STORED, 0) && held.isAnswered());
  }

  @Test
  void tagsTellOfTheLatestTripWhileItIsFresh() throws IOException {
    var sent = new Sent();
    sent.send(1, 0);
    assertEquals(63, sent.firstTag() >> 20);
    sent.unanswered.held(0.1);
    sent.ack(sent.firstTag(), 1, STORED, 0.105);
    sent.send(1, 1);
    assertEquals(5, sent.firstTag() >> 20);
    sent.unanswered.credited(Credit.UNLIMITED);
    sent.ack(sent.firstTag(), 2, BUSY, 1.9);
    sent.send(1, 2);
    assertEquals(63, sent.firstTag() >> 20);
  }

  @Test
  void aLongRequestIsCutIntoFramesThatADoorTakesAtOnce() throws IOException {
    var sent = new Sent();
    sent.send(10_000, 0);
    int frames = 0;
    for (int at = 0; at < sent.bytes.writerIndex(); frames++) {
      assertTrue(sent.bytes.getIntLE(at + 2) < 64 << 10);
      at += Frame.HEADER + sent.bytes.getIntLE(at + 2);
    }
    assertEquals(4, frames);
  }
}
