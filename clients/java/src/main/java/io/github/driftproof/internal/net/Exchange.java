package io.github.driftproof.internal.net;

import com.google.protobuf.MessageLite;
import io.github.driftproof.internal.loop.Loop;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http2.DefaultHttp2DataFrame;
import io.netty.handler.codec.http2.DefaultHttp2HeadersFrame;
import io.netty.handler.codec.http2.Http2DataFrame;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2HeadersFrame;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** One gRPC call, as a stream of HTTP/2. Only the loop's thread uses it, and without the lock. */
final class Exchange extends ChannelInboundHandlerAdapter {
  private final Loop loop;
  private final Http2Headers request;
  private final Consumer<byte[]> replied;
  private final BiConsumer<Map<String, String>, String> ended;
  private final Map<String, String> headers = new HashMap<>();
  private final GrpcMessages frames = new GrpcMessages();
  private final List<Runnable> early = new ArrayList<>();
  private Channel stream;
  private boolean over;
  private Consumer<String> reached;

  /**
   * Takes what to do with each message, and with the reply's headers and the likely cause at the
   * end.
   */
  Exchange(
      Loop loop,
      Http2Headers request,
      Consumer<byte[]> replied,
      BiConsumer<Map<String, String>, String> ended) {
    this.loop = loop;
    this.request = request;
    this.replied = replied;
    this.ended = ended;
  }

  boolean isOver() {
    return over;
  }

  /** Takes its stream, and what to do with the name of the door that answers. */
  void begin(Channel opened, Consumer<String> reachedDoor) {
    reached = reachedDoor;
    stream = opened;
    if (over) {
      stream.close();
      return;
    }
    write(new DefaultHttp2HeadersFrame(request));
    List.copyOf(early).forEach(Runnable::run);
    early.clear();
    stream.flush();
  }

  void send(Supplier<? extends MessageLite> message, boolean last) {
    if (over) {
      return;
    }
    if (stream == null) {
      early.add(() -> send(message, last));
    } else {
      try {
        write(new DefaultHttp2DataFrame(GrpcMessages.write(stream, message.get()), last));
        stream.flush();
      } catch (RuntimeException | Error failure) {
        // Replies are matched by their order, so no request may follow one that was dropped.
        end("a request could not be coded: " + failure);
      }
    }
  }

  private void write(Object frame) {
    var written = stream.write(frame);
    loop.when(
        written,
        () -> {
          if (!written.isSuccess()) {
            end(Connection.describe(written.cause()));
          }
        });
  }

  void end(String why) {
    if (!over) {
      over = true;
      early.clear();
      ended.accept(Map.copyOf(headers), why);
      if (stream != null) {
        // A stream that Netty is about to close by itself then costs no reset.
        stream.eventLoop().execute(stream::close);
      }
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object frame) throws IOException {
    try {
      if (frame instanceof Http2HeadersFrame more) {
        more.headers()
            .forEach(
                header -> headers.put(header.getKey().toString(), header.getValue().toString()));
        reached.accept(headers.getOrDefault("driftproof-door", ""));
        if (!"200".equals(headers.get(":status"))) {
          end("the answer has the HTTP status " + headers.get(":status"));
        } else if (more.isEndStream()) {
          end("the door ended the call");
        }
      } else if (frame instanceof Http2DataFrame data && !over) {
        frames.read(data.content(), replied);
        if (data.isEndStream()) {
          end("the reply is not gRPC");
        }
      }
    } finally {
      ReferenceCountUtil.release(frame);
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    end("the call was cut off");
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    try {
      if (cause instanceof Error lost) {
        throw lost;
      }
      end(Connection.describe(cause));
    } catch (Error lost) {
      loop.breaker().trip(lost);
    }
  }
}
