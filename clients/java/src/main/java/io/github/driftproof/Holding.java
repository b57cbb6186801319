package io.github.driftproof;

import io.github.driftproof.internal.loop.Loop;
import io.github.driftproof.internal.session.Grant;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** One grant of a shard, a block or a share. */
public abstract sealed class Holding permits Lease, Block, Share {
  /**
   * Work that an interrupt ends.
   *
   * @param <E> what else it may throw
   */
  @FunctionalInterface
  public interface Task<E extends Exception> {
    /** Does the work. */
    void run() throws E, InterruptedException;
  }

  final Grant grant;
  final Loop loop;

  Holding(Grant grant) {
    this.grant = grant;
    loop = grant.loop();
  }

  /**
   * Returns the name under which {@link Client#describe} shows it. A pool's shards are named {@code
   * POOL/INDEX}.
   */
  public String name() {
    return grant.shard();
  }

  /**
   * Returns its number in its pool or group, from 0, or -1 if it was acquired by name. A block's is
   * that of its partition.
   */
  public int index() {
    return grant.change().getPool().isEmpty() ? -1 : grant.change().getPoolIndex();
  }

  /** Returns the fencing token. Give it to any other store that must refuse a stale holder. */
  public long token() {
    return grant.change().getToken();
  }

  /** Returns the last cursor that was stored before this grant. It is empty if there was none. */
  public Cursor cursor() {
    return Cursor.of(grant.change().getCursor().toByteArray());
  }

  /** Returns the cursor of the latest append that it has taken, or else that of the grant. */
  Cursor latestCursor() {
    var sent = loop.get(grant.outbox()::cursor);
    return sent.isEmpty() ? cursor() : Cursor.of(sent.toByteArray());
  }

  /**
   * Says whether it is held at this instant. The process may pause right after, so only the token
   * is safe.
   */
  public boolean isHeld() {
    return !remaining().isZero();
  }

  /**
   * Returns the time for which it is held without another renewal, which is zero if it is not held.
   */
  public Duration remaining() {
    return Duration.ofNanos(loop.get(grant::remainingNanos));
  }

  /** Says whether it is time to take no new work: after a recall, a stop, a release or a loss. */
  public boolean isDraining() {
    return grant.draining().hasBegun();
  }

  /** Waits until it is draining. */
  public void awaitDraining() throws InterruptedException {
    grant.draining().await();
  }

  /** Waits until it is draining, but no longer than this, and says whether it is. */
  public boolean awaitDraining(Duration timeout) throws InterruptedException {
    return grant.draining().await(timeout);
  }

  /**
   * Returns a future that completes once it is draining. Use it to wake a source that must not be
   * interrupted.
   */
  public CompletableFuture<Void> whenDraining() {
    return grant.draining().future();
  }

  /**
   * Runs a task on this thread, and interrupts it once this is draining. The exception that the
   * interrupt causes is dropped, and the thread's flag is cleared. If this is draining already, the
   * task is not run.
   */
  public <E extends Exception> void untilDraining(Task<E> task) throws E, InterruptedException {
    grant.draining().interrupting(task);
  }

  @Override
  public String toString() {
    return getClass().getSimpleName() + "[" + name() + ", token " + token() + "]";
  }
}
