package io.github.driftproof;

import io.github.driftproof.internal.core.Checks;
import io.github.driftproof.internal.core.Errors;
import io.github.driftproof.internal.doors.Doors;
import io.github.driftproof.internal.loop.Loop;
import io.github.driftproof.internal.loop.Waits;
import io.github.driftproof.internal.net.Rpc;
import io.github.driftproof.internal.read.FeedRead;
import io.github.driftproof.internal.read.StreamRead;
import io.github.driftproof.internal.session.Draining;
import io.github.driftproof.internal.session.Grant;
import io.github.driftproof.internal.session.Handlers;
import io.github.driftproof.internal.session.Parts;
import io.github.driftproof.internal.session.Setup;
import io.github.driftproof.v1.DescribeRequest;
import io.github.driftproof.v1.JoinPoolRequest;
import io.github.driftproof.v1.PublishRequest;
import io.github.driftproof.v1.PublishResponse;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/**
 * A connection to one cluster. It renews leases, retries requests and moves to another door by
 * itself.
 *
 * <pre>{@code
 * try (Client client = Client.connect(); Lease lease = client.acquire("dock-9")) {
 *   long seq = lease.append(Message.of("loaded"));
 * }
 * }</pre>
 *
 * <p>Its threads do not keep the JVM alive. Close it before the program ends, also from a shutdown
 * hook.
 */
public final class Client implements AutoCloseable {
  /** Before this version of the cluster, a door may confirm repeats that it has not compared. */
  private static final int COMPARES_SINCE = 7;

  private final Setup setup;
  private final Doors doors;
  private final Loop loop;
  private final Parts parts;
  private final ThreadFactory handlerThreads;
  private CompletableFuture<Void> closing;

  /** A close has returned or thrown. Each one that began before that gets the same outcome. */
  private volatile boolean outcomeTold;

  Client(Setup setup, ThreadFactory handlerThreads) {
    this.setup = setup;
    this.handlerThreads = handlerThreads;
    doors = setup.doors();
    loop = setup.loop();
    parts = new Parts(setup);
  }

  /** Connects with the settings of the environment, and with none to {@code driftproof dev}. */
  public static Client connect() throws InterruptedException {
    return builder().connect();
  }

  /** Begins to set up a client. */
  public static ClientBuilder builder() {
    return new ClientBuilder();
  }

  /** Returns the id of the cluster. The client never talks to another. */
  public String cluster() {
    return doors.cluster();
  }

  /**
   * Joins a pool, and runs the handler for each shard that it grants. If the session ends, another
   * is opened. This returns at once.
   */
  public Worker work(String pool, Handler<Lease> handler) {
    return join(pool, JoinPoolRequest.newBuilder(), Lease::new, handler);
  }

  /**
   * Is like {@link #work}, for a pool with partitions. The handler reads the partition with the
   * block's index, from its cursor on.
   */
  public Worker workBlocks(String pool, Handler<Block> handler) {
    var request = JoinPoolRequest.newBuilder().setBlocks(true);
    return join(pool, request, grant -> new Block(this, grant), handler);
  }

  /** Is like {@link #work}, for the shares of a consumer group. */
  public Worker consume(String group, Handler<Share> handler) {
    return join(group, JoinPoolRequest.newBuilder().setConsumer(true), Share.ofConsumer(), handler);
  }

  private <T> Worker join(
      String pool, JoinPoolRequest.Builder request, Function<Grant, T> wrap, Handler<T> handler) {
    Checks.name(pool, "name of the pool or group");
    Objects.requireNonNull(handler, "handler");
    var handlers = new Handlers(loop, handlerThreads, grant -> handler.handle(wrap.apply(grant)));
    return new Worker(loop, loop.get(() -> parts.work(request.setPool(pool).build(), handlers)));
  }

  /**
   * Takes a lease on a named shard, and queues while another holds it. An interrupt leaves the
   * queue.
   */
  public Lease acquire(String shard) throws InterruptedException {
    return Waits.resultOrCancel(claim(shard, true, Loop.DIRECT));
  }

  /**
   * Is like {@link #acquire}, but does not wait. Cancelling the future, or a timeout that you set
   * on it, leaves the queue.
   */
  public CompletableFuture<Lease> acquireAsync(String shard) {
    return claim(shard, true, loop.callbacks());
  }

  /**
   * Takes a lease on a named shard, or returns nothing if it is held. It still waits out an outage.
   */
  public Optional<Lease> tryAcquire(String shard) throws InterruptedException {
    try {
      return Optional.of(Waits.resultOrCancel(claim(shard, false, Loop.DIRECT)));
    } catch (DriftproofException refusal) {
      if (refusal.code() != ErrorCode.BUSY) {
        throw refusal;
      }
      return Optional.empty();
    }
  }

  /**
   * Queues for a named shard for a limited time, and returns nothing after that. With no time at
   * all, it is {@link #tryAcquire(String)}.
   */
  public Optional<Lease> tryAcquire(String shard, Duration timeout) throws InterruptedException {
    long nanos = TimeUnit.NANOSECONDS.convert(timeout);
    if (nanos <= 0) {
      return tryAcquire(shard);
    }
    return Optional.ofNullable(
        Waits.resultOrCancel(
            claim(shard, true, Loop.DIRECT).completeOnTimeout(null, nanos, TimeUnit.NANOSECONDS)));
  }

