package io.github.driftproof.internal.loop;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class TurnsTest {
  @Test
  void aTurnPassesToTheFirstThatStillWaits() throws InterruptedException {
    var loop = new Loop();
    var turns = new Turns(2);
    BlockingQueue<Scope> ran = new LinkedBlockingQueue<>();
    List<Scope> scopes = loop.get(() -> Stream.generate(loop.root()::child).limit(5).toList());
    loop.locked(() -> scopes.forEach(scope -> turns.take(scope, () -> ran.add(scope))));
    assertEquals(scopes.subList(0, 2), List.of(ran.take(), ran.take()));
    assertNull(ran.poll(100, TimeUnit.MILLISECONDS));
    loop.locked(scopes.get(2)::cancel);
    loop.locked(scopes.get(0)::cancel);
    assertEquals(scopes.get(3), ran.take());
    loop.locked(scopes.get(3)::cancel);
    assertEquals(scopes.get(4), ran.take());
    loop.close();
  }

  @Test
  void whatOneTurnPostsRunsBeforeTheNextBegins() throws InterruptedException {
    var loop = new Loop();
    var turns = new Turns(1000);
    BlockingQueue<String> ran = new LinkedBlockingQueue<>();
    Runnable step =
        () -> {
          ran.add("begun");
          loop.post(() -> ran.add("sent"));
        };
    loop.post(() -> IntStream.range(0, 100).forEach(i -> turns.take(loop.root().child(), step)));
    for (int i = 0; i < 100; i++) {
      assertEquals(List.of("begun", "sent"), List.of(ran.take(), ran.take()));
    }
    loop.close();
  }
}
