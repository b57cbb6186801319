package io.github.driftproof.internal.net;

import io.github.driftproof.internal.frames.Opening;
import io.github.driftproof.internal.frames.Pass;
import io.github.driftproof.internal.frames.Path;
import io.github.driftproof.internal.frames.Unanswered;
import io.github.driftproof.internal.loop.Loop;
import io.netty.channel.nio.NioTask;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.net.SocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.nio.channels.SelectionKey;
import java.security.GeneralSecurityException;
import java.util.concurrent.Future;
import java.util.function.Consumer;

/** Gives a path its socket and its timer. Only the loop's thread uses it, and without the lock. */
final class PathSocket implements Path.Host, NioTask<DatagramChannel> {
  /** This is more than a door sends, so a longer datagram is cut, and fails its check. */
  private static final int PACKET_BYTES = 1280;

  /** A flood of datagrams must not keep the loop from its other work. */
  private static final int READS_IN_A_TURN = 64;

  private interface Step {
    void run() throws GeneralSecurityException, IOException;
  }

  private final Loop loop;
  private final SocketAddress door;
  private final Consumer<Unanswered.Request> connection;
  private final Runnable answered;
  private final Path path = new Path(this, Math::random);
  private final ByteBuffer received = ByteBuffer.allocate(PACKET_BYTES);

  /** The number of the opening that is wanted, or 0. */
  private int wanted;

  private DatagramChannel socket;
  private IOException refusal;
  private Future<?> timer;
  private double timerAt = Double.POSITIVE_INFINITY;
  private boolean ended;

  PathSocket(
      Loop loop, SocketAddress door, Consumer<Unanswered.Request> connection, Runnable answered) {
    this.loop = loop;
    this.door = door;
    this.connection = connection;
    this.answered = answered;
  }

  void take(Pass pass) {
    run(() -> path.take(pass));
  }

  void send(Unanswered.Request request, boolean connectionIsIdle) {
    run(() -> path.send(request, connectionIsIdle, Loop.now()));
  }

  /** Follows the end of the connection, whose owner sends again what is unanswered. */
  void end() {
    ended = true;
    close();
    setTimer();
  }

  private void run(Step step) {
    if (ended) {
      return;
    }
    try {
      step.run();
      if (refusal != null) {
        throw refusal;
      }
    } catch (GeneralSecurityException | IOException failure) {
      Loop.LOG.log(Level.DEBUG, () -> "datagrams to " + door + " have failed: " + failure);
      path.fail(Loop.now());
    }
    setTimer();
  }

  private void setTimer() {
    double due = ended ? Double.POSITIVE_INFINITY : path.dueAt();
    if (timer != null && due != timerAt) {
      timer.cancel(false);
      timer = null;
    }
    timerAt = due;
    if (timer == null && Double.isFinite(due)) {
      timer =
          loop.schedule(
              due - Loop.now(),
              () -> {
                timer = null;
                run(() -> path.check(Loop.now()));
              });
    }
  }

  /** A JVM takes long to load its ciphers, for which no renewal must wait. */
  @Override
  public void open(Pass pass, int number) {
    wanted = number;
    loop.help(
        () -> {
          try {
            Opening opening = Opening.of(pass, number);
            loop.io(() -> run(() -> connect(opening, number)));
          } catch (GeneralSecurityException missing) {
            Loop.LOG.log(Level.DEBUG, "this JVM lacks a cipher that datagrams need", missing);
          }
        });
  }

  private void connect(Opening opening, int number) throws IOException {
    if (wanted == number) {
      socket = DatagramChannel.open();
      socket.connect(door).configureBlocking(false);
      loop.thread().register(socket, SelectionKey.OP_READ, this);
      path.ask(opening, Loop.now());
    }
  }

  @Override
  public void write(byte[] packet) {
    try {
      socket.write(ByteBuffer.wrap(packet));
    } catch (IOException failure) {
      refusal = failure;
    }
  }

  @Override
  public void close() {
    wanted = 0;
    refusal = null;
    if (socket != null) {
      channelUnregistered(socket, null);
      socket = null;
    }
  }

  @Override
  public void sendOnConnection(Unanswered.Request request) {
    connection.accept(request);
  }

  @Override
  public void channelReady(DatagramChannel channel, SelectionKey key) {
    if (channel == socket) {
      loop.step(() -> run(this::read));
    }
  }

  private void read() throws GeneralSecurityException, IOException {
    for (int i = 0; i < READS_IN_A_TURN && socket.read(received.clear()) > 0; i++) {
      if (path.receive(received.array(), received.position(), Loop.now())) {
        answered.run();
      }
    }
  }

  @Override
  public void channelUnregistered(DatagramChannel channel, Throwable cause) {
    try {
      channel.close();
    } catch (IOException failure) {
      Loop.LOG.log(Level.DEBUG, "a socket was not closed", failure);
    }
  }
}
