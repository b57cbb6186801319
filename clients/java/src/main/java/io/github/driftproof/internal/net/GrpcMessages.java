package io.github.driftproof.internal.net;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.function.Consumer;

/** Puts gRPC's prefix before messages, and splits a stream of bytes at those prefixes. */
final class GrpcMessages {
  private static final int PREFIX_BYTES = 5;
  private static final int MAX_MESSAGE_BYTES = 64 << 20;

  private final byte[] prefix = new byte[PREFIX_BYTES];
  private byte[] filling = prefix;
  private int filled;

  static ByteBuf write(Channel channel, MessageLite message) {
    int size = message.getSerializedSize();
    ByteBuf out = channel.alloc().heapBuffer(PREFIX_BYTES + size).writeByte(0).writeInt(size);
    try {
      message.writeTo(
          CodedOutputStream.newInstance(out.array(), out.arrayOffset() + PREFIX_BYTES, size));
    } catch (IOException impossible) {
      out.release();
      throw new UncheckedIOException(impossible);
    }
    return out.writerIndex(PREFIX_BYTES + size);
  }

  /** Takes the next bytes, and passes on each message that they complete. */
  void read(ByteBuf in, Consumer<byte[]> messages) throws IOException {
    while (in.isReadable() || filled == filling.length) {
      int count = Math.min(in.readableBytes(), filling.length - filled);
      in.readBytes(filling, filled, count);
      filled += count;
      if (filled < filling.length) {
        return;
      }
      filled = 0;
      if (filling == prefix) {
        int size = ByteBuffer.wrap(prefix).getInt(1);
        if (prefix[0] != 0 || size < 0 || size > MAX_MESSAGE_BYTES) {
          throw new IOException("the reply is not gRPC");
        }
        filling = new byte[size];
      } else {
        messages.accept(filling);
        filling = prefix;
      }
    }
  }
}
