import io.github.driftproof.Client;
import io.github.driftproof.Event;
import io.github.driftproof.FeedOptions;
import io.github.driftproof.FeedPage;
import io.github.driftproof.Lease;
import io.github.driftproof.Message;
import io.github.driftproof.Producer;
import io.github.driftproof.Worker;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/** The Java workers of main.go. A flood needs the driftproof command on the PATH. */
public final class Workers {
  private static final int EVENT_BYTES = 200;
  private static final int SHARDS = 1000;
  private static final long SECONDS = 3;
  private static final long MOST_BYTES = 1 << 30;

  private final Client client;
  private final Message[] events = new Message[4093];
  private final int size;

  private Workers(Client client, int size) {
    this.client = client;
    this.size = size;
    for (int i = 0; i < events.length; i++) {
      events[i] = i * (long) size < 64 << 20 ? noise(size) : events[i % 61];
    }
  }

  /** Runs the job that the first argument names. */
  public static void main(String[] arguments) throws Exception {
    if (arguments[0].equals("fleet")) {
      fleet(List.of(arguments).subList(1, arguments.length));
      return;
    }
    try (Client client = Client.connect()) {
      if (arguments[0].equals("flood")) {
        new Workers(client, Integer.parseInt(arguments[1])).flood();
      } else {
        catchUp(client, arguments[0], arguments[1]);
      }
    }
  }

  private static void catchUp(Client client, String job, String name) {
    long began = System.nanoTime();
    long count = 0;
    if (job.equals("read")) {
      for (Event event : client.read(name)) {
        count += check(event);
      }
    } else {
      for (FeedPage page : client.feed(FeedOptions.prefix(name))) {
        for (Event event : page.events()) {
          count += check(event);
        }
      }
    }
    System.out.println(count + " " + (System.nanoTime() - began) / 1000);
  }

  private static int check(Event event) {
    byte[] data = event.data();
    expect(EVENT_BYTES, data.length);
    expect(event.seq(), ByteBuffer.wrap(data).getLong());
    return 1;
  }

  private static Message noise(int size) {
    byte[] data = new byte[size];
    ThreadLocalRandom.current().nextBytes(data);
    return Message.of(data);
  }

  private static void fleet(List<String> rates) throws InterruptedException {
    var line = new StringBuffer();
    var failure = new CompletableFuture<Void>();
    var starting = new AtomicLong(rates.size());
    var turns = new Semaphore(Integer.getInteger("atOnce", rates.size()));
    var started = new CompletableFuture<Void>();
    for (int i = 0; i < rates.size(); i++) {
      String shard = ProcessHandle.current().pid() + "-" + i;
      double rate = Double.parseDouble(rates.get(i));
      Runnable worker =
          () -> {
            try {
              turns.acquire();
              Lease lease =
                  Client.builder().datagrams(!Boolean.getBoolean("tcp")).connect().acquire(shard);
              turns.release();
              lease
                  .whenDraining()
                  .thenRun(
                      () ->
                          failure.completeExceptionally(
                              new IllegalStateException(lease + " is lost")));
              if (starting.decrementAndGet() == 0) {
                started.complete(null);
              }
              work(lease, rate, line, failure);
            } catch (InterruptedException | RuntimeException why) {
              failure.completeExceptionally(why);
            }
          };
      new Thread(worker).start();
    }
    CompletableFuture.anyOf(started, failure).exceptionally(why -> null).join();
    while (!failure.isDone()) {
      String waits = line.toString();
      line.delete(0, waits.length());
      System.out.println(waits);
      Thread.sleep(100);
    }
    failure.whenComplete((none, why) -> why.printStackTrace());
    System.exit(1);
  }

  private static void work(
      Lease lease, double rate, StringBuffer line, CompletableFuture<Void> failure)
      throws InterruptedException {
    long next = System.nanoTime();
    for (long n = 1; ; n++) {
      long seq = n;
      long due = next += (long) (ThreadLocalRandom.current().nextExponential() / rate * 1e9);
      // Thread.sleep would round up to a millisecond.
      while (System.nanoTime() < due) {
        LockSupport.parkNanos(due - System.nanoTime());
      }
      byte[] data = new byte[EVENT_BYTES];
      ThreadLocalRandom.current().nextBytes(data);
      ByteBuffer.wrap(data).putLong(seq);
      lease
          .appendAsync(Message.of(data))
          .thenAccept(
              given -> {
                expect(seq, given);
                line.append((System.nanoTime() - due) / 1000 + " ");
              })
          .whenComplete(
              (none, why) -> Optional.ofNullable(why).ifPresent(failure::completeExceptionally));
    }
  }

