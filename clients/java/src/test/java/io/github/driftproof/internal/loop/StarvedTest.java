package io.github.driftproof.internal.loop;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.lang.System.Logger.Level;
import java.lang.ref.Reference;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.logging.Logger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(30)
class StarvedTest {
  @Test
  void workGoesOnWhenNoThreadCanStart() throws Exception {
    var exhausted = new AtomicBoolean();
    ExecutorService executor =
        Loop.oneAtATime(
            work -> {
              if (exhausted.get()) {
                throw new IllegalStateException("unable to create native thread");
              }
              return new Thread(work);
            });
    exhausted.set(true);
    assertEquals("done", executor.submit(() -> "done").get());
    executor.shutdown();
  }

  @Test
  void aStalledLogHoldsUpNoCallerAndKeepsItsOrder() throws InterruptedException {
    var lines = new SynchronousQueue<String>();
    Logger stalled = Logger.getLogger("stalled");
    stalled.setFilter(
        line -> {
          try {
            lines.put(line.getMessage());
          } catch (InterruptedException interrupt) {
            Thread.currentThread().interrupt();
          }
          return false;
        });
    var log = new QueuedLogger(System.getLogger(stalled.getName()));
    log.log(Level.WARNING, "first");
    log.log(Level.WARNING, "second");
    assertEquals("first second", lines.take() + " " + lines.take());
  }

  @Test
  void aLineNamesTheClientAsItsSource() throws InterruptedException {
    var sources = new LinkedBlockingQueue<String>();
    Logger named = Logger.getLogger("named");
    named.setFilter(line -> !sources.add(line.getSourceClassName()));
    new QueuedLogger(System.getLogger(named.getName())).log(Level.WARNING, "line");
    String source = sources.take();
    assertTrue(source.startsWith("io.github.driftproof."), source);
    Reference.reachabilityFence(named);
  }
}
