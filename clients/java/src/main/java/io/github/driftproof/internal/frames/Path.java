package io.github.driftproof.internal.frames;

import io.github.driftproof.internal.core.Joined;
import io.github.driftproof.internal.core.Pauses;
import io.github.driftproof.internal.frames.Unanswered.Request;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.DoubleSupplier;

/**
 * Sends small appends as datagrams, beside a connection to the same address. No datagram is sent
 * twice. Whatever goes wrong, the unanswered appends take the connection, in their order, and the
 * path is closed for a while. Times are seconds. See journal/java-datagrams.md.
 */
public final class Path {
  /** Does what the path has decided. No method may call the path before it returns. */
  public interface Host {
    /** Opens a socket, and then passes an {@link Opening} to {@link #ask}. */
    void open(Pass pass, int number);

    /** Sends a datagram, or loses it. */
    void write(byte[] packet);

    /** Closes the socket, or takes back the call for one. */
    void close();

    /** Sends those of the request's batches that are unanswered. */
    void sendOnConnection(Request request);
  }

  /** It bounds the cost that is unanswered, and is less than TCP sends before its first answer. */
  private static final int WINDOW = 8 << 10;

  /** Each unanswered append has a slot, from 1 on, which stands in its tag. */
  private static final int SLOTS = 31;

  private static final int SLOT_SHIFT = 26;

  /** A coded batch is longer than its cost by less than this. */
  private static final int MOST_OVER_COST = 48;

  /** A client that has outgrown the path stays on the connection for so long. */
  private static final double BUSY_FOR = 1;

  /** A late answer brings a probe after this long, and each further one after twice as long. */
  private static final double FIRST_PROBE_AFTER = 0.04;

  /** So many probes in a row may go unanswered. */
  private static final int MOST_UNHEARD = 2;

  /** A balancer may have led the path to a door that answers probes, and stores nothing. */
  private static final int MOST_PROBES = 4;

  /** The answer to an append that the door no longer holds may only have been overtaken. */
  private static final double OVERTAKEN_FOR = 0.015;

  private static final double LONGEST_PAUSE = 120;
  private static final double MOST_DELAY = 1;
  private static final double DELAY_KEPT = 0.9;

  /** After so many answers, an earlier failure no longer lengthens the pause. */
  private static final int PROVEN_AFTER = 32;

  /** A door forgets a path after an unused minute, and one key must not seal too many packets. */
  private static final double MOST_IDLE = 50;

  private static final int MOST_PACKETS = 1 << 24;

  private static final class Copy {
    final Request request;
    final int index;
    final int slot;
    final int packet;
    double lostAt = Double.POSITIVE_INFINITY;

    Copy(Request request, int index, int slot, int packet) {
      this.request = request;
      this.index = index;
      this.slot = slot;
      this.packet = packet;
    }
  }

  private final Host host;
  private final Unanswered unanswered = new Unanswered();
  private final List<Copy> copies = new ArrayList<>();
  private final Pauses pauses;
  private final ByteBuf filling = Unpooled.buffer();
  private Pass pass;
  private int openings;
  private Opening opening;

  /** This is null unless the path is open. */
  private PathCipher cipher;

  private double openFrom = Double.NEGATIVE_INFINITY;
  private double busyUntil = Double.NEGATIVE_INFINITY;
  private double usedAt;

  /** How long the slowest of the recent answers took. */
  private double delay;

  private long answers;
  private double probeAt;
  private int probes;
  private int unheard;

  /** Takes a source of random numbers between 0 and 1. */
  public Path(Host host, DoubleSupplier chance) {
    this.host = host;
    pauses = new Pauses(1, LONGEST_PAUSE, chance);
  }

  /** Takes a new pass. The last one may have been known to a node that is now revoked. */
  public void take(Pass latest) {
    close();
    pass = latest;
  }

  /**
   * Sends a request one way or the other. It never passes an earlier one, so it may take the path
   * only if nothing is unanswered on the connection.
   */
  public void send(Request request, boolean connectionIsIdle, double now)
      throws GeneralSecurityException {
    if (cipher != null && (now - usedAt > MOST_IDLE || cipher.sent() >= MOST_PACKETS)) {
      close();
    }
    boolean suits = connectionIsIdle && now >= busyUntil && hasRoomFor(request);
    if (suits && cipher != null) {
      transmit(request, now);
      return;
    }
    if (!copies.isEmpty()) {
      busyUntil = now + BUSY_FOR;
      moveToConnection();
    }
    host.sendOnConnection(request);
    if (suits && pass != null && now >= openFrom) {
      close();
      openFrom = now + MOST_DELAY + pauses.next();
      host.open(pass, ++openings);
    }
  }

  private boolean hasRoomFor(Request request) {
    int cost = request.cost();
    for (Copy copy : copies) {
      cost += copy.request.batches().get(copy.index).cost();
    }
    return cost <= WINDOW
        && copies.size() + request.batches().size() <= SLOTS
        && request.batches().stream().allMatch(batch -> hasRoom(0, batch));
  }

  private static boolean hasRoom(int filled, Joined batch) {
    return filled + batch.cost() + MOST_OVER_COST <= PathCipher.MOST_BYTES;
  }

