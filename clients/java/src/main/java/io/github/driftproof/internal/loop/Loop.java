package io.github.driftproof.internal.loop;

import io.github.driftproof.DriftproofException;
import io.github.driftproof.internal.core.Errors;
import io.netty.channel.Channel;
import io.netty.channel.nio.NioEventLoop;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.lang.System.Logger.Level;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * The thread that runs one client's connections and timers, and the lock that guards the client's
 * state.
 *
 * <p>The program's threads take the same lock. Coding and encryption happen outside it. The
 * program's own code never runs on the loop, so it cannot hold up a renewal.
 */
public final class Loop {
  public static final System.Logger LOG =
      new QueuedLogger(System.getLogger("io.github.driftproof"));

  /** Completes a future at once. It is only for those that the program cannot attach code to. */
  public static final Executor DIRECT = Runnable::run;

  private static final long ORIGIN = System.nanoTime();

  private final Breaker breaker = new Breaker();
  private final ClientLock lock = new ClientLock(breaker);
  private final Callbacks callbacks = new Callbacks(breaker);
  private final Scope root = new Scope(this, breaker::trip);
  private volatile Consumer<DriftproofException> onBreak = failure -> {};
  private final Runnable check = this::checkThreads;
  private final Runnable[] windingDown = {
    () -> LOG.log(Level.ERROR, "the client has failed", breaker.failure()),
    () -> locked(() -> onBreak.accept(breaker.failure())),
    this::close,
    () -> callbacks.awaitAll(1)
  };

  // Only the loop's thread uses these two.
  private final Set<Channel> channels = new HashSet<>();
  private boolean stopped;

  private volatile boolean closed;
  private volatile ThreadPoolExecutor ownStarter;

  /** The watchdog may see the loop before this is set. */
  private volatile Crew crew;

  public Loop() {
    Crew joined = Crew.join(this);
    breaker.watchedBy(joined.watchdog);
    crew = joined;
  }

  /** The watchdog runs this each second, and after a trip. */
  void watch() {
    if (crew != null && !closed) {
      breaker.run(check);
    }
    if (breaker.isTripped()) {
      breaker.windDown(windingDown);
    }
  }

  boolean isOver() {
    return breaker.isTripped() ? breaker.isWoundDown() : closed;
  }

  /** A thread that runs out of memory between two tasks ends, and tells nobody. */
  private void checkThreads() {
    if (thread().isShuttingDown()) {
      throw new IllegalStateException("the thread of its loop has ended");
    }
    crew.waker.prestartCoreThread();
    crew.starter.prestartCoreThread();
    if (ownStarter != null) {
      ownStarter.prestartCoreThread();
    }
  }

  public Breaker breaker() {
    return breaker;
  }

  /** Sets what ends the leases and their appends, under the lock, if the breaker trips. */
  public void onBreak(Consumer<DriftproofException> abort) {
    onBreak = abort;
  }

  /** Returns monotonic seconds. Leases are timed by another clock. */
  public static double now() {
    return (System.nanoTime() - ORIGIN) / 1e9;
  }

  public static ThreadFactory daemons(String name) {
    return new DefaultThreadFactory(name, true);
  }

  /**
   * Returns an executor that starts its thread now and keeps it, since the JVM may later be unable
   * to start one. Once it is shut down, its callers do the work.
   */
  static ThreadPoolExecutor oneAtATime(ThreadFactory threads) {
    var executor =
        new ThreadPoolExecutor(
            1,
            1,
            0,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            threads,
            (action, closed) -> action.run());
    executor.prestartCoreThread();
    return executor;
  }

  public Scope root() {
    return root;
  }

  public ClientLock lock() {
    return lock;
  }

  public NioEventLoop thread() {
    return crew.thread;
  }

  /** Runs an action on the calling thread, under the lock. */
  public void locked(Runnable action) {
    lock.lock();
    try {
      action.run();
    } catch (Error failure) {
      breaker.trip(failure);
      throw failure;
    } finally {
      lock.unlock();
    }
  }

  /** Computes a value on the calling thread, under the lock. */
  public <T> T get(Supplier<T> value) {
    lock.lock();
    try {
      return value.get();
    } catch (Error failure) {
      breaker.trip(failure);
      throw failure;
    } finally {
      lock.unlock();
    }
  }

  /** Runs an action on the loop, under the lock, after those that were posted before. */
  public void post(Runnable action) {
    try {
      io(() -> locked(action));
    } catch (Error failure) {
      breaker.trip(failure);
    }
  }

  /** Is like {@link #post}, but without the lock. */
  public void io(Runnable action) {
    try {
      thread().execute(() -> step(action));
    } catch (RejectedExecutionException expected) {
      // The client is closed, and so are its connections.
    } catch (Error failure) {
      breaker.trip(failure);
    }
  }

