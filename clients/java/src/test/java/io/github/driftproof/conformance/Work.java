package io.github.driftproof.conformance;

import io.github.driftproof.AppendException;
import io.github.driftproof.Block;
import io.github.driftproof.Client;
import io.github.driftproof.Cursor;
import io.github.driftproof.DriftproofException;
import io.github.driftproof.ErrorCode;
import io.github.driftproof.Event;
import io.github.driftproof.FeedPage;
import io.github.driftproof.Item;
import io.github.driftproof.Lease;
import io.github.driftproof.Message;
import io.github.driftproof.PageOptions;
import io.github.driftproof.Share;
import io.github.driftproof.Source;
import io.github.driftproof.SourceInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** The handlers that clients/conformance/README.md describes. */
final class Work {
  private final AtomicLong calls = new AtomicLong();

  private void failAtFirst(Command command) {
    if (calls.incrementAndGet() <= command.fail) {
      linger(command);
      throw new IllegalStateException("this handler is meant to fail");
    }
  }

  /** Stands for a handler that is stuck, and so ignores interrupts. */
  private static void linger(Command command) {
    if (command.lingerMs > 0) {
      new CompletableFuture<Void>()
          .completeOnTimeout(null, command.lingerMs, TimeUnit.MILLISECONDS)
          .join();
    }
  }

  /** Keeps a core busy for so long. A gap between two readings is time that others have had. */
  private static void compute(long nanos) {
    long last = System.nanoTime();
    for (long left = nanos; left > 0; ) {
      long gap = System.nanoTime() - last;
      last += gap;
      left -= Math.min(gap, 100_000);
    }
  }

  void count(Client client, Lease lease, Command command) throws InterruptedException {
    failAtFirst(command);
    if (!command.shard.isEmpty()) {
      client
          .read(command.shard)
          .forEach(e -> compute(TimeUnit.MILLISECONDS.toNanos(command.eventMs)));
    }
    for (long n = lease.cursor().number() + 1; n <= command.items && !lease.isDraining(); n++) {
      compute(TimeUnit.MILLISECONDS.toNanos(command.eventMs));
      lease.send(Message.of("scan " + n + " ".repeat(command.size)), Cursor.of(n));
      if (n % 10 == 0 || n == command.items || command.wait) {
        Driver.say(Map.of("stored", lease.name(), "token", lease.token(), "next", lease.flush()));
      }
    }
    lease.awaitDraining();
    linger(command);
  }

  void count(Block block, Command command) throws InterruptedException {
    long start = block.cursor().number();
    try {
      for (long n = start + 1; n <= command.items && !block.isDraining(); n++) {
        List<Item> items = new ArrayList<>();
        for (int i = 0; i < n % 3; i++) {
          items.add(new Item(block.shardFor(n + i) + command.shift, Message.of("scan " + n)));
        }
        block.send(items, Cursor.of(n));
        if (n % 10 == 0 || n == command.items) {
          Driver.say(
              Map.of(
                  "stored",
                  block.name(),
                  "token",
                  block.token(),
                  "next",
                  start + block.flush() + 1));
        }
      }
    } catch (AppendException failure) {
      if (failure.code() == ErrorCode.INVALID) {
        Driver.say(Map.of("stored", block.name(), "error", "invalid"));
      }
      throw failure;
    }
    block.awaitDraining();
  }

  void readInbox(Client client, Block block, Command command) throws InterruptedException {
    try {
      block.readInbox(command.shard, event -> place(client, block, event, command));
    } catch (DriftproofException failure) {
      Driver.say(Map.of("stored", block.name(), "message", failure.getMessage()));
      throw failure;
    } catch (IllegalStateException meant) {
      readInbox(client, block, command);
    }
  }

  private List<Item> place(Client client, Block block, Event event, Command command) {
    if (event.text().equals("flaky")) {
      failAtFirst(command);
    } else if (event.text().equals("locked")) {
      try {
        client.acquire("lock");
      } catch (InterruptedException | DriftproofException failure) {
        return List.of();
      }
    } else if (event.text().equals("slow")) {
      Driver.say(Map.of("stored", block.name(), "seq", event.seq()));
      block.whenDraining().join();
      return List.of();
    }
    int shift = event.text().equals("misplaced") ? block.size() : 0;
    return List.of(new Item(block.first() + shift, event.message()));
  }

  static void copySource(Lease lease, List<Message> items) throws InterruptedException {
    var source = Source.resume(lease, new SourceInfo("", 0, 0, items.size()));
    for (Message item : items.subList((int) source.next(), items.size())) {
      source.send(source.next(), item.data(), List.of(item));
    }
  }

  void consume(Share share, Command command) throws InterruptedException {
    PageOptions options =
        command.own ? PageOptions.after(command.decodedPosition()) : PageOptions.defaults();
    share.forEachPage(
        options.maxEvents(command.items),
        page -> {
          failAtFirst(command);
          Thread.sleep(page.events().size() * command.eventMs);
          List<String> missed =
              page.missed().stream().map(each -> each.shard() + " " + each.before()).toList();
          Driver.say(
              Map.of(
                  "stored",
                  share.name(),
                  "token",
                  share.token(),
                  "events",
                  describe(page),
                  "missed",
                  missed,
                  "caught_up",
                  page.caughtUp()));
        });
  }

  static List<String> describe(FeedPage page) {
    return page.events().stream()
        .map(event -> event.shard() + " " + event.seq() + " " + event.text())
        .toList();
  }
}
