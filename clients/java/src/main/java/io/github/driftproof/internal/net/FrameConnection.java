package io.github.driftproof.internal.net;

import io.github.driftproof.internal.core.Directory;
import io.github.driftproof.internal.frames.Credit;
import io.github.driftproof.internal.frames.FrameReader;
import io.github.driftproof.internal.frames.FrameWriter;
import io.github.driftproof.internal.frames.Pass;
import io.github.driftproof.internal.frames.Unanswered;
import io.github.driftproof.internal.frames.Welcome;
import io.github.driftproof.internal.loop.Loop;
import io.github.driftproof.v1.RenewRequest;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;

/**
 * A connection that carries appends and renewals, in the door's own frames. Small appends take a
 * path beside it if they can. Only the loop's thread uses it, and without the lock.
 */
final class FrameConnection extends Connection implements FrameReader.Listener {
  /** How a connection has ended. */
  enum Ending {
    /** The door has answered on it, or had nothing to answer. */
    SERVED,
    FAILED,
    /** The other end has said that it speaks only HTTP. */
    ONLY_HTTP
  }

  /** Hears from the connection, under the lock. */
  interface Owner {
    void welcomed(Welcome welcome);

    void answered();

    void held();

    void replied(long id, byte[] update, io.github.driftproof.v1.Error error);

    void noticed(long secret, long version);

    void ended(Ending ending, String why);
  }

  /** By this name TLS finds out whether the other end takes frames, before any key is sent. */
  private static final String PROTOCOL = "driftproof/1";

  private static final double IDLE_SECONDS = 60;

  /** One such answer may have overtaken the acks. */
  private static final int EMPTY_ANSWERS = 2;

  private final Owner owner;
  private final String cluster;
  private final String key;
  private final long founding;
  private final FrameReader reader = new FrameReader(this);
  private final Unanswered unanswered = new Unanswered();
  private final Deque<Consumer<Door.Health>> probes = new ArrayDeque<>(2);
  private final boolean usesDatagrams;

  /** This is null until the door has given a pass. */
  private PathSocket path;

  private Ending ending = Ending.FAILED;
  private double usedAt = Loop.now();
  private boolean anyAnswered;
  private boolean flushing;
  private boolean receiving;
  private int emptyAnswers;
  private volatile boolean silentSinceRenewal;

  /** This needs the lock. */
  FrameConnection(Network network, String addr, Owner owner) {
    super(network, addr, PROTOCOL, GrpcConnection.PROTOCOL);
    this.owner = owner;
    usesDatagrams = network.datagrams();
    Directory directory = network.directory();
    cluster = directory.cluster();
    key = network.access().key();
    founding =
        directory.founding().matches("\\p{XDigit}{1,16}")
            ? Long.parseUnsignedLong(directory.founding(), 16)
            : 0;
  }

  @Override
  void speak(String protocol) {
    if (protocol == null || protocol.equals(PROTOCOL)) {
      write(writer(0).hello(cluster, key, founding));
    } else {
      ending = Ending.ONLY_HTTP;
      close("the other end takes no frames");
    }
  }

  /** Sends a request. The owner may look at it, on the loop, whenever it hears of an answer. */
  void send(Unanswered.Request request) {
    usedAt = Loop.now();
    if (isUsable() && path != null) {
      path.send(request, unanswered.isEmpty());
    } else {
      sendFrames(request);
    }
  }

  private void sendFrames(Unanswered.Request request) {
    if (failure() == null) {
      FrameWriter out = writer(request.cost());
      try {
        unanswered.send(request, out);
        write(out);
      } catch (IOException full) {
        out.finish().release();
        close(full.getMessage());
      }
    }
  }

  void renew(long id, RenewRequest request) {
    if (isUsable()) {
      usedAt = Loop.now();
      silentSinceRenewal = true;
      write(writer(0).renew(id, request));
    }
  }

