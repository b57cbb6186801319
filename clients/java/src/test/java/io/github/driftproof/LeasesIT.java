package io.github.driftproof;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeoutException;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LeasesIT extends Live {
  @Test
  void eachWayOfGivingUpLeavesTheQueue() throws Exception {
    Lease first = client.acquire("queue");
    assertEquals(Optional.empty(), client.tryAcquire("queue", Duration.ofMillis(50)));
    CompletableFuture<Lease> cancelled = client.acquireAsync("queue");
    ExecutorService thread = Executors.newSingleThreadExecutor();
    Future<Lease> interrupted = thread.submit(() -> client.acquire("queue"));
    awaitWaiters("queue", 2);
    cancelled.cancel(false);
    thread.shutdownNow();
    assertInstanceOf(
        InterruptedException.class,
        assertThrows(ExecutionException.class, interrupted::get).getCause());
    awaitWaiters("queue", 0);
    first.close();
    assertTrue(client.acquire("queue").token() > first.token());
  }

  @Test
  void aGrantThatCrossesItsCancellationIsReleased() throws Exception {
    for (int micros = 1; micros < 20_000; micros += micros / 8 + 1) {
      client.tryAcquire("crossed", Duration.ofNanos(1000L * micros)).ifPresent(Lease::close);
    }
    try (Client other = builder().connect()) {
      assertTrue(other.acquire("crossed").isHeld());
    }
  }

  @Test
  void everyAppendOfManyThreadsLearnsItsOwnNumber() throws Exception {
    Lease lease = client.acquire("threads");
    Map<Long, String> told = new ConcurrentHashMap<>();
    List<Callable<CompletableFuture<?>>> appends = new ArrayList<>();
    for (int i = 0; i < 5000; i++) {
      String text = i + " ".repeat(4000);
      appends.add(() -> lease.appendAsync(Message.of(text)).thenAccept(seq -> told.put(seq, text)));
    }
    ExecutorService threads = Executors.newFixedThreadPool(40);
    for (Future<CompletableFuture<?>> append : threads.invokeAll(appends)) {
      append.get().get();
    }
    threads.shutdown();
    assertEquals(5000, told.size());
    assertTrue(
        told.equals(
            client.read("threads").stream().collect(Collectors.toMap(Event::seq, Event::text))));
  }

  @Test
  void aCallbackMayWaitForTheClient() throws Exception {
    Lease holder = client.acquire("callback");
    var held =
        client
            .acquireAsync("callback")
            .thenApply(lease -> client.describeAsync("callback").join().held());
    holder.release();
    assertTrue(held.get());
  }

  @Test
  void aCallCopiesItsBytesAndAnInterruptedOneSendsNothing() throws Exception {
    try (Lease lease = client.acquire("copies")) {
      byte[] buffer = {'a'};
      lease.send(Message.of(buffer));
      buffer[0] = 'b';
      Thread.currentThread().interrupt();
      assertThrows(InterruptedException.class, () -> lease.send(Message.of(buffer), Cursor.of(1)));
      assertFails(ErrorCode.INVALID, () -> lease.send(Message.of(buffer).about("half \uD83D")));
      assertEquals(2, lease.send(Message.of("c")));
    }
    assertEquals(List.of("a", "c"), texts("copies", ReadOptions.fromStart()));
  }

  @Test
  void aFlushGivesTheOutcomeOfAnInterruptedAppend() throws Exception {
    Lease lease = client.acquire("interrupted");
    Thread.currentThread().interrupt();
    try {
      lease.append(Message.of("a"));
      assertTrue(Thread.interrupted());
    } catch (InterruptedException expected) {
      // The answer had not come yet.
    }
    assertEquals(2, lease.flush());
  }

  @Test
  void aStuckCallbackHoldsBackTheSender() throws Exception {
    Lease lease = client.acquire("backlog");
    var gate = new Semaphore(0);
    Lease holder = client.acquire("gate");
    client.acquireAsync("gate").thenRun(gate::acquireUninterruptibly);
    holder.release();
    var sent = new CompletableFuture<Long>();
    var sender =
        new Thread(
            () -> {
              try {
                for (int i = 0; i < 600_000; i++) {
                  lease.appendAsync(Message.of(""));
                }
                sent.complete(lease.flush());
              } catch (InterruptedException failure) {
                sent.completeExceptionally(failure);
              }
            });
    while (!gate.hasQueuedThreads()) {
      Thread.sleep(1);
    }
    sender.start();
    while (sender.isAlive() && sender.getState() != Thread.State.TIMED_WAITING) {
      Thread.sleep(1);
    }
    assertFalse(sent.isDone());
    gate.release();
    assertEquals(600_001, sent.get());
  }

  @Test
  void closingFlushesAndEndsEveryWait() throws Exception {
    client.acquire("closing/held");
    Client closing = builder().connect();
    CompletableFuture<Lease> queued = closing.acquireAsync("closing/held");
    Results<Event> follower = closing.read("closing/quiet", ReadOptions.fromStart().follow());
    assertThrows(TimeoutException.class, () -> follower.next(Duration.ZERO));
    Lease lease = closing.acquire("closing/own");
    lease.send(Message.of("last"));
    Thread.currentThread().interrupt();
    closing.close();
    assertTrue(Thread.interrupted());
    closing.close();
    lease.close();
    assertEquals(List.of("last"), texts("closing/own", ReadOptions.fromStart()));
    assertFalse(client.describe("closing/own").held());
    assertThrows(ExecutionException.class, queued::get);
    assertFails(ErrorCode.CLOSED, follower::next);
    assertFails(ErrorCode.CLOSED, () -> closing.acquire("closing/own"));
    assertFails(ErrorCode.CLOSED, () -> closing.work("one", dealt -> {}));
  }

  @Test
  void aClientInTheSameProcessIsNotTakenOver(@TempDir Path folder) throws Exception {
    try (Client first = builder().identityDir(folder).connect()) {
      Lease lease = first.acquire("neighbours");
      builder().identityDir(folder).connect().close();
      builder().identityDir(folder).connect().close();
      assertEquals(1, lease.append(Message.of("a")));
    }
    assertArrayEquals(new String[0], folder.toFile().list());
  }
}
