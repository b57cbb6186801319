import static java.nio.charset.StandardCharsets.UTF_8;

import io.github.driftproof.AppendException;
import io.github.driftproof.Block;
import io.github.driftproof.Client;
import io.github.driftproof.ClientBuilder;
import io.github.driftproof.Cursor;
import io.github.driftproof.DriftproofException;
import io.github.driftproof.ErrorCode;
import io.github.driftproof.Event;
import io.github.driftproof.Holding;
import io.github.driftproof.Item;
import io.github.driftproof.Lease;
import io.github.driftproof.Message;
import io.github.driftproof.Outcome;
import io.github.driftproof.Share;
import io.github.driftproof.Worker;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/**
 * The audit's worker for the Java client. It does as worker.go does, and records in the same way.
 */
public final class AuditWorker {
  private final AtomicLong ids = new AtomicLong();
  final CompletableFuture<Long> stop = new CompletableFuture<>();
  private final OutputStream records = new FileOutputStream(setting("record"), true);
  private final Duration leaseTime = Duration.ofMillis(Long.parseLong(setting("leaseMs")));

  private AuditWorker() throws IOException {}

  /** Takes its settings from system properties. */
  public static void main(String[] arguments) throws IOException {
    run(AuditWorker::work);
  }

  /** What a process does with its client, until it is told to stop. */
  interface Job {
    void run(AuditWorker worker, Client client) throws InterruptedException;
  }

