package io.github.driftproof;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;

class WorkIT extends Live {
  @Test
  void drainingInterruptsOnlyTheTaskThatAsksForIt() throws Exception {
    var waiting = new CountDownLatch(1);
    Worker worker =
        client.work(
            "one",
            lease -> {
              lease.untilDraining(
                  () -> {
                    waiting.countDown();
                    Thread.sleep(Long.MAX_VALUE);
                  });
              lease.whenDraining().get();
              lease.append(Message.of("after the task"));
            });
    waiting.await();
    worker.close();
    assertEquals(List.of("after the task"), texts("one/0", ReadOptions.last(1)));
  }

  @Test
  void aHandlerMayCloseItsOwnClient() throws Exception {
    Client own = builder().connect();
    var closed = new CountDownLatch(1);
    own.work(
            "one",
            lease -> {
              lease.send(Message.of("goodbye"));
              own.close();
              closed.countDown();
            })
        .await();
    closed.await();
    assertEquals(List.of("goodbye"), texts("one/0", ReadOptions.last(1)));
  }

  @Test
  void aRefusalSurvivesTryWithResources() {
    assertFails(
        ErrorCode.NOT_FOUND,
        () -> {
          try (Worker worker = client.work("missing", lease -> {})) {
            worker.await();
          }
        });
  }

  @Test
  void blocksCopyTheirPartitionsOnceAcrossGrants() throws Exception {
    Producer producer = client.producer("arrivals");
    List<String> copied = new ArrayList<>();
    try (Results<FeedPage> feed =
        client.feed(FeedOptions.prefix("tracked").subject("parcel-1").follow())) {
      for (int round = 1; round <= 2; round++) {
        for (int parcel = 0; parcel < 8; parcel++) {
          producer.send(Message.of("scan " + round).about("parcel-" + parcel));
        }
        assertEquals(8 * round + 1, producer.flush());
        Worker worker =
            client.workBlocks(
                "tracked",
                block ->
                    block.readInbox(
                        "arrivals", event -> List.of(new Item(block.first(), event.message()))));
        while (copied.size() < round) {
          feed.next().events().forEach(event -> copied.add(event.text()));
        }
        worker.close();
      }
    }
    assertEquals(List.of("scan 1", "scan 2"), copied);
  }

  @Test
  void anInboxThatDoesNotFitThePoolIsRefused() throws Exception {
    var refusals = new CompletableFuture<String>();
    client.workBlocks(
        "tracked",
        block -> {
          refusals.complete(
              assertFails(ErrorCode.INVALID, () -> block.readInbox("single", event -> List.of()))
                  + assertFails(
                      ErrorCode.NOT_FOUND, () -> block.readInbox("one", event -> List.of())));
          block.awaitDraining();
        });
    assertTrue(refusals.get().matches(".*must be equal.*no inbox.*"), refusals.get());
  }
}