  private void transmit(Request request, double now) throws GeneralSecurityException {
    if (copies.isEmpty()) {
      awaitAnswer(now);
    }
    usedAt = now;
    int taken = 1;
    for (Copy copy : copies) {
      taken |= 1 << copy.slot;
    }
    int slots = 0;
    for (int i = 0; i < request.batches().size(); i++) {
      Joined batch = request.batches().get(i);
      if (!hasRoom(filling.readableBytes(), batch)
          || Integer.bitCount(slots) == PathCipher.MOST_APPENDS) {
        flush(slots);
        slots = 0;
      }
      int slot = Integer.numberOfTrailingZeros(~taken);
      taken |= 1 << slot;
      slots |= 1 << slot;
      copies.add(new Copy(request, i, slot, cipher.sent() + 1));
      int tag = unanswered.enter(request, i) | slot << SLOT_SHIFT;
      FrameWriter.putAppend(filling, tag, request.secret(), batch);
    }
    flush(slots);
  }

  private void flush(int slots) throws GeneralSecurityException {
    host.write(cipher.seal(slots, filling));
    filling.clear();
  }

  private void awaitAnswer(double now) {
    probes = 0;
    unheard = 0;
    probeAt = now + FIRST_PROBE_AFTER + delay;
  }

  /** Asks the door for the path, once the socket is there. */
  public void ask(Opening made, double now) {
    opening = made;
    usedAt = now;
    host.write(made.packet());
  }

  /** Takes any datagram, and says whether it has completed a request. */
  public boolean receive(byte[] packet, int size, double now) throws GeneralSecurityException {
    if (opening != null) {
      cipher = opening.finish(packet, size).orElse(null);
      if (cipher != null) {
        opening = null;
        answers = 0;
        delay = Math.min(now - usedAt, MOST_DELAY);
      }
      return false;
    }
    Optional<PathCipher.Reply> reply =
        cipher == null ? Optional.empty() : cipher.open(packet, size);
    if (reply.isEmpty()) {
      return false;
    }
    unheard = 0;
    boolean completed = read(reply.get().frames(), now);
    copies.removeIf(copy -> settle(copy, reply.get(), now));
    return completed;
  }

  /** What cannot be read is as good as lost. */
  private boolean read(ByteBuffer frames, double now) {
    boolean completed = false;
    try {
      while (frames.hasRemaining()) {
        int type = frames.get();
        int size = Math.min(Short.toUnsignedInt(frames.getShort()), frames.remaining());
        ByteBuffer body = frames.slice(frames.position(), size).order(ByteOrder.LITTLE_ENDIAN);
        frames.position(frames.position() + size);
        if (type == Frame.CREDIT) {
          unanswered.credited(Credit.parse(body));
        } else if (type == Frame.HELD) {
          unanswered.held(FrameReader.heldFor(body));
        }
        while (type == Frame.ACKS && body.hasRemaining()) {
          completed |= unanswered.acked(FrameReader.Ack.parse(body), now);
        }
      }
    } catch (BufferUnderflowException cut) {
      return completed;
    }
    return completed;
  }

  /** Notes what a reply means for an append, and says whether that has been answered. */
  private boolean settle(Copy copy, PathCipher.Reply reply, double now) {
    if (!copy.request.isAnswered(copy.index)) {
      if (copy.packet <= reply.highest() && (reply.held() >>> copy.slot & 1) == 0) {
        copy.lostAt = Math.min(copy.lostAt, now + OVERTAKEN_FOR + delay / 2);
      }
      return false;
    }
    delay = Math.min(Math.max(now - copy.request.sentAt(), DELAY_KEPT * delay), MOST_DELAY);
    if (++answers == PROVEN_AFTER) {
      pauses.reset();
    }
    awaitAnswer(now);
    return true;
  }

  /** Returns when {@link #check} is next due, which is never while nothing is unanswered. */
  public double dueAt() {
    return copies.isEmpty() ? Double.POSITIVE_INFINITY : Math.min(probeAt, lostAt());
  }

  private double lostAt() {
    double first = Double.POSITIVE_INFINITY;
    for (Copy copy : copies) {
      first = Math.min(first, copy.lostAt);
    }
    return first;
  }

  /** It counts probes, and not time, so that a pause of this process is no failure. */
  public void check(double now) throws GeneralSecurityException {
    if (now < dueAt()) {
      return;
    }
    if (now >= lostAt() || unheard == MOST_UNHEARD || probes == MOST_PROBES) {
      fail(now);
      return;
    }
    unheard++;
    probeAt = now + FIRST_PROBE_AFTER * (1 << ++probes) + delay;
    flush(0);
  }

  /** Closes the path for a pause, which grows while paths keep failing. */
  public void fail(double now) {
    close();
    openFrom = now + pauses.next();
  }

  private void close() {
    opening = null;
    cipher = null;
    host.close();
    moveToConnection();
  }

  private void moveToConnection() {
    Request last = null;
    for (Copy copy : copies) {
      if (copy.request != last) {
        last = copy.request;
        host.sendOnConnection(last);
      }
    }
    copies.clear();
    unanswered.clear();
  }
}
