package io.github.driftproof.internal.net;

import io.github.driftproof.internal.loop.Loop;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.handler.codec.http2.DefaultHttp2PingFrame;
import io.netty.handler.codec.http2.Http2FrameCodecBuilder;
import io.netty.handler.codec.http2.Http2GoAwayFrame;
import io.netty.handler.codec.http2.Http2MultiplexHandler;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.handler.codec.http2.Http2SettingsFrame;
import io.netty.handler.codec.http2.Http2StreamChannelBootstrap;
import io.netty.handler.ssl.NotSslRecordException;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.net.InetAddress;
import java.security.GeneralSecurityException;
import java.security.SignatureException;
import java.security.cert.CertPathBuilderException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.Supplier;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;

/**
 * One HTTP/2 connection to a door. Calls have no timeout, so it ends itself if it brings no byte
 * for 10 s. A slow one is kept. Only the loop's thread uses it, and without the lock.
 */
final class Connection extends ChannelInboundHandlerAdapter {
  /** HTTP/2's default of 64 KiB would make a page of events cost 16 round trips. */
  private static final int RECEIVE_WINDOW = 8 << 20;

  private static final int QUIET_SECONDS = 5;
  private static final int HANDSHAKE_SECONDS = 20;

  /** How long an address has to itself before the name's next one is dialled beside it. */
  private static final int HEAD_START_MS = 100;

  private static final double SPARE_GAP_GROWTH = 1.5;
  private static final String OUTRUN = "another connection was quicker";

  private final Loop loop;
  private final String addr;
  private final double dialledAt = Loop.now();
  private final List<Exchange> waiting = new ArrayList<>();
  private final List<Channel> dials = new ArrayList<>();
  private Future<?> handshakeLimit;
  private Channel channel;
  private boolean ready;
  private boolean greeted;
  private boolean goingAway;
  private boolean pinged;
  private int streams;
  private String failure;
  private volatile String reached;
  private Connection spare;
  private Runnable onGreeting = this::dropSpare;

  private final Revoked revoked;
  private volatile String holder = "";

  private Connection(Loop loop, Revoked revoked, String addr) {
    this.revoked = revoked;
    this.loop = loop;
    this.addr = addr;
  }

  static Connection dial(Network network, String addr, CompletableFuture<List<InetAddress>> found) {
    Loop loop = network.loop();
    var connection = new Connection(loop, network.trust().revoked(), addr);
    connection.handshakeLimit =
        loop.schedule(HANDSHAKE_SECONDS, () -> connection.close("the handshake timed out"));
    found
        .thenAcceptAsync(
            ips -> {
              SSLEngine engine = network.trust().engineFor(addr);
              loop.io(() -> connection.connect(ips.iterator(), engine));
            },
            loop::help)
        .exceptionally(
            cause -> {
              loop.io(() -> connection.close(describe(cause)));
              return null;
            });
    return connection;
  }

  static String describe(Throwable failure) {
    Throwable cause = failure;
    boolean tls = false;
    for (Throwable each = failure; each != null; each = each.getCause()) {
      tls |= each instanceof SSLException;
      cause = each;
    }
    if (cause instanceof NotSslRecordException) {
      return "the door does not use TLS";
    }
    if (cause instanceof CertPathBuilderException || cause instanceof SignatureException) {
      return "the door's certificate is not from a trusted CA: check DRIFTPROOF_CA";
    }
    return (tls ? "TLS failed: " : "")
        + Objects.requireNonNullElse(cause.getMessage(), "the connection was closed");
  }

