package io.github.driftproof.internal.session;

import com.google.protobuf.ByteString;
import io.github.driftproof.ErrorCode;
import io.github.driftproof.internal.core.Entry;
import io.github.driftproof.internal.core.Errors;
import io.github.driftproof.internal.core.Joined;
import io.github.driftproof.internal.core.Outbox;
import io.github.driftproof.internal.core.Window;
import io.github.driftproof.internal.loop.ClientLock.Wakeup;
import io.github.driftproof.v1.AppendManyResponse;
import io.github.driftproof.v1.BatchFailure;
import io.github.driftproof.v1.Code;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * A session's appends to one storage set: which to send next, what each answer means, and who may
 * add more.
 */
final class Pipeline {
  /**
   * One copy of a batch, and whether all earlier ones of its lease were confirmed when it was sent.
   */
  record Copy(Joined batch, boolean oldest) {}

  /**
   * A request takes batches until it has this much. One more of the largest size keeps it within
   * the door's 7 MiB.
   */
  private static final int REQUEST_BYTES = 512 << 10;

  private static final int REQUEST_BATCHES = 2048;
  private static final double STOPPED_SET_PAUSE = 0.5;

  /**
   * Each of these wakes another if it leaves room. To wake all would cost more than their appends.
   */
  private static final int WOKEN_AT_ONCE = 16;

  private final Session session;
  private final int set;
  private final Sender sender;
  private final Window window = new Window();
  private final Set<Outbox> pending = new HashSet<>();

  /** Those with batches to send, in turn. */
  private final Set<Outbox> ready = new LinkedHashSet<>();

  /** Those that a stopped set has refused, until their pause ends. */
  private final Set<Outbox> resting = new HashSet<>();

  private final Set<Wakeup> waitingForRoom = new LinkedHashSet<>();

  private boolean storedSinceLook;

  /** The latest batch that was answered must be sent again, or the door sits on the next. */
  private boolean refused;

  Pipeline(Session session, int set) {
    this.session = session;
    this.set = set;
    sender = new Sender(session, this, "appends to set " + set);
  }

  /** Says whether it has stored a batch since the last call, or one may be crossing a slow link. */
  boolean hasProgressed() {
    boolean stored = storedSinceLook;
    storedSinceLook = false;
    return stored || (!pending.isEmpty() && !refused);
  }

  boolean hasRoom(Outbox outbox) {
    return !window.isFull() && !window.holdsBack(outbox) && session.term.isHeld();
  }

  /**
   * Signals the condition once there is room, unless the lease must wait for an answer of its own.
   */
  void signalWhenRoom(Outbox outbox, Wakeup room) {
    if (!window.holdsBack(outbox)) {
      waitingForRoom.add(room);
    }
  }

  /** Wakes the senders of so many leases, if there is room. */
  void admit(int leases) {
    if (waitingForRoom.isEmpty() || window.isFull() || !session.term.isHeld()) {
      return;
    }
    Iterator<Wakeup> line = waitingForRoom.iterator();
    int woken = 0;
    while (woken < leases && line.hasNext()) {
      Wakeup room = line.next();
      line.remove();
      woken += room.hasWaiters() ? 1 : 0;
      room.signalAll();
    }
  }

  void add(Outbox outbox, List<Entry> entries, ByteString cursor, int size) {
    boolean known = outbox.isSendable() || outbox.isParked();
    outbox.add(entries, cursor, size);
    window.count(outbox, size);
    if (!known) {
      activate(outbox);
    }
  }

  /** Takes over what another pipeline has removed. */
  void adopt(Outbox outbox) {
    if (outbox.isPending()) {
      window.count(outbox, outbox.size());
      activate(outbox);
    }
  }

  private void activate(Outbox outbox) {
    pending.add(outbox);
    ready.add(outbox);
    sender.wake();
  }

  /**
   * Sends no more for a lease that has moved or is lost. Settling decides what a lost one has
   * pending.
   */
  void remove(Outbox outbox) {
    if (pending.remove(outbox)) {
      ready.remove(outbox);
      resting.remove(outbox);
      outbox.rewind();
      window.count(outbox, -outbox.size());
      admit(1);
    }
  }

