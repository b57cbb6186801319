package io.github.driftproof.conformance;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.gson.FieldNamingPolicy;
import com.google.gson.Gson;
import com.google.gson.GsonBuilder;
import io.github.driftproof.AppendException;
import io.github.driftproof.Client;
import io.github.driftproof.Cursor;
import io.github.driftproof.DriftproofException;
import io.github.driftproof.ErrorCode;
import io.github.driftproof.Event;
import io.github.driftproof.FeedOptions;
import io.github.driftproof.FeedPage;
import io.github.driftproof.Lease;
import io.github.driftproof.LostEventsException;
import io.github.driftproof.Message;
import io.github.driftproof.ReadOptions;
import io.github.driftproof.Results;
import io.github.driftproof.Worker;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Puts the client under the conformance suite. clients/conformance/README.md describes the
 * protocol.
 */
public final class Driver {
  private static final Gson JSON =
      new GsonBuilder()
          .setFieldNamingPolicy(FieldNamingPolicy.LOWER_CASE_WITH_UNDERSCORES)
          .create();

  private final Map<String, Lease> leases = new ConcurrentHashMap<>();
  private final CompletableFuture<Void> stop = new CompletableFuture<>();
  private final AtomicLong clockOffset = new AtomicLong();
  private final AtomicLong untilBreak = new AtomicLong();
  private final Work work = new Work();
  private final Publishing publishing = new Publishing();
  private Client client;

  private Driver() {}

  /** Runs each command of the input. */
  public static void main(String[] arguments) {
    if (System.getenv("DRIVER_HOSTS") != null) {
      System.setProperty("jdk.net.hosts.file", System.getenv("DRIVER_HOSTS"));
    }
    var driver = new Driver();
    ExecutorService threads = Executors.newCachedThreadPool();
    new BufferedReader(new InputStreamReader(System.in, UTF_8))
        .lines()
        .map(line -> JSON.fromJson(line, Command.class))
        .forEach(command -> threads.execute(() -> driver.answer(command)));
    Runtime.getRuntime().halt(0);
  }

  static void say(Map<String, ?> fields) {
    System.out.println(JSON.toJson(fields));
  }

  private synchronized Client client() throws InterruptedException {
    if (client == null) {
      Map<String, String> env = System.getenv();
      double rate = Double.parseDouble(env.getOrDefault("DRIVER_CLOCK_RATE", "1"));
      client =
          Client.builder()
              .discover(env.containsKey("DRIVER_DISCOVER"))
              .datagrams(!env.containsKey("DRIVER_NO_UDP"))
              .lease(Duration.ofMillis(Long.parseLong(env.get("DRIVER_LEASE_MS"))))
              .clock(() -> readClock(rate))
              .connect();
    }
    return client;
  }

  private long readClock(double rate) {
    if (untilBreak.decrementAndGet() == 0) {
      say(Map.of("stored", "broken"));
      throw new OutOfMemoryError("this clock is meant to fail");
    }
    return (long) (rate * System.nanoTime()) + clockOffset.get();
  }

  private void answer(Command command) {
    Map<String, Object> reply = new HashMap<>(Map.of("id", command.id));
    try {
      run(command, reply);
    } catch (InterruptedException | RuntimeException failure) {
      reply.put(
          "error",
          failure instanceof DriftproofException known
              ? known.code().name().toLowerCase(Locale.ROOT)
              : "other");
      reply.put("message", failure.toString());
      if (failure instanceof AppendException append) {
        reply.put("outcome", append.outcome().name().toLowerCase(Locale.ROOT));
      } else if (failure instanceof LostEventsException lost) {
        reply.put("seq", lost.first());
      }
    }
    say(reply);
  }