  /**
   * Says whether a new call should dial again. After a failed handshake, dialling is left to the
   * client's backoff.
   */
  boolean isSpent() {
    return goingAway
        || (failure != null && (greeted || Loop.now() - dialledAt >= HANDSHAKE_SECONDS));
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
  void race(double gap, Supplier<Connection> dialSpare, Consumer<Connection> replace) {
    Runnable next =
        () -> {
          if (greeted || failure != null) {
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

  private void connect(Iterator<InetAddress> ips, SSLEngine engine) {
    if (failure != null || channel != null || !ips.hasNext()) {
      return;
    }
    ChannelFuture connecting =
        new Bootstrap()
            .group(loop.thread())
            .channelFactory(NumberedChannel.FACTORY)
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, 0)
            .handler(new IdleStateHandler(QUIET_SECONDS, 0, 0))
            .connect(ips.next(), Access.portOf(addr));
    dials.add(connecting.channel());
    if (ips.hasNext()) {
      loop.schedule(HEAD_START_MS / 1e3, () -> connect(ips, engine));
    }
    loop.when(
        connecting,
        () -> {
          dials.remove(connecting.channel());
          if (connecting.isSuccess()) {
            channel = connecting.channel();
            List.copyOf(dials).forEach(Channel::close);
            // The handlers must not also hear that the channel has become active.
            loop.io(() -> secure(engine));
          } else if (ips.hasNext()) {
            connect(ips, engine);
          } else if (channel == null && dials.isEmpty()) {
            close(describe(connecting.cause()));
          }
        });
  }

  private void secure(SSLEngine engine) {
    if (!channel.isActive()) {
      close("the door closed the connection");
      return;
    }
    channel.pipeline().addLast("connection", this);
    if (engine == null) {
      speak();
      return;
    }
    var tls = new SslHandler(engine);
    tls.setHandshakeTimeoutMillis(0);
    tls.setCloseNotifyFlushTimeoutMillis(1);
    var shaken = tls.handshakeFuture();
    loop.when(
        shaken,
        () -> {
          if (!shaken.isSuccess()) {
            close(describe(shaken.cause()));
            return;
          }
          try {
            holder = Revoked.holderOf(engine.getSession());
          } catch (IOException | GeneralSecurityException unreadable) {
            close(describe(unreadable));
            return;
          }
          if (revoked.has(holder)) {
            close(Revoked.OBSTACLE);
          } else {
            speak();
          }
        });
    channel.pipeline().addBefore("connection", "tls", tls);
  }

  private void speak() {
    Http2Settings settings =
        Http2Settings.defaultSettings()
            .pushEnabled(false)
            .initialWindowSize(RECEIVE_WINDOW)
            .maxHeaderListSize(64 << 10);
    channel
        .pipeline()
        .addBefore(
            "connection",
            "frames",
            Http2FrameCodecBuilder.forClient()
                .initialSettings(settings)
                .gracefulShutdownTimeoutMillis(0)
                .build())
        .addBefore(
            "connection", "streams", new Http2MultiplexHandler(new ChannelInboundHandlerAdapter()));
    ready = true;
    List.copyOf(waiting).forEach(this::open);
    waiting.clear();
    channel.flush();
  }

  void open(Exchange exchange) {
    if (revoked.has(holder)) {
      close(Revoked.OBSTACLE);
    }
    if (failure != null) {
      exchange.end(failure);
    } else if (!ready) {
      waiting.add(exchange);
    } else if (!exchange.isOver()) {
      var opening = new Http2StreamChannelBootstrap(channel).handler(exchange).open();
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
          if (!channel.isActive()) {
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

  private String whyClosed() {
    if (failure != null) {
      return failure;
    }
    return greeted
        ? "the door closed the connection"
        : "the door closed the connection at once: if it uses TLS, set DRIFTPROOF_CA";
  }

  void close(String why) {
    if (failure == null) {
      failure = why;
      dropSpare();
      List.copyOf(dials).forEach(Channel::close);
      handshakeLimit.cancel(false);
      waiting.forEach(exchange -> exchange.end(why));
      waiting.clear();
      if (channel != null && channel.pipeline().firstContext() != null) {
        // This passes by the handlers, whose goodbyes would wait behind what a dead door has not
        // taken.
        channel.pipeline().firstContext().close();
      }
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object frame) {
    if (frame instanceof Http2SettingsFrame) {
      if (!greeted && failure == null) {
        onGreeting.run();
      }
      greeted = true;
      handshakeLimit.cancel(false);
    } else if (frame instanceof Http2GoAwayFrame) {
      goingAway = true;
      closeIfDrained();
    }
    ReferenceCountUtil.release(frame);
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof IdleStateEvent quiet && greeted) {
      boolean unanswered = pinged && !quiet.isFirst();
      pinged = streams > 0;
      if (unanswered) {
        close("the connection fell silent");
      } else if (pinged) {
        channel.writeAndFlush(new DefaultHttp2PingFrame(0));
      }
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    close(whyClosed());
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    try {
      if (cause instanceof Error lost) {
        throw lost;
      }
      close(ready && !greeted ? whyClosed() : describe(cause));
    } catch (Error lost) {
      loop.breaker().trip(lost);
    }
  }
}
