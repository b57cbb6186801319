package io.github.driftproof.internal.core;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.protobuf.ByteString;
import io.github.driftproof.Message;
import io.github.driftproof.v1.Batch;
import io.github.driftproof.v1.LeaseRef;
import io.github.driftproof.v1.Settlement;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class OutboxTest {
  private static Outbox outbox(boolean ofBlock) {
    return new Outbox(
        LeaseRef.newBuilder().setShardId(3).setToken(7).build(), 10, ofBlock, () -> {});
  }

  private static Entry entry(int shard, String subject) {
    return Entry.of(shard, Message.of("x").about(subject), 5);
  }

  private static void add(Outbox outbox, String cursor, Entry... entries) {
    ByteString coded = ByteString.copyFromUtf8(cursor);
    outbox.add(List.of(entries), coded, Outbox.sizeOf(List.of(entries), coded));
  }

  @Test
  void appendsAreJoinedOnlyUntilTheyAreSent() {
    Outbox outbox = outbox(false);
    add(outbox, "a", entry(0, ""));
    add(outbox, "b", entry(0, "parcel"));
    Batch first = outbox.take(0).toMessage();
    assertEquals(List.of("", "parcel"), first.getSubjectsList());
    assertEquals("b", first.getCursor().toStringUtf8());
    outbox.rewind();
    add(outbox, "c", entry(0, ""));
    assertEquals(first, outbox.take(0).toMessage());
    assertEquals(12, outbox.take(0).toMessage().getSeq());
  }

  @Test
  void aBlocksBatchesAreSavesWhosePartsKeepTheirOrder() {
    Outbox outbox = outbox(true);
    add(outbox, "a", entry(4, ""), entry(4, ""), entry(5, "parcel"), entry(4, ""));
    Batch batch = outbox.take(0).toMessage();
    assertEquals(
        List.of("4 2 []", "5 1 [parcel]", "4 1 []"),
        batch.getPartsList().stream()
            .map(
                part ->
                    part.getPoolIndex()
                        + " "
                        + part.getEventsCount()
                        + " "
                        + part.getSubjectsList())
            .toList());
    add(outbox, "b");
    assertEquals(2, outbox.take(0).toMessage().getSave());
    outbox.settle(Settlement.newBuilder().setEnded(true).setEnd(10).setSaves(1).build());
    assertEquals(1, outbox.confirmed());
    assertFalse(outbox.isPending() || outbox.isInDoubt(2));
  }

  @Test
  void onlyWhatWasSentIsInDoubt() {
    Outbox outbox = outbox(false);
    add(outbox, "", entry(0, ""));
    outbox.take(0);
    add(outbox, "", entry(0, ""));
    outbox.giveUp();
    assertTrue(outbox.isInDoubt(1));
    assertFalse(outbox.isInDoubt(2));
  }

  /** The service here stores a batch only in order, and loses any request or answer. */
  @Test
  void everyOutcomeIsRightWhateverIsLost() {
    for (int seed = 0; seed < 500; seed++) {
      var random = new Random(seed);
      var window = new Window();
      Outbox outbox = outbox(false);
      Map<Long, Batch> stored = new HashMap<>();
      long end = 10;
      for (int step = 0; step < 60; step++) {
        int choice = random.nextInt(8);
        if (choice == 3) {
          outbox.rewind();
        } else if (choice < 3 || !outbox.isSendable()) {
          add(outbox, "", entry(0, "parcel-" + step));
        } else {
          Joined joined = outbox.take(0);
          Batch batch = joined.toMessage();
          if (choice > 4 && batch.getSeq() <= end) {
            assertEquals(
                stored.computeIfAbsent(batch.getSeq(), seq -> batch), batch, "seed " + seed);
            end = Math.max(end, batch.getSeq() + batch.getEventsCount());
            if (choice == 7) {
              window.confirm(joined);
            }
          }
        }
      }
      outbox.settle(Settlement.newBuilder().setEnded(true).setEnd(end).build());
      assertEquals(end - 10, outbox.confirmed(), "seed " + seed);
    }
  }
}
