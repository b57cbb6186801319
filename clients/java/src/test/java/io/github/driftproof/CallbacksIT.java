package io.github.driftproof;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Phaser;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;

class CallbacksIT extends Live {
  private CompletableFuture<Void> inACallback(Runnable action) throws InterruptedException {
    Lease holder = client.acquire("callbacks/gate");
    CompletableFuture<Void> done = client.acquireAsync("callbacks/gate").thenRun(action);
    holder.release();
    return done;
  }

  /** Has a callback wait until the caller arrives at the result. */
  private Phaser holdUp() throws InterruptedException {
    var gate = new Phaser(2);
    inACallback(
        () -> {
          gate.arriveAndAwaitAdvance();
          gate.arriveAndAwaitAdvance();
        });
    gate.arriveAndAwaitAdvance();
    return gate;
  }

  @Test
  void noneOvertakesOneThatBlocks() throws Exception {
    Phaser gate = holdUp();
    Lease lease = client.acquire("callbacks/order");
    CompletableFuture<Long> later = lease.appendAsync(Message.of("a"));
    lease.flush();
    assertThrows(TimeoutException.class, () -> later.get(100, TimeUnit.MILLISECONDS));
    gate.arrive();
    assertEquals(1, later.get());
  }

  @Test
  void aProducersFuturesCompleteInOrder() throws Exception {
    Producer producer = client.producer("ordered");
    Phaser gate = holdUp();
    BlockingQueue<Long> told = new LinkedBlockingQueue<>();
    for (int i = 0; i < 100; i++) {
      producer.publishAsync(Message.of("a")).thenAccept(told::add);
    }
    gate.arrive();
    for (long number = 1; number <= 100; number++) {
      assertEquals(number, told.take());
    }
  }

  @Test
  void oneMayWaitForAFutureThatTheClientDidNotMake() throws Exception {
    var held = new CompletableFuture<Boolean>();
    inACallback(
        () -> {
          CompletableFuture<ShardInfo> info = client.describeAsync("callbacks/free");
          CompletableFuture.allOf(info).join();
          held.complete(info.join().held());
        });
    assertFalse(held.get());
  }

  @Test
  void closingWaitsForThoseThatAreDue() throws Exception {
    Lease lease = client.acquire("callbacks/due");
    Phaser gate = holdUp();
    CompletableFuture<Long> last = lease.appendAsync(Message.of("a"));
    var closed = CompletableFuture.runAsync(client::close).thenApply(unused -> last.isDone());
    assertThrows(TimeoutException.class, () -> closed.get(300, TimeUnit.MILLISECONDS));
    gate.arrive();
    assertTrue(closed.get());
  }

  /** Exits from both a handler and a callback, with the shutdown hook of the manual. */
  static final class Exiting {
    private Exiting() {}

    public static void main(String[] arguments) throws InterruptedException {
      Client own = Client.builder().lease(Duration.ofHours(1)).connect();
      Runtime.getRuntime().addShutdownHook(new Thread(own::close));
      own.work(
          "exiting",
          lease -> {
            lease.send(Message.of("fatal"));
            Lease holder = own.acquire("callbacks/exit");
            own.acquireAsync("callbacks/exit").whenComplete((next, closed) -> System.exit(3));
            holder.release();
            System.exit(3);
          });
      Thread.currentThread().join();
    }
  }

  /** Exits from a callback, while a handler waits for a later one. */
  static final class ExitingAheadOfAHandler {
    private ExitingAheadOfAHandler() {}

    public static void main(String[] arguments) throws InterruptedException {
      Client own = Client.builder().lease(Duration.ofHours(1)).connect();
      Runtime.getRuntime().addShutdownHook(new Thread(own::close));
      own.work(
          "exiting",
          lease -> {
            Lease holder = own.acquire("callbacks/exit");
            own.acquireAsync("callbacks/exit").whenComplete((next, closed) -> System.exit(3));
            holder.release();
            lease.awaitDraining();
            lease.appendAsync(Message.of("fatal")).join();
          });
      Thread.currentThread().join();
    }
  }

  @Test
  void aShutdownHookDoesNotWaitForThreadsThatAreExiting() throws Exception {
    assertExits(Exiting.class);
  }

  @Test
  void oneThatIsExitingHoldsUpNoOther() throws Exception {
    assertExits(ExitingAheadOfAHandler.class);
  }

  private void assertExits(Class<?> program) throws Exception {
    Process process =
        new ProcessBuilder(
                System.getProperty("java.home") + "/bin/java",
                "-cp",
                System.getProperty("java.class.path"),
                program.getName())
            .start();
    try {
      assertEquals(3, process.waitFor());
    } finally {
      process.destroyForcibly();
    }
    assertEquals(List.of("fatal"), texts("exiting/0", ReadOptions.last(1)));
    assertFalse(client.describe("exiting/0").held());
  }
}