  /** Runs an action on the loop after so many seconds, without the lock. */
  public Future<?> schedule(double seconds, Runnable action) {
    return thread().schedule(() -> step(action), (long) (seconds * 1e9), TimeUnit.NANOSECONDS);
  }

  /** Runs an action on the loop once a future of Netty's is done, without the lock. */
  public void when(io.netty.util.concurrent.Future<?> future, Runnable action) {
    future.addListener(done -> step(action));
  }

  /** Is like {@code whenComplete}, which would drop what the action throws. */
  public <T> void when(CompletableFuture<T> future, BiConsumer<T, Throwable> action) {
    future.whenComplete(
        (result, failure) -> {
          try {
            action.accept(result, failure);
          } catch (RuntimeException | Error lost) {
            breaker.trip(lost);
          }
        });
  }

  /**
   * Runs an action now, on the loop. Netty would log a task's failure and go on, but a client that
   * has failed sends nothing more.
   */
  public void step(Runnable action) {
    if (!stopped && !breaker.isTripped()) {
      breaker.run(action);
    }
  }

  /** Runs something that may block, such as a lookup or a write to a file. */
  public void help(Runnable action) {
    try {
      (closed ? DIRECT : crew.helpers).execute(action);
    } catch (RejectedExecutionException retired) {
      action.run();
    } catch (OutOfMemoryError noThread) {
      crew.starter.execute(action);
    }
  }

  /**
   * Wakes a handler. To wake thousands takes a busy machine seconds, for which no renewal must
   * wait.
   */
  public void wake(Runnable action) {
    crew.waker.execute(() -> breaker.run(action));
  }

  /** Starts a handler. To start thousands of threads takes long too. */
  public void start(Runnable action) {
    (ownStarter == null ? crew.starter : ownStarter).execute(() -> breaker.run(action));
  }

  /** Starts its handlers apart from other clients', since the program's factory may block. */
  public void startApart() {
    ownStarter = oneAtATime(daemons("driftproof-starter"));
  }

  public Callbacks callbacks() {
    return callbacks;
  }

  /** Returns a copy of a future, to which the program may attach code. */
  public <T> CompletableFuture<T> forProgram(CompletableFuture<T> future) {
    return relay(future, callbacks, unwanted -> {});
  }

  private <T> CompletableFuture<T> relay(
      CompletableFuture<T> outcome, Executor via, Consumer<T> undo) {
    CompletableFuture<T> told = Callbacks.futureFor(via);
    when(
        outcome,
        (result, failure) ->
            via.execute(
                () -> {
                  if (failure != null) {
                    told.completeExceptionally(failure);
                  } else if (!told.complete(result)) {
                    locked(() -> undo.accept(result));
                  }
                }));
    return via == DIRECT ? breaker.track(told) : told;
  }

  /** Starts work in a scope of its own, which ends when the future is completed or cancelled. */
  public <T> CompletableFuture<T> submit(Executor via, BiConsumer<Scope, Consumer<T>> work) {
    return submit(via, work, unwanted -> {});
  }

  /** Does the same, and passes a result that comes after a cancellation to {@code undo}. */
  public <T> CompletableFuture<T> submit(
      Executor via, BiConsumer<Scope, Consumer<T>> work, Consumer<T> undo) {
    var outcome = new CompletableFuture<T>();
    CompletableFuture<T> told = relay(outcome, via, undo);
    locked(
        () -> {
          Scope scope = root.child(outcome::completeExceptionally);
          scope.onCancel(
              () -> {
                if (!outcome.isDone()) {
                  outcome.completeExceptionally(
                      breaker.isTripped() ? breaker.failure() : Errors.closed());
                }
              });
          told.whenComplete((result, failure) -> locked(scope::cancel));
          scope.run(() -> work.accept(scope, outcome::complete));
        });
    return told;
  }

  /** Has a channel closed with the client at the latest. Only the loop's thread may call this. */
  public void own(Channel channel) {
    channels.add(channel);
    channel.closeFuture().addListener(done -> channels.remove(channel));
  }

  /** Cancels all work, closes all connections and lets the threads go. */
  public void close() {
    breaker.run(() -> locked(root::cancel));
    try {
      thread().execute(this::stop);
    } catch (RejectedExecutionException expected) {
      // Its thread has ended.
    }
    if (ownStarter != null) {
      ownStarter.shutdown();
    }
    closed = true;
    LockSupport.unpark(crew.watchdog);
  }

  /** This passes by the channels' handlers, whose goodbyes a dead door would hold up. */
  private void stop() {
    stopped = true;
    List.copyOf(channels).forEach(channel -> channel.unsafe().close(channel.voidPromise()));
  }
}
