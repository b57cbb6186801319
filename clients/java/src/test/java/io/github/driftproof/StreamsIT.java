package io.github.driftproof;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;

class StreamsIT extends Live {
  @Test
  void aReadBeginsWhereItIsTold() throws Exception {
    Lease lease = client.acquire("reads");
    lease.append(
        List.of(Message.of("a").about("päckchen 📦"), Message.of("b"), Message.of("c")),
        Cursor.NONE);
    Event first = client.read("reads").next();
    assertEquals(List.of("b", "c"), texts("reads", ReadOptions.after(first.seq(), first.mark())));
    assertEquals(List.of("a"), texts("reads", ReadOptions.fromStart().subject("päckchen 📦")));
    assertEquals(List.of("a", "b", "c"), texts("reads", ReadOptions.since(first.time())));
    assertEquals(List.of(), texts("reads", ReadOptions.since(first.time().plusSeconds(3600))));
  }

  @Test
  void aFollowerGoesOnAfterATimeoutOrAnInterrupt() throws Exception {
    Results<Event> events = client.read("followed", ReadOptions.fromStart().follow());
    assertThrows(TimeoutException.class, () -> events.next(Duration.ofMillis(20)));
    Thread.currentThread().interrupt();
    assertFails(ErrorCode.INTERRUPTED, events.iterator()::hasNext);
    assertTrue(Thread.interrupted());
    client.acquire("followed").send(Message.of("a"));
    assertEquals("a", events.next().text());
    CompletableFuture.runAsync(events::close);
    assertNull(events.next());
  }

  @Test
  void aFollowerMissesNothingAsPushesBeginAndEnd() throws Exception {
    Lease lease = client.acquire("pushed");
    try (Results<Event> events = client.read("pushed", ReadOptions.fromStart().follow())) {
      for (long seq = 1; seq <= 400; seq++) {
        // The reader is mostly behind, at times by more than a push may keep.
        while (lease.next() <= (seq + 199) / 200 * 200) {
          lease.send(Message.of(new byte[150_000]));
        }
        assertEquals(seq, events.next().seq());
        if (seq % 150 == 20) {
          Thread.sleep(300);
        }
      }
    }
  }

  @Test
  void aFeedHasNotCaughtUpWithoutWhatItsReaderHasAppended() throws Exception {
    Lease lease = client.acquire("early");
    for (int i = 0; i < 40; i++) {
      lease.send(Message.of(new byte[500_000]));
    }
    long stored = lease.flush() - 1;
    long seen = 0;
    for (FeedPage page : client.feed(FeedOptions.prefix("early"))) {
      seen += page.events().size();
      stored = page.caughtUp() ? stored : lease.append(Message.of("more"));
    }
    assertEquals(stored, seen);
  }

  @Test
  void aLaterProducerStoresNothingTwice() throws Exception {
    try (Client earlier = builder().connect()) {
      earlier.producer("single", "gate", 1).send(Message.of("a"));
    }
    Producer again = client.producer("single", "gate", 1);
    CompletableFuture<Long> repeated = again.publishAsync(Message.of("a"));
    assertEquals(2, again.publish(Message.of("b")));
    assertEquals(1, repeated.get());
    assertEquals(3, client.resumeProducer("single", "gate").publish(Message.of("c")));
    assertEquals(List.of("a", "b", "c"), texts("single/0", ReadOptions.fromStart()));

    assertFails(ErrorCode.CONFLICT, () -> client.producer("single", "gate", 5));
    Client careless = builder().connect();
    careless.producer("single", "gate", 3).send(Message.of("not c"));
    assertFails(ErrorCode.CONFLICT, careless::close);
  }
}
