package io.github.driftproof.internal.net;

import io.github.driftproof.internal.loop.Loop;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http2.DefaultHttp2PingFrame;
import io.netty.handler.codec.http2.Http2FrameCodecBuilder;
import io.netty.handler.codec.http2.Http2GoAwayFrame;
import io.netty.handler.codec.http2.Http2MultiplexHandler;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.handler.codec.http2.Http2SettingsFrame;
import io.netty.handler.codec.http2.Http2StreamChannelBootstrap;
import io.netty.util.ReferenceCountUtil;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** One HTTP/2 connection to a door. Only the loop's thread uses it, and without the lock. */
final class GrpcConnection extends Connection {
  static final String PROTOCOL = "h2";

  /** HTTP/2's default of 64 KiB would make a page of events cost 16 round trips. */
  private static final int RECEIVE_WINDOW = 8 << 20;

  private static final double SPARE_GAP_GROWTH = 1.5;
  private static final String OUTRUN = "another connection was quicker";

  private final double dialledAt = Loop.now();
  private final List<Exchange> waiting = new ArrayList<>();
  private boolean goingAway;
  private int streams;
  private volatile String reached;
  private GrpcConnection spare;
  private Runnable onGreeting = this::dropSpare;

  GrpcConnection(Network network, String addr) {
    super(network, addr, PROTOCOL);
  }

  /**
   * Says whether a new call should dial again. After a failed handshake, dialling is left to the
   * client's backoff.
   */
  boolean isSpent() {
    return goingAway
        || (failure() != null && (isGreeted() || Loop.now() - dialledAt >= HANDSHAKE_SECONDS));
  }

  /** Says which door has answered on it, or returns null if none has. Any thread may call this. */
  String reached() {
    return reached;
  }

  /**
   * Dials one spare after another while the handshake lasts, since a load balancer may have given
   * this connection to a hung door. If a spare is quicker, it takes this one's place, and the calls
   * on this one fail.
   */
  void race(double gap, Supplier<GrpcConnection> dialSpare, Consumer<GrpcConnection> replace) {
    Runnable next =
        () -> {
          if (isGreeted() || failure() != null) {
            return;
          }
          dropSpare();
          spare = dialSpare.get();
          spare.onGreeting =
              () -> {
                replace.accept(spare);
                spare = null;
                close(OUTRUN);
              };
          race(gap * SPARE_GAP_GROWTH, dialSpare, replace);
        };
    loop.schedule(gap, next);
  }

  private void dropSpare() {
    if (spare != null) {
      spare.close(OUTRUN);
      spare = null;
    }
  }

  @Override
  void speak(String protocol) {
    Http2Settings settings =
        Http2Settings.defaultSettings()
            .pushEnabled(false)
            .initialWindowSize(RECEIVE_WINDOW)
            .maxHeaderListSize(64 << 10);
    channel()
        .pipeline()
        .addBefore(
            HANDLER,
            "frames",
            Http2FrameCodecBuilder.forClient()
                .initialSettings(settings)
                .gracefulShutdownTimeoutMillis(0)
                .build())
        .addBefore(
            HANDLER, "streams", new Http2MultiplexHandler(new ChannelInboundHandlerAdapter()));
    List.copyOf(waiting).forEach(this::open);
    waiting.clear();
    channel().flush();
  }

  void open(Exchange exchange) {
    if (!isUsable()) {
      exchange.end(failure());
    } else if (!isSpeaking()) {
      waiting.add(exchange);
    } else if (!exchange.isOver()) {
      var opening = new Http2StreamChannelBootstrap(channel()).handler(exchange).open();
      loop.when(
          opening,
          () -> {
            if (opening.isSuccess()) {
              carry(exchange, opening.getNow());
            } else {
              exchange.end(describe(opening.cause()));
            }
          });
    }
  }

  private void carry(Exchange exchange, Channel stream) {
    streams++;
    loop.when(
        stream.closeFuture(),
        () -> {
          if (!channel().isActive()) {
            loop.io(() -> exchange.end(whyClosed()));
          }
          streams--;
          closeIfDrained();
        });
    exchange.begin(stream, door -> reached = door);
  }

  private void closeIfDrained() {
    if (goingAway && streams == 0) {
      loop.io(() -> close("the door closed the connection"));
    }
  }

  @Override
  void closed(String why) {
    dropSpare();
    waiting.forEach(exchange -> exchange.end(why));
    waiting.clear();
  }

  @Override
  boolean ping() {
    if (streams > 0) {
      channel().writeAndFlush(new DefaultHttp2PingFrame(0));
    }
    return streams > 0;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object frame) {
    if (frame instanceof Http2SettingsFrame) {
      if (!isGreeted() && failure() == null) {
        onGreeting.run();
      }
      greeted();
    } else if (frame instanceof Http2GoAwayFrame) {
      goingAway = true;
      closeIfDrained();
    }
    ReferenceCountUtil.release(frame);
  }
}
