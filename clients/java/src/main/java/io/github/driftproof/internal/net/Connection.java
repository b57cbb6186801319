package io.github.driftproof.internal.net;

import io.github.driftproof.internal.loop.Loop;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.handler.ssl.NotSslRecordException;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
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
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;

/**
 * One connection to a door, whatever is spoken on it. Calls have no timeout, so it ends itself if
 * it brings no byte for 10 s. A slow one is kept. Only the loop's thread uses it, and without the
 * lock.
 */
abstract class Connection extends ChannelInboundHandlerAdapter {
  static final int HANDSHAKE_SECONDS = 20;

  /** This is the name of its own handler in the channel's pipeline, which is the last. */
  static final String HANDLER = "connection";

  private static final int QUIET_SECONDS = 5;

  /** How long an address has to itself before the name's next one is dialled beside it. */
  private static final int HEAD_START_MS = 100;

  final Loop loop;

  private final Network network;
  private final Trust trust;
  private final String addr;
  private final String[] protocols;
  private final List<Channel> dials = new ArrayList<>();
  private Future<?> handshakeLimit;
  private Channel channel;
  private boolean speaking;
  private boolean greeted;
  private boolean pinged;
  private String failure;
  private String holder = "";

  /** Takes the protocols that TLS is to offer. */
  Connection(Network network, String addr, String... protocols) {
    this.network = network;
    this.addr = addr;
    this.protocols = protocols;
    loop = network.loop();
    trust = network.trust();
  }

  /**
   * Begins once the other end is known to be no revoked node. The protocol is the one that it has
   * chosen, which may be empty, or null without TLS.
   */
  abstract void speak(String protocol);

  /** Asks a quiet door for a sign of life if anything is under way, and says whether it has. */
  abstract boolean ping();

  /** Fails whatever is under way. */
  abstract void closed(String why);

  final void dial(CompletableFuture<List<InetAddress>> found) {
    handshakeLimit = loop.schedule(HANDSHAKE_SECONDS, () -> close("the handshake timed out"));
    found
        .thenAcceptAsync(
            ips -> {
              SSLEngine engine = trust.engineFor(addr, protocols);
              loop.io(() -> connect(ips.iterator(), engine));
            },
            loop::help)
        .exceptionally(
            cause -> {
              loop.io(() -> close(describe(cause)));
              return null;
            });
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

  final Channel channel() {
    return channel;
  }

  /** Returns why it was closed, or null. */
  final String failure() {
    return failure;
  }

  final boolean isSpeaking() {
    return speaking;
  }

  final boolean isGreeted() {
    return greeted;
  }

  /** Notes that the door has answered the handshake. */
  final void greeted() {
    greeted = true;
    handshakeLimit.cancel(false);
  }

  /** Says whether anything may be sent. It closes the connection to a node that is now revoked. */
  final boolean isUsable() {
    if (trust.revoked().has(holder)) {
      close(Revoked.OBSTACLE);
    }
    return failure == null;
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
    loop.own(connecting.channel());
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
            Runnable next = () -> loop.io(() -> secure(engine));
            if (engine != null && network.directory().mayHaveMissedNews(Loop.now())) {
              loop.post(() -> Inquiry.askAgain(network, addr, next));
            } else {
              next.run();
            }
          } else if (ips.hasNext()) {
            connect(ips, engine);
          } else if (channel == null && dials.isEmpty()) {
            close(describe(connecting.cause()));
          }
        });
  }

  private void secure(SSLEngine engine) {
    if (failure != null || !channel.isActive()) {
      close("the door closed the connection");
      return;
    }
    channel.pipeline().addLast(HANDLER, this);
    if (engine == null) {
      speaking = true;
      speak(null);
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
          if (isUsable()) {
            speaking = true;
            speak(Objects.requireNonNullElse(engine.getApplicationProtocol(), ""));
          }
        });
    channel.pipeline().addBefore(HANDLER, "tls", tls);
  }

  final String whyClosed() {
    if (failure != null) {
      return failure;
    }
    return greeted
        ? "the door closed the connection"
        : "the door closed the connection at once: if it uses TLS, set DRIFTPROOF_CA";
  }

  final void close(String why) {
    if (failure == null) {
      failure = why;
      List.copyOf(dials).forEach(Channel::close);
      handshakeLimit.cancel(false);
      closed(why);
      if (channel != null && channel.pipeline().firstContext() != null) {
        // This passes by the handlers, whose goodbyes would wait behind what a dead door has not
        // taken.
        channel.pipeline().firstContext().close();
      }
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof IdleStateEvent quiet && greeted) {
      if (pinged && !quiet.isFirst()) {
        close("the connection fell silent");
      } else {
        pinged = ping();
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
      close(speaking && !greeted ? whyClosed() : describe(cause));
    } catch (Error lost) {
      loop.breaker().trip(lost);
    }
  }
}
