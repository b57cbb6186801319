package io.github.driftproof.internal.loop;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.github.driftproof.DriftproofException;
import io.github.driftproof.ErrorCode;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.function.Executable;

@Timeout(30)
class BreakerTest {
  private static void runOut() {
    throw new OutOfMemoryError("as the test has asked");
  }

  private static void assertFails(Executable call) {
    DriftproofException failure = assertThrows(DriftproofException.class, call);
    assertEquals(ErrorCode.OTHER, failure.code());
    assertTrue(failure.getMessage().startsWith("the client has failed"), failure.getMessage());
  }

  @Test
  void aStepThatIsLostAnywhereEndsEveryWait() {
    List<Consumer<Loop>> faults =
        List.of(
            loop -> loop.io(BreakerTest::runOut),
            loop -> loop.schedule(0, BreakerTest::runOut),
            loop -> loop.locked(() -> loop.root().child(ignored -> {}).soon(BreakerTest::runOut)),
            loop -> loop.when(loop.thread().newSucceededFuture(0), BreakerTest::runOut),
            loop -> loop.when(CompletableFuture.completedFuture(0), (result, none) -> runOut()),
            loop -> loop.wake(BreakerTest::runOut),
            loop -> loop.start(BreakerTest::runOut),
            loop -> loop.callbacks().execute(BreakerTest::runOut),
            loop -> loop.thread().shutdownGracefully(0, 0, TimeUnit.SECONDS));
    for (Consumer<Loop> fault : faults) {
      var loop = new Loop();
      CompletableFuture<Void> call = loop.submit(Loop.DIRECT, (scope, done) -> {});
      fault.accept(loop);
      assertFails(() -> Waits.result(call));
      assertFails(() -> Waits.result(loop.submit(loop.callbacks(), (scope, done) -> {})));
    }
  }

  @Test
  void theProgramsCodeWaitsForAThreadAndNothingElseDoes() throws Exception {
    var loop = new Loop();
    var exhausted = new AtomicBoolean(true);
    loop.breaker().threads =
        work -> {
          if (exhausted.get()) {
            runOut();
          }
          return new Thread(work, "its own");
        };
    CompletableFuture<Void> plain = loop.forProgram(new CompletableFuture<>());
    var name = new CompletableFuture<String>();
    loop.forProgram(new CompletableFuture<>())
        .whenComplete((result, failure) -> name.complete(Thread.currentThread().getName()));
    loop.post(BreakerTest::runOut);
    assertFails(() -> Waits.result(plain));
    exhausted.set(false);
    assertEquals("its own", name.get());
  }

  @Test
  void waitsEndEvenIfTheOrderlyEndFailsToo() {
    var loop = new Loop();
    loop.onBreak(failure -> runOut());
    CompletableFuture<Void> forgotten = loop.forProgram(new CompletableFuture<>());
    var sent = new AtomicBoolean();
    loop.lock().lock();
    loop.post(BreakerTest::runOut);
    loop.io(() -> sent.set(true));
    ClientLock.Wakeup never = loop.lock().newWakeup();
    assertFails(
        () -> {
          while (true) {
            never.await();
          }
        });
    loop.lock().unlock();
    assertFails(() -> Waits.result(forgotten));
    assertFalse(sent.get());
  }
}
