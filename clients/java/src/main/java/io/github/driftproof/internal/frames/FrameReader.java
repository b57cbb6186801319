package io.github.driftproof.internal.frames;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import io.github.driftproof.v1.Error;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Reads a door's frames, wherever their bytes are split. It passes over types that it does not
 * know. Bytes that cannot be parsed give an {@code IOException}, after which it is of no more use.
 */
public final class FrameReader {
  /** Takes what a door says. */
  public interface Listener {
    void welcomed(Welcome welcome);

    /** The door then closes the connection. */
    void refused(Error error);

    /** This comes before the acks that it is for. */
    void credited(Credit credit);

    /** Says for how many seconds the door had the appends whose acks follow. */
    void held(double seconds);

    void acked(Ack ack);

    void probed(Probed answer);

    /** Gives the answer to a renewal: a coded update, or else an error that is not null. */
    void replied(long id, byte[] update, Error error);

    /** This comes with a reply, whenever the connection has not had the latest. */
    void passed(Pass pass);

    /** Hints that a session's changes have reached a version, or with -1 that it has ended. */
    void noticed(long secret, long version);
  }

  /** The answer to one copy of a batch. */
  public record Ack(int tag, int shard, long token, long seq, int status) {
    static Ack parse(ByteBuffer in) {
      return new Ack(in.getInt(), in.getInt(), in.getLong(), in.getLong(), in.get() & 0xff);
    }
  }

  /** The answer to a probe. If it is {@code receiving}, the answer is still to come. */
  public record Probed(
      boolean hasLeader, boolean holdsAppends, boolean receiving, boolean leaderIsLate) {}

  private static final int MAX_BODY = 16 << 20;
  private static final int USUAL_BYTES = 256;

  // These are the keys of the fields of a Response.
  private static final int RESPONSE_ERROR = 1 << 3 | 2;
  private static final int RESPONSE_UPDATE = 2 << 3 | 2;
  private static final int RESPONSE_PASS = 70 << 3 | 2;

  private final Listener listener;
  private byte[] frame = new byte[USUAL_BYTES];
  private int filled;
  private int wanted = Frame.HEADER;

  public FrameReader(Listener listener) {
    this.listener = listener;
  }

  public void read(ByteBuf in) throws IOException {
    while (in.isReadable()) {
      int count = Math.min(in.readableBytes(), wanted - filled);
      if (filled + count > frame.length) {
        // It grows only as bytes really arrive.
        frame = Arrays.copyOf(frame, Math.min(wanted, 2 * (filled + count)));
      }
      in.readBytes(frame, filled, count);
      filled += count;
      if (frame[0] != Frame.VERSION) {
        throw new IOException("the answer is not a frame of a known version");
      }
      ByteBuffer whole = ByteBuffer.wrap(frame, 0, filled).order(ByteOrder.LITTLE_ENDIAN);
      if (filled == Frame.HEADER) {
        if (Integer.compareUnsigned(whole.getInt(2), MAX_BODY) > 0) {
          throw new IOException("a frame is too large");
        }
        wanted += whole.getInt(2);
      }
      if (filled == wanted) {
        take(whole.position(Frame.HEADER));
      }
    }
  }

  private void take(ByteBuffer body) throws IOException {
    int type = Byte.toUnsignedInt(frame[1]);
    if (body.getInt(6) != Frame.sum(type, frame, Frame.HEADER, body.remaining())) {
      throw new IOException("a frame's checksum does not match");
    }
    filled = 0;
    wanted = Frame.HEADER;
    if (frame.length > USUAL_BYTES) {
      frame = new byte[USUAL_BYTES];
    }
    try {
      tell(type, body);
    } catch (BufferUnderflowException cut) {
      throw new IOException("a frame of type " + type + " is cut short", cut);
    }
  }

  private void tell(int type, ByteBuffer body) throws IOException {
    switch (type) {
      case Frame.WELCOME -> listener.welcomed(Welcome.parse(body));
      case Frame.ERROR -> listener.refused(Error.parseFrom(body));
      case Frame.CREDIT -> listener.credited(Credit.parse(body));
      case Frame.HELD -> listener.held(heldFor(body));
      case Frame.ACKS -> {
        while (body.hasRemaining()) {
          listener.acked(Ack.parse(body));
        }
      }
      case Frame.PROBED -> {
        int flags = body.hasRemaining() ? body.get() : 0;
        listener.probed(
            new Probed((flags & 1) != 0, (flags & 2) != 0, (flags & 4) != 0, (flags & 8) != 0));
      }
      case Frame.REPLY -> reply(body.getLong(), CodedInputStream.newInstance(body));
      case Frame.NOTICES -> {
        while (body.hasRemaining()) {
          listener.noticed(body.getLong(), body.getLong());
        }
      }
      default -> {}
    }
  }

  static double heldFor(ByteBuffer body) {
    return Integer.toUnsignedLong(body.getInt()) / 1e6;
  }

  /** A door may give the update in several pieces, which protobuf merges when they are joined. */
  private void reply(long id, CodedInputStream in) throws IOException {
    ByteString update = null;
    Error error = null;
    for (int key = in.readTag(); key != 0; key = in.readTag()) {
      switch (key) {
        case RESPONSE_ERROR -> error = Error.parseFrom(in.readBytes());
        case RESPONSE_UPDATE ->
            update = update == null ? in.readBytes() : update.concat(in.readBytes());
        case RESPONSE_PASS ->
            Pass.parse(in.readBytes().newCodedInput()).ifPresent(listener::passed);
        default -> in.skipField(key);
      }
    }
    if (update == null && error == null) {
      throw new IOException("a renewal's reply is empty");
    }
    listener.replied(id, error == null ? update.toByteArray() : null, error);
  }
}