  /** Says whether it has brought no byte since its latest renewal. Any thread may call this. */
  boolean isSilentSinceRenewal() {
    return silentSinceRenewal;
  }

  void probe(Consumer<Door.Health> then) {
    if (isUsable()) {
      probes.add(then);
      write(writer(0).probe());
    } else {
      then.accept(Door.Health.DEAD);
    }
  }

  private FrameWriter writer(int size) {
    final int headers = 64;
    return new FrameWriter(channel().alloc().heapBuffer(size + headers));
  }

  /** What one turn of the loop sends shares a write. */
  private void write(FrameWriter frames) {
    channel().write(frames.finish(), channel().voidPromise());
    if (!flushing) {
      flushing = true;
      loop.io(
          () -> {
            flushing = false;
            channel().flush();
          });
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object bytes) throws IOException {
    try {
      silentSinceRenewal = false;
      if (failure() == null) {
        reader.read((ByteBuf) bytes);
      }
    } finally {
      ((ByteBuf) bytes).release();
      if (anyAnswered) {
        anyAnswered = false;
        loop.post(owner::answered);
      }
    }
  }

  @Override
  public void welcomed(Welcome welcome) {
    if (failure() == null) {
      greeted();
      loop.post(() -> owner.welcomed(welcome));
    }
  }

  /** The same append is then sent over gRPC, which gives the verdict. */
  @Override
  public void refused(io.github.driftproof.v1.Error error) {
    ending = Ending.FAILED;
    close(error.getMessage());
  }

  @Override
  public void credited(Credit credit) {
    unanswered.credited(credit);
  }

  @Override
  public void held(double seconds) {
    unanswered.held(seconds);
  }

  @Override
  public void acked(FrameReader.Ack ack) {
    anyAnswered |= unanswered.acked(ack, Loop.now());
    ending = Ending.SERVED;
    emptyAnswers = 0;
  }

  @Override
  public void probed(FrameReader.Probed answer) {
    if (!answer.receiving() && !probes.isEmpty()) {
      probes
          .remove()
          .accept(
              answer.hasLeader() && !answer.leaderIsLate()
                  ? Door.Health.WELL
                  : Door.Health.LEADERLESS);
      if (answer.holdsAppends() && !receiving) {
        loop.post(owner::held);
      }
    }
    receiving = answer.receiving();
    emptyAnswers = receiving || answer.holdsAppends() ? 0 : emptyAnswers;
  }

  @Override
  public void replied(long id, byte[] update, io.github.driftproof.v1.Error error) {
    loop.post(() -> owner.replied(id, update, error));
  }

  @Override
  public void passed(Pass pass) {
    if (usesDatagrams && failure() == null) {
      if (path == null) {
        path =
            new PathSocket(loop, channel().remoteAddress(), this::sendFrames, this::pathAnswered);
      }
      path.take(pass);
    }
  }

  private void pathAnswered() {
    ending = Ending.SERVED;
    loop.post(owner::answered);
  }

  @Override
  public void noticed(long secret, long version) {
    loop.post(() -> owner.noticed(secret, version));
  }

  @Override
  boolean ping() {
    if (!unanswered.isEmpty() && emptyAnswers >= EMPTY_ANSWERS) {
      close("the door no longer has the appends");
    } else if (!unanswered.isEmpty() || !probes.isEmpty() || silentSinceRenewal) {
      emptyAnswers += unanswered.isEmpty() ? 0 : 1;
      probe(health -> {});
      return true;
    } else if (Loop.now() - usedAt > IDLE_SECONDS) {
      ending = Ending.SERVED;
      close("the connection was idle");
    }
    return false;
  }

  @Override
  void closed(String why) {
    if (path != null) {
      path.end();
    }
    Ending how = ending;
    loop.post(() -> owner.ended(how, why));
    probes.forEach(then -> then.accept(Door.Health.DEAD));
    probes.clear();
  }
}
