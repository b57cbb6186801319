package io.github.driftproof;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;

class StateIT extends Live {
  private static final int EVENTS = 130_000;

  /** Counts the events, and stops at one of them. Its snapshot takes two parts. */
  private static final class Tally implements InboxState {
    private final long stopAt;
    private long total;
    private long handled;

    Tally(long stopAt) {
      this.stopAt = stopAt;
    }

    @Override
    public List<Item> handle(Event event) {
      if (event.seq() == stopAt) {
        throw new IllegalStateException("stopped");
      }
      handled++;
      return ++total % 1000 == 0 ? List.of(new Item(0, Message.of("" + total))) : List.of();
    }

    @Override
    public byte[] snapshot() {
      return ByteBuffer.allocate((1 << 20) + 8).putLong(1 << 20, total).array();
    }

    @Override
    public void restore(byte[] snapshot) {
      total = ByteBuffer.wrap(snapshot).getLong(1 << 20);
    }
  }

  private Tally until(long stopAt) throws InterruptedException {
    BlockingQueue<Tally> stopped = new LinkedBlockingQueue<>();
    Worker worker =
        client.workBlocks(
            "counted",
            block -> {
              Tally tally = new Tally(stopAt);
              try {
                block.readInbox("counting", "counted-state", tally);
              } catch (IllegalStateException meant) {
                assertFails(
                    ErrorCode.INVALID, () -> block.readInbox("counting", "counted-state", tally));
                stopped.add(tally);
                block.awaitDraining();
              }
            });
    Tally tally = stopped.take();
    worker.close();
    assertEquals(stopAt - 1, tally.total);
    return tally;
  }

  /** The test's cluster has a snapshot at event 5, of which the inbox has only the last. */
  @Test
  void aCursorBeforeTheOnlySnapshotLeavesItAlone() throws Exception {
    BlockingQueue<String> refusals = new LinkedBlockingQueue<>();
    String before = client.describe("kept-state/rewound/0").cursor().toString();
    Worker worker =
        client.workBlocks(
            "rewound",
            block -> {
              try {
                block.readInbox("trimmed", "kept-state", new Tally(0));
              } catch (DriftproofException refusal) {
                refusals.add(refusal.getMessage());
                block.awaitDraining();
              }
            });
    String refusal = refusals.take();
    worker.close();
    assertEquals(before, client.describe("kept-state/rewound/0").cursor().toString());
    assertTrue(refusal.contains("--cursor 5`"), refusal);
  }

  /**
   * Returns the cursor of the snapshots of a pool that is at event 2 of 5, once it meets event 4.
   */
  private String snapshotAfterReplay(String pool) throws InterruptedException {
    BlockingQueue<Tally> stopped = new LinkedBlockingQueue<>();
    Worker worker =
        client.workBlocks(
            pool,
            block -> {
              Tally tally = new Tally(4);
              try {
                block.readInbox("whole", "kept-state", tally);
              } catch (IllegalStateException meant) {
                stopped.add(tally);
                block.awaitDraining();
              }
            });
    assertEquals(3, stopped.take().total);
    worker.close();
    return client.describe("kept-state/" + pool + "/0").cursor().coded.toStringUtf8();
  }

  @Test
  void aSnapshotIsReplacedOnlyByALaterOne() throws Exception {
    assertEquals("1 1 5", snapshotAfterReplay("ahead").substring(0, 5));
  }

  /** The test's cluster has a snapshot at event 3, in one part. */
  @Test
  void aStateThatIsBuiltAnewReplacesTheSnapshotThatItReaches() throws Exception {
    assertEquals("2 3 3", snapshotAfterReplay("rebuilt").substring(0, 5));
  }

  /** That takes the parts 1 and 2, so those from after the replay are 3 and 4. */
  @Test
  void aNewStateIsStoredBeforeItsReplay() throws Exception {
    assertEquals("3 4 2", snapshotAfterReplay("joined").substring(0, 5));
  }

  @Test
  void aStateCountsEachEventOnceThroughTakeovers() throws Exception {
    Producer producer = client.producer("counting");
    for (int i = 0; i < EVENTS; i++) {
      producer.send(Message.of("scan"));
    }
    producer.flush();
    until(500);
    until(120_500);
    assertTrue(until(120_600).handled < 30_000, "it has found no snapshot");
    try (Lease store = client.acquire("counted-state/counted/0")) {
      store.append(Message.of("the first part of a holder that was killed"), store.cursor());
    }
    assertEquals(EVENTS - 120_500, until(EVENTS).handled);
    List<String> totals = texts("counted/0", ReadOptions.fromStart());
    assertEquals(EVENTS / 1000 - 1, totals.size());
    for (int i = 0; i < totals.size(); i++) {
      assertEquals("" + 1000 * (i + 1), totals.get(i));
    }
  }
}