  private void run(Command command, Map<String, Object> reply) throws InterruptedException {
    Lease lease = leases.get(command.shard);
    switch (command.op) {
      case "acquire" -> acquire(command, reply);
      case "held" -> reply.put("held", lease.isHeld());
      case "append" ->
          reply.put("seq", lease.append(command.messages(), Cursor.of(command.cursor)));
      case "send" -> lease.send(command.messages(), Cursor.of(command.cursor));
      case "flush" -> reply.put("next", lease.flush());
      case "flood" -> reply.put("next", flood(lease, command));
      case "release" -> lease.release();
      case "read", "follow", "slow_read" -> read(command, reply);
      case "feed" -> feed(command, reply);
      case "slow_feed" -> slowFeed(command, reply);
      case "clock" -> clockOffset.addAndGet(TimeUnit.MILLISECONDS.toNanos(command.stepMs));
      case "break_clock" -> untilBreak.set(command.shift + 1);
      case "work" ->
          await(client().work(command.pool, dealt -> work.count(client(), dealt, command)));
      case "work_blocks" ->
          await(client().workBlocks(command.pool, block -> work.count(block, command)));
      case "read_inbox" ->
          await(
              client().workBlocks(command.pool, block -> work.readInbox(client(), block, command)));
      case "copy_source" -> Work.copySource(lease, command.messages());
      case "consume" ->
          await(client().consume(command.pool, share -> work.consume(share, command)));
      case "stop" -> stop.complete(null);
      default -> publishing.run(client(), command, reply);
    }
  }

  private void acquire(Command command, Map<String, Object> reply) throws InterruptedException {
    Lease lease =
        command.wait
            ? client().acquire(command.shard)
            : client()
                .tryAcquire(command.shard)
                .orElseThrow(() -> new DriftproofException(ErrorCode.BUSY, "it is held"));
    leases.put(command.shard, lease);
    reply.putAll(
        Map.of("token", lease.token(), "next", lease.next(), "cursor", lease.cursor().text()));
  }

  private static long flood(Lease lease, Command command) throws InterruptedException {
    Message event = Message.of("x".repeat(command.size));
    for (int i = 0; i < command.items; i++) {
      lease.send(event);
    }
    return lease.flush();
  }

  private void read(Command command, Map<String, Object> reply) throws InterruptedException {
    boolean follow = command.op.equals("follow");
    ReadOptions options =
        command.from == 0
            ? ReadOptions.fromStart()
            : ReadOptions.after(command.from - 1, command.mark);
    if (command.sinceMs > 0) {
      options = ReadOptions.since(Instant.ofEpochMilli(command.sinceMs));
    }
    options = options.subject(command.subject);
    List<String> texts = new ArrayList<>();
    String mark = command.mark;
    try (Results<Event> events =
        client().read(command.shard, follow ? options.follow() : options)) {
      for (Event event : events) {
        texts.add(event.text());
        mark = event.mark();
        if (texts.size() == command.items) {
          break;
        }
        if (!command.op.equals("read")) {
          say(Map.of("stored", command.shard, "seq", event.seq()));
        }
        if (command.op.equals("slow_read") && texts.size() > command.shift) {
          stop.join();
        }
      }
    }
    reply.putAll(Map.of("events", texts, "mark", mark));
  }

  private void slowFeed(Command command, Map<String, Object> reply) throws InterruptedException {
    long next = 1;
    for (FeedPage page : client().feed(FeedOptions.prefix(command.shard))) {
      next += page.events().size();
      say(Map.of("stored", command.shard, "seq", next));
      stop.join();
    }
    reply.put("next", next);
  }

  private void feed(Command command, Map<String, Object> reply) throws InterruptedException {
    List<String> events = new ArrayList<>();
    for (FeedPage page :
        client().feed(FeedOptions.prefix(command.prefix).after(command.decodedPosition()))) {
      events.addAll(Work.describe(page));
      reply.put("position", Base64.getEncoder().encodeToString(page.position().bytes()));
    }
    reply.put("events", events);
  }

  private void await(Worker worker) throws InterruptedException {
    stop.thenRun(worker::stop);
    worker.await();
  }
}
