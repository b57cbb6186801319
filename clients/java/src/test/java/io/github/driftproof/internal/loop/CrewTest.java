package io.github.driftproof.internal.loop;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotSame;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.github.driftproof.DriftproofException;
import io.netty.channel.Channel;
import io.netty.channel.local.LocalChannel;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(30)
class CrewTest {
  private static int ask(Loop loop) throws InterruptedException {
    return Waits.result(
        loop.<Integer>submit(Loop.DIRECT, (scope, done) -> scope.after(0, () -> done.accept(7))));
  }

  @Test
  void clientsThatShareThreadsEndAndFailAlone() throws Exception {
    List<Loop> loops = Stream.generate(Loop::new).limit(10 * Crew.MOST).toList();
    assertTrue(loops.stream().map(Loop::thread).distinct().count() <= Crew.MOST);
    Loop kept = loops.get(loops.size() - 1);
    List<Loop> mates = loops.stream().filter(loop -> loop.thread() == kept.thread()).toList();

    var started = new CompletableFuture<Void>();
    mates.get(0).startApart();
    mates.get(0).start(started::join);
    kept.start(() -> started.complete(null));
    started.get();

    Channel channel = new LocalChannel();
    kept.thread().register(channel).sync();
    mates.get(0).io(() -> mates.get(0).own(channel));
    mates.get(0).close();
    channel.closeFuture().sync();

    CompletableFuture<Void> call = mates.get(1).submit(Loop.DIRECT, (scope, done) -> {});
    mates.get(1).breaker().trip(new OutOfMemoryError("as the test has asked"));
    assertThrows(DriftproofException.class, () -> Waits.result(call));

    loops.stream().filter(loop -> loop != kept).forEach(Loop::close);
    assertEquals(7, ask(kept));
    kept.close();
    kept.thread().terminationFuture().sync();
  }

  @Test
  void aFailedClientWhoseCallbacksBlockKeepsNoOtherFromFailing() throws Exception {
    List<Loop> loops = Stream.generate(Loop::new).limit(3 * Crew.MOST).toList();
    Loop last = loops.get(loops.size() - 1);
    Loop mate = loops.stream().filter(loop -> loop.thread() == last.thread()).findFirst().get();
    assertNotSame(last, mate);
    var blocked = new CompletableFuture<Void>();
    var gate = new Semaphore(0);
    try {
      mate.forProgram(new CompletableFuture<>())
          .whenComplete(
              (result, failure) -> {
                blocked.complete(null);
                gate.acquireUninterruptibly();
              });
      mate.breaker().trip(new OutOfMemoryError("as the test has asked"));
      blocked.get();

      CompletableFuture<Void> call = last.submit(Loop.DIRECT, (scope, done) -> {});
      last.breaker().trip(new OutOfMemoryError("as the test has asked"));
      assertThrows(DriftproofException.class, () -> Waits.result(call));
    } finally {
      gate.release();
      loops.forEach(Loop::close);
    }
  }
}