  static void run(Job job) throws IOException {
    var worker = new AuditWorker();
    var status = new CompletableFuture<Integer>();
    Runnable tell = () -> worker.stop.complete(now());
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(
                () -> {
                  tell.run();
                  Runtime.getRuntime().halt(status.join());
                }));
    CompletableFuture.delayedExecutor(Long.parseLong(setting("forMs")), TimeUnit.MILLISECONDS)
        .execute(tell);
    try {
      worker.mayGiveUp(() -> worker.connect(job));
      worker.record("stop");
      status.complete(0);
    } catch (InterruptedException | RuntimeException failure) {
      worker.record("probe", "Check", "worker-errors", "Note", failure);
      failure.printStackTrace();
    } finally {
      status.complete(1);
    }
    System.exit(status.join());
  }

  static String setting(String name) {
    return System.getProperty("audit." + name);
  }

  static long now() {
    return Duration.between(Instant.EPOCH, Instant.now()).toNanos();
  }

  static int between(int least, int most) {
    return ThreadLocalRandom.current().nextInt(least, most + 1);
  }

  String newId() {
    return setting("who") + "." + ids.incrementAndGet();
  }

  /** Writes one line of JSON, with the given names and values. */
  void record(String kind, Object... fields) {
    var line =
        new StringBuilder(
            "{\"Kind\":" + json(kind) + ",\"Who\":" + json(setting("who")) + ",\"At\":" + now());
    for (int i = 0; i < fields.length; i += 2) {
      line.append(',').append(json(fields[i])).append(':').append(json(fields[i + 1]));
    }
    try {
      records.write(line.append("}\n").toString().getBytes(UTF_8));
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private static String json(Object value) {
    if (value instanceof Number || value instanceof Boolean || value instanceof Collection) {
      return value.toString();
    }
    var text = new StringBuilder("\"");
    value
        .toString()
        .chars()
        .forEach(c -> text.append(c < ' ' || c == '"' || c == '\\' ? '\'' : (char) c));
    return text.append('"').toString();
  }

  private static byte[] payload(String batch, int index) {
    byte[] head = (batch + " " + index + " ").getBytes(UTF_8);
    long x = 0xCBF29CE484222325L;
    for (byte each : head) {
      x = (x ^ each) * 1099511628211L;
    }
    byte[] data = Arrays.copyOf(head, 100 + (int) Long.remainderUnsigned(x, 200));
    for (int i = head.length; i < data.length; i++) {
      x = x * 6364136223846793005L + 1442695040888963407L;
      data[i] = (byte) ('a' + (x >>> 60));
    }
    return data;
  }

  private static List<Message> events(String batch, int count) {
    return IntStream.range(0, count).mapToObj(i -> Message.of(payload(batch, i))).toList();
  }

  private void watch(Holding holding) {
    long asked = now();
    if (holding.isHeld()) {
      record("held", "Began", asked, "Shard", holding.name(), "Token", holding.token());
    } else if (holding.isDraining()) {
      return;
    }
    CompletableFuture.delayedExecutor(20, TimeUnit.MILLISECONDS, Runnable::run)
        .execute(() -> watch(holding));
  }

  private interface Append {
    CompletableFuture<Long> start() throws InterruptedException;
  }

  /** Records what became of an append, and says whether it was stored. */
  private CompletableFuture<Boolean> outcome(List<String> batches, Append append)
      throws InterruptedException {
    CompletableFuture<Long> started;
    try {
      started = append.start();
    } catch (AppendException failure) {
      started = CompletableFuture.failedFuture(failure);
    }
    return started
        .copy()
        .handle(
            (seq, failure) -> {
              for (String batch : batches) {
                if (failure == null) {
                  record("result", "Batch", batch, "Outcome", "stored", "Seq", seq);
                } else {
                  boolean known =
                      ((AppendException) failure.getCause()).outcome() == Outcome.NOT_STORED;
                  record(
                      "result",
                      "Batch",
                      batch,
                      "Outcome",
                      known ? "not stored" : "unknown",
                      "Note",
                      failure.getCause());
                }
              }
              return failure == null;
            });
  }

  private static boolean allStored(List<CompletableFuture<Boolean>> outcomes) {
    return !outcomes.stream().map(CompletableFuture::join).toList().contains(false);
  }

  private static void pace(double events) throws InterruptedException {
    Thread.sleep((long) (1000 * events / Double.parseDouble(setting("rate"))));
  }

  /** Appends until the lease drains or the turn is over, or an append fails. */
  private void write(Lease lease, long asked, BooleanSupplier over) throws InterruptedException {
    record(
        "grant",
        "Shard",
        lease.name(),
        "Token",
        lease.token(),
        "Cursor",
        lease.cursor(),
        "Began",
        asked,
        "Seq",
        lease.next());
    watch(lease);
    long position = lease.cursor().number();
    while (!lease.isDraining() && !over.getAsBoolean()) {
      long first = position;
      int depth = between(1, 4);
      List<CompletableFuture<Boolean>> outcomes = new ArrayList<>();
      while (outcomes.size() < depth) {
        String batch = newId();
        List<Message> events = events(batch, between(1, 20));
        position += events.size();
        Cursor cursor = lease.index() < 0 ? Cursor.NONE : Cursor.of(position);
        record(
            "send",
            "Shard",
            lease.name(),
            "Token",
            lease.token(),
            "Batch",
            batch,
            "Count",
            events.size(),
            "Cursor",
            cursor);
        outcomes.add(
            outcome(
                List.of(batch),
                () ->
                    depth > 1
                        ? lease.appendAsync(events, cursor)
                        : CompletableFuture.completedFuture(appendAlone(lease, events, cursor))));
      }
      if (!allStored(outcomes)) {
        return;
      }
      pace(position - first);
    }
  }

  private static long appendAlone(Lease lease, List<Message> events, Cursor cursor)
      throws InterruptedException {
    if (between(0, 1) == 0) {
      return lease.append(events, cursor);
    }
    long first = lease.send(events, cursor);
    lease.flush();
    return first;
  }

  private void writeBlock(Block block) throws InterruptedException {
    record("grant", "Shard", block.name(), "Token", block.token(), "Cursor", block.cursor());
    watch(block);
    long position = Cursor.of(block.cursor().text().split(" ")[0]).number();
    long serial = 0;
    while (!block.isDraining()) {
      long first = position;
      List<CompletableFuture<Boolean>> outcomes = new ArrayList<>();
      for (int left = between(1, 4); left > 0; left--) {
        List<String> batches = new ArrayList<>(List.of(newId()));
        List<Item> items = items(block, batches);
        position += items.size();
        Cursor cursor = Cursor.of(position + " " + batches.get(0));
        record(
            "batch",
            "Shard",
            block.name(),
            "Token",
            block.token(),
            "Batch",
            batches.get(0),
            "Seq",
            ++serial,
            "Cursor",
            cursor);
        outcomes.add(
            outcome(batches, () -> block.appendAsync(items, cursor).thenApply(place -> 0L)));
      }
      if (!allStored(outcomes)) {
        return;
      }
      pace((double) (position - first) / block.size());
    }
  }

  /** Makes the items of the batch that is first in the list, and adds the names of its parts. */
  private List<Item> items(Block block, List<String> batches) {
    List<Item> items = new ArrayList<>();
    int offset = between(0, block.size());
    for (int left = between(0, block.size()); left > 0; left--) {
      int shard = block.shardFor(offset + left);
      String part = newId();
      List<Message> events = events(part, between(1, 20));
      record(
          "send",
          "Shard",
          setting("blockPool") + "/" + shard,
          "Token",
          block.token(),
          "Batch",
          part,
          "Whole",
          batches.get(0),
          "Count",
          events.size());
      batches.add(part);
      events.forEach(event -> items.add(new Item(shard, event)));
    }
    return items;
  }

  /** Consecutive events of one batch, as payload.go joins them. */
  private record Span(long seq, int count, long token, int index, String batch) {
    static Span of(Event event) {
      String[] fields = event.text().split(" ", 3);
      int index = Integer.parseInt(fields[1]);
      boolean sound =
          fields[0].endsWith("+") || Arrays.equals(event.data(), payload(fields[0], index));
      return new Span(event.seq(), 1, event.token(), index, sound ? fields[0] : "garbled");
    }

    void addTo(Deque<Span> spans) {
      Span last = spans.peekLast();
      if (last != null
          && last.batch.equals(batch)
          && last.seq + last.count == seq
          && last.index + last.count == index) {
        spans.removeLast();
        spans.add(new Span(last.seq, last.count + 1, last.token, last.index, batch));
      } else {
        spans.add(this);
      }
    }

    @Override
    public String toString() {
      return "{\"Seq\":"
          + seq
          + ",\"Count\":"
          + count
          + ",\"Token\":"
          + token
          + ",\"Index\":"
          + index
          + ",\"Batch\":"
          + json(batch)
          + "}";
    }
  }

  static Map<String, ? extends Collection<?>> spansOf(Iterable<Event> events) {
    Map<String, Deque<Span>> streams = new LinkedHashMap<>();
    for (Event event : events) {
      Span.of(event).addTo(streams.computeIfAbsent(event.shard(), unused -> new ArrayDeque<>()));
    }
    return streams;
  }

  private void readShare(Share share) throws InterruptedException {
    record("grant", "Shard", share.name(), "Token", share.token());
    watch(share);
    String turn = newId();
    var pages = new AtomicLong();
    share.forEachPage(
        page -> {
          long count = pages.incrementAndGet();
          spansOf(page.events())
              .forEach(
                  (shard, spans) ->
                      record(
                          "read",
                          "Pass",
                          turn,
                          "Share",
                          share.name(),
                          "Token",
                          share.token(),
                          "Count",
                          count,
                          "Shard",
                          shard,
                          "Spans",
                          spans));
        });
  }

  private void compete(Client client) throws InterruptedException {
    String[] shards = setting("named").split(",");
    long asked = now();
    Optional<Lease> lease =
        client.tryAcquire(shards[between(0, shards.length - 1)], Duration.ofSeconds(3));
    if (lease.isPresent()) {
      long end = System.nanoTime() + between(20, 1200) * 1_000_000L;
      write(lease.get(), asked, () -> stop.isDone() || System.nanoTime() - end > 0);
      // The record has the outcome of every append.
      lease.get().releaseAsync().exceptionally(lost -> null).join();
    }
  }

  private void keepSteady(Client client) throws InterruptedException {
    while (!stop.isDone()) {
      Lease lease = client.acquire(setting("steady"));
      write(lease, 0, stop::isDone);
      if (!stop.isDone()) {
        record("lost", "Shard", lease.name(), "Token", lease.token());
      }
    }
  }

  void mayGiveUp(Holding.Task<RuntimeException> task) throws InterruptedException {
    try {
      task.run();
    } catch (DriftproofException failure) {
      if (failure.code() != ErrorCode.UNAVAILABLE || !stop.isDone()) {
        throw failure;
      }
      record("gave up", "Began", stop.join(), "Lease", leaseTime.toNanos());
    }
  }

  private void connect(Job job) throws InterruptedException {
    ClientBuilder builder =
        Client.builder()
            .lease(leaseTime)
            .worker(setting("name"))
            .connectTimeout(Duration.ofHours(1));
    try (Client client = builder.clock(() -> System.nanoTime() / 10 * 9).connect()) {
      job.run(this, client);
    }
  }

  private void work(Client client) throws InterruptedException {
    if (setting("steady") != null) {
      keepSteady(client);
      return;
    }
    List<Worker> workers =
        List.of(
            client.work(setting("pool"), lease -> write(lease, 0, () -> false)),
            client.workBlocks(setting("blockPool"), this::writeBlock),
            client.consume(setting("group"), this::readShare));
    workers.forEach(worker -> stop.thenRun(worker::stop));
    while (!stop.isDone()) {
      compete(client);
    }
    for (Worker worker : workers) {
      mayGiveUp(worker::await);
    }
  }
}
