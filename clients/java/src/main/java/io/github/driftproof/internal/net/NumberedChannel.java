package io.github.driftproof.internal.net;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelId;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A channel with a plain number for its id. Netty's own ids need a hardware address, and it warns
 * where there is none.
 */
final class NumberedChannel extends NioSocketChannel {
  static final ChannelFactory<Channel> FACTORY = NumberedChannel::new;

  private static final AtomicLong COUNT = new AtomicLong();

  private record Id(String asShortText) implements ChannelId {
    @Override
    public String asLongText() {
      return asShortText;
    }

    @Override
    public int compareTo(ChannelId other) {
      return asLongText().compareTo(other.asLongText());
    }
  }

  @Override
  protected ChannelId newId() {
    return new Id(Long.toString(COUNT.incrementAndGet()));
  }
}
