package io.github.driftproof.internal.identity;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.ConnectException;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.FileChannel;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Iterator;

/**
 * A Unix socket on which a client listens for as long as it lives. It takes the place of the other
 * clients' flock.
 *
 * <p>Java has only POSIX locks, and a process loses those when any of its code closes any
 * descriptor of the file. A socket refuses connections only once its owner has closed it or died.
 */
final class Beacon {
  private static final int LONGEST_PATH = 100;

  private interface Use {
    void at(UnixDomainSocketAddress address) throws IOException;
  }

  private Beacon() {}

  static ServerSocketChannel listen(Path path) throws IOException {
    ServerSocketChannel channel = ServerSocketChannel.open(StandardProtocolFamily.UNIX);
    try {
      reach(path, address -> channel.bind(address, 1));
      return channel;
    } catch (IOException failure) {
      channel.close();
      throw failure;
    }
  }

  /**
   * Says whether the kernel has refused a connection. Any other failure, such as a full backlog,
   * proves nothing.
   */
  static boolean isDead(Path path) {
    try (SocketChannel channel = SocketChannel.open(StandardProtocolFamily.UNIX)) {
      channel.configureBlocking(false);
      reach(path, channel::connect);
      return false;
    } catch (IOException failure) {
      return failure instanceof ConnectException;
    }
  }

  /** A socket's address is short, so a long path goes through a descriptor of its folder. */
  private static synchronized void reach(Path path, Use use) throws IOException {
    if (path.toString().getBytes(UTF_8).length <= LONGEST_PATH) {
      use.at(UnixDomainSocketAddress.of(path));
      return;
    }
    FileChannel folder = FileChannel.open(path.getParent());
    try (folder;
        DirectoryStream<Path> links =
            Files.newDirectoryStream(
                Path.of("/proc/self/fd"), link -> leadsTo(link, path.getParent()))) {
      Iterator<Path> found = links.iterator();
      if (!found.hasNext()) {
        throw new IOException("its path is too long for a socket");
      }
      use.at(UnixDomainSocketAddress.of(found.next().resolve(path.getFileName())));
    }
  }

  private static boolean leadsTo(Path link, Path folder) {
    try {
      return Files.readSymbolicLink(link).equals(folder);
    } catch (IOException closed) {
      return false;
    }
  }
}
