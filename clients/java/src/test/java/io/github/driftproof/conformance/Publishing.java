package io.github.driftproof.conformance;

import io.github.driftproof.Client;
import io.github.driftproof.Message;
import io.github.driftproof.Producer;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/** The commands about the driver's producer. */
final class Publishing {
  private volatile Producer producer;

  void run(Client client, Command command, Map<String, Object> reply) throws InterruptedException {
    switch (command.op) {
      case "producer" ->
          producer =
              command.shard.isEmpty()
                  ? client.producer(command.pool)
                  : client.producer(command.pool, command.shard, Math.max(command.from, 1));
      case "publish" -> producer.publish(command.messages());
      case "produce" -> produce(command);
      case "flush_producer" -> reply.put("next", producer.flush());
      case "close" -> client.close();
      case "work_and_close" -> workAndClose(client, command);
      default -> throw new IllegalArgumentException("there is no command " + command.op);
    }
  }

  private void produce(Command command) {
    var producing = new AtomicBoolean(command.eventMs > 0);
    keepInterrupting(Thread.currentThread(), command.eventMs, producing);
    for (long n = 1; n <= command.items || command.items == 0; ) {
      try {
        producer.send(Message.of(n + " ".repeat(command.size)));
        Driver.say(Map.of("stored", "taken", "seq", n++));
      } catch (InterruptedException expected) {
        // Nothing was sent.
      }
    }
    synchronized (this) {
      producing.set(false);
      Thread.interrupted();
    }
  }

  private synchronized void keepInterrupting(Thread thread, long pauseMs, AtomicBoolean wanted) {
    if (wanted.get()) {
      thread.interrupt();
      CompletableFuture.delayedExecutor(pauseMs, TimeUnit.MILLISECONDS)
          .execute(() -> keepInterrupting(thread, pauseMs, wanted));
    }
  }

  private void workAndClose(Client client, Command command) throws InterruptedException {
    var closed = new CountDownLatch(1);
    client.work(
        command.pool,
        lease -> {
          lease.untilDraining(
              () -> {
                for (int i = 0; i < command.items; i++) {
                  lease.send(Message.of("scan"));
                  producer.send(Message.of("scan"));
                }
                client.close();
              });
          closed.countDown();
        });
    closed.await();
  }
}