  private CompletableFuture<Lease> claim(String shard, boolean wait, Executor via) {
    Checks.name(shard, "shard's name");
    return loop.submit(
        via,
        (scope, done) ->
            parts.named().acquire(scope, shard, wait, grant -> done.accept(new Lease(grant))),
        unwanted -> unwanted.grant.startRelease());
  }

  /** Returns a new producer for an inbox, which issues its id. */
  public Producer producer(String inbox) throws InterruptedException {
    return openProducer(inbox, "", 1);
  }

  /**
   * Returns a producer with an earlier one's id or a name of your own, whose next event gets the
   * number {@code first}. Under one id, a number must stand for the same event in every process.
   * Those that the inbox has are compared, and not stored again.
   */
  public Producer producer(String inbox, String id, long first) throws InterruptedException {
    Checks.name(id, "producer's id");
    return openProducer(inbox, id, Checks.atLeast(1, first, "a producer's first number"));
  }

  /**
   * Returns such a producer that begins at the first number that the inbox lacks. Go on from {@link
   * Producer#next} in your source.
   */
  public Producer resumeProducer(String inbox, String id) throws InterruptedException {
    Checks.name(id, "producer's id");
    return openProducer(inbox, id, 0);
  }

  private Producer openProducer(String inbox, String id, long firstOrZero)
      throws InterruptedException {
    Checks.name(inbox, "inbox's name");
    if (!id.isEmpty() && doors.version() < COMPARES_SINCE) {
      throw Errors.invalid(
          "a producer's id needs version 7 of the cluster: finish its upgrade, and connect again");
    }
    var request = PublishRequest.newBuilder().setInbox(inbox).setProducer(id);
    PublishResponse found = doors.await(Rpc.PUBLISH, request.build());
    if (firstOrZero > found.getNext()) {
      throw Errors.of(
          ErrorCode.CONFLICT,
          "the inbox expects this producer's number %d, and not %d",
          found.getNext(),
          firstOrZero);
    }
    request
        .setProducer(found.getProducer())
        .setMark(found.getMark())
        .setNumber(firstOrZero == 0 ? found.getNext() : firstOrZero);
    return new Producer(loop, found.getProducer(), parts.publisher(request.build()));
  }

  /** Reads all the events that a stream has kept. */
  public Results<Event> read(String shard) {
    return read(shard, ReadOptions.fromStart());
  }

  /**
   * Yields a stream's events in order, including every append that was confirmed before the first
   * is asked for.
   */
  public Results<Event> read(String shard, ReadOptions options) {
    Checks.name(shard, "shard's name");
    Checks.subject(options.request.getSubject(), doors.version());
    return new Results<>(
        new StreamRead(doors, options.request.toBuilder().setShard(shard).build(), options.follow));
  }

  /** Yields the events of many streams, page by page. */
  public Results<FeedPage> feed(FeedOptions options) {
    Checks.subject(options.request.getSubject(), doors.version());
    return new Results<>(new FeedRead(doors, options.request, options.follow));
  }

  /** Says who holds a shard, and where its stream stands. */
  public ShardInfo describe(String shard) throws InterruptedException {
    return Waits.resultOrCancel(lookUp(shard, Loop.DIRECT));
  }

  /** Is like {@link #describe}, but does not wait. */
  public CompletableFuture<ShardInfo> describeAsync(String shard) {
    return lookUp(shard, loop.callbacks());
  }

  private CompletableFuture<ShardInfo> lookUp(String shard, Executor via) {
    var request =
        DescribeRequest.newBuilder().setShardBytes(Checks.name(shard, "shard's name")).build();
    return loop.submit(
        via,
        (scope, done) ->
            doors.call(scope, Rpc.DESCRIBE, request, info -> done.accept(toInfo(shard, info))));
  }

  private static ShardInfo toInfo(String shard, io.github.driftproof.v1.ShardInfo info) {
    return new ShardInfo(
        shard,
        info.getHeld(),
        info.getWorker(),
        info.getToken(),
        info.getFirst(),
        info.getNext(),
        Cursor.of(info.getCursor().toByteArray()),
        info.getWaiters());
  }

  /**
   * Stops all work, flushes and releases every lease, flushes every producer, and disconnects. Any
   * number of threads may call it, and each waits for the end, and then up to a lease time for the
   * code that is attached to futures.
   *
   * <p>It throws unless every event that was still on its way is stored. It also throws any earlier
   * failure of a producer, or of appends under a named lease, that no call has reported.
   *
   * <p>It waits for as long as events are being stored, and gives up with {@link
   * ErrorCode#UNAVAILABLE} after a whole lease with no progress. An interrupt from before the call
   * is kept for afterward, and one during it makes it give up at once.
   */
  @Override
  public void close() {
    Draining.sparing(this::closeAndWait);
  }

  private void closeAndWait() {
    try {
      Waits.result(loop.get(this::beginClose));
    } catch (InterruptedException interrupt) {
      throw Waits.interrupted(interrupt);
    } finally {
      loop.locked(() -> parts.abort(Errors.closed()));
      loop.close();
      setup.identity().close();
      loop.callbacks().awaitAll(setup.lease());
      outcomeTold = true;
    }
  }

  private CompletableFuture<Void> beginClose() {
    parts.stopWork();
    if (closing == null) {
      closing =
          loop.submit(Loop.DIRECT, (scope, done) -> parts.close(scope, () -> done.accept(null)));
    }
    return outcomeTold ? closing.exceptionally(failure -> null) : closing;
  }
}