  private void flood() throws Exception {
    var acquires =
        IntStream.range(0, SHARDS).mapToObj(i -> client.acquireAsync("flood/" + i)).toList();
    List<Lease> leases = acquires.stream().map(CompletableFuture::join).toList();
    long stored = time("a future for each append, 1,000 shards", () -> appendEach(leases));
    time(
        "the feed",
        () ->
            expect(
                stored,
                client.feed(FeedOptions.prefix("flood/")).stream()
                    .mapToLong(page -> page.events().size())
                    .sum()));
    command("group create readers --prefix flood/ --shares 8");
    time("a group of 8 shares", () -> consume(stored));
    time("send and flush, 1,000 shards", () -> send(leases));
    command("pool create threads --shards " + SHARDS);
    time("a thread for each of 1,000 shards", this::sendFromHandlers);
    Lease hot = client.acquire("hot");
    long sent = time("send and flush, one shard", () -> send(List.of(hot)));
    time("a read", () -> expect(sent, client.read("hot").stream().count()));
    command("inbox create arrivals --partitions 16");
    time("publishing, with subjects", this::publish);
    time("one append at a time", () -> repeat(n -> hot.append(event(n))));
  }

  private interface Step {
    void take(long n) throws InterruptedException;
  }

  private long repeat(Step step) throws InterruptedException {
    long began = System.nanoTime();
    long n = 0;
    while (n % 64 != 0 || (System.nanoTime() - began < SECONDS * 1e9 && n * size < MOST_BYTES)) {
      step.take(n++);
    }
    return n;
  }

  private Message event(long n) {
    return events[(int) (n % events.length)];
  }

  private long appendEach(List<Lease> leases) throws InterruptedException {
    var answers = new Semaphore(0);
    var right = new LongAdder();
    long count =
        repeat(
            n ->
                leases
                    .get((int) (n % SHARDS))
                    .appendAsync(event(n))
                    .whenComplete(
                        (seq, failure) -> {
                          right.add(failure == null && seq == n / SHARDS + 1 ? 1 : 0);
                          answers.release();
                        }));
    answers.acquire((int) count);
    return expect(count, right.sum());
  }

  private long send(List<Lease> leases) throws InterruptedException {
    long confirmed = -leases.stream().mapToLong(Lease::next).sum();
    long count = repeat(n -> leases.get((int) (n % leases.size())).send(event(n)));
    for (Lease lease : leases) {
      confirmed += lease.flush();
    }
    return expect(count, confirmed);
  }

  private long sendFromHandlers() throws InterruptedException {
    var sent = new AtomicLong();
    var confirmed = new LongAdder();
    var full = new CountDownLatch(1);
    Worker worker =
        client.work(
            "threads",
            lease -> {
              while (!lease.isDraining()) {
                long n = sent.getAndIncrement();
                lease.send(event(n));
                if (n * size >= MOST_BYTES) {
                  full.countDown();
                }
              }
              confirmed.add(lease.flush() - 1);
            });
    try (worker) {
      full.await(SECONDS, TimeUnit.SECONDS);
    }
    return expect(sent.get(), confirmed.sum());
  }

  private long consume(long stored) throws InterruptedException {
    var seen = new Semaphore(0);
    Worker worker =
        client.consume(
            "readers", share -> share.forEachPage(page -> seen.release(page.events().size())));
    try (worker) {
      seen.acquire((int) stored);
    }
    return expect(stored, stored + seen.availablePermits());
  }

  private long publish() throws InterruptedException {
    Producer producer = client.producer("arrivals");
    return expect(repeat(n -> producer.send(event(n).about("parcel-" + n))), producer.flush() - 1);
  }

  private static long expect(long wanted, long got) {
    if (got != wanted) {
      throw new IllegalStateException("got " + got + ", and not " + wanted);
    }
    return got;
  }

  private static void command(String line) throws IOException, InterruptedException {
    var command =
        new ProcessBuilder(("driftproof " + line).split(" "))
            .inheritIO()
            .redirectOutput(ProcessBuilder.Redirect.DISCARD);
    expect(0, command.start().waitFor());
  }

  private long time(String name, Callable<Long> job) throws Exception {
    long began = System.nanoTime();
    long cpuBefore = cpuNanos();
    long count = job.call();
    double rate = count * 1e9 / (System.nanoTime() - began);
    System.out.printf(
        "%-40s %9.0f events/s %5.0f MB/s %7.2f us of CPU each%n",
        name, rate, rate * size / 1e6, (cpuNanos() - cpuBefore) / 1e3 / count);
    return count;
  }

  private static long cpuNanos() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
  }
}