  void renewed() {
    resume();
    sender.judgePath();
  }

  void resume() {
    sender.wake();
    admit(WOKEN_AT_ONCE);
  }

  boolean hasReady() {
    return !ready.isEmpty();
  }

  /** Notes that the door has its appends, so that their wait is not for a slow link. */
  void held() {
    refused = true;
  }

  /** Gives up the answers that it waits for, if any is for this lease. */
  void abandon(Outbox outbox) {
    if (outbox.isFlying()) {
      sender.abandon();
    }
  }

  /** Takes the batches of the next request, until they have that cost. */
  List<Copy> take(long room, long mark) {
    List<Copy> copies = new ArrayList<>();
    int size = 0;
    while (hasReady() && size < Math.min(room, REQUEST_BYTES) && copies.size() < REQUEST_BATCHES) {
      Outbox outbox = ready.iterator().next();
      ready.remove(outbox);
      if (outbox.isSendable()) {
        boolean oldest = !outbox.isFlying();
        Joined batch = outbox.take(mark, room);
        copies.add(new Copy(batch, oldest));
        size += batch.cost();
      }
      if (outbox.isSendable()) {
        ready.add(outbox);
      }
    }
    return copies;
  }

  /** Has every unanswered batch be sent again. */
  void rewind() {
    for (Outbox outbox : pending) {
      outbox.rewind();
      if (!resting.contains(outbox)) {
        ready.add(outbox);
      }
    }
  }

  /**
   * Takes a reply, and says whether it has pushed a batch back. What follows such a batch would be
   * out of order.
   */
  boolean answer(List<Copy> copies, AppendManyResponse reply) {
    Map<Integer, BatchFailure> failures = new HashMap<>();
    reply.getFailuresList().forEach(failure -> failures.put(failure.getIndex(), failure));
    boolean pushedBack = false;
    for (int i = 0; i < copies.size(); i++) {
      Copy copy = copies.get(i);
      if (!pending.contains(copy.batch.outbox())) {
        continue;
      }
      BatchFailure failure = failures.isEmpty() ? null : failures.get(i);
      // TRIMMED says that this token has stored the numbers, and the client gave them to this batch
      // alone.
      if (failure == null || failure.getError().getCode() == Code.CODE_TRIMMED) {
        stored(copy.batch, i < reply.getSetsCount() ? reply.getSets(i) : 0);
      } else {
        pushedBack |= failed(copy, failure);
      }
    }
    return pushedBack;
  }

  private void stored(Joined batch, int inSet) {
    Outbox outbox = batch.outbox();
    window.confirm(batch);
    storedSinceLook = true;
    refused = false;
    resting.remove(outbox);
    if (!outbox.isPending()) {
      pending.remove(outbox);
      ready.remove(outbox);
    } else if (outbox.isSendable()) {
      ready.add(outbox);
    }
    if (inSet != set) {
      session.holdings.of(outbox).move(session.pipelineFor(inSet));
    }
  }

  private boolean failed(Copy copy, BatchFailure failure) {
    Outbox outbox = copy.batch.outbox();
    Code code = failure.getError().getCode();
    if (code == Code.CODE_OUT_OF_ORDER && copy.oldest) {
      session.holdings.giveUp(
          outbox,
          Errors.of(
              ErrorCode.LOST,
              "the service no longer has appends that it confirmed, so its disks have gone back"));
    } else if (code != Code.CODE_UNAVAILABLE
        && code != Code.CODE_OUT_OF_ORDER
        && code != Code.CODE_INTERNAL) {
      session.holdings.giveUp(
          outbox, code == Code.CODE_FENCED ? Errors.revoked() : Errors.from(failure.getError()));
    } else if (failure.getSetStopped()) {
      refused = true;
      park(outbox);
    } else {
      refused = true;
      return !resting.contains(outbox);
    }
    return false;
  }

  private void park(Outbox outbox) {
    window.park(outbox);
    outbox.rewind();
    ready.remove(outbox);
    if (resting.isEmpty()) {
      session.scope.after(STOPPED_SET_PAUSE, this::tryParked);
    }
    resting.add(outbox);
  }

  private void tryParked() {
    ready.addAll(resting);
    resting.clear();
    sender.wake();
  }
}
