package io.github.driftproof.internal.identity;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.github.driftproof.internal.loop.Loop;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.System.Logger.Level;
import java.nio.channels.ServerSocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Executor;

/**
 * A living client's file, which names its sessions. It does nothing unless {@link #create} has made
 * that file.
 */
public final class Identity {
  private final Executor writer;
  private final String name = UUID.randomUUID().toString();
  private final Map<Long, String> linesBySecret = new LinkedHashMap<>();
  private Folder folder;
  private ServerSocketChannel beacon;
  private RandomAccessFile file;
  private String header;
  private boolean dirty;
  private boolean writing;

  public Identity(Executor writer) {
    this.writer = writer;
  }

  /** Makes the file, or else logs why it cannot, and returns false. */
  public synchronized boolean create(Path dir, String cluster) {
    try {
      folder = new Folder(dir, cluster);
      beacon = Beacon.listen(folder.socket(name));
      Files.createFile(
          folder.file(name),
          PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
      header = folder.header(name);
      file = new RandomAccessFile(folder.file(name).toFile(), "rw");
      changed();
      return true;
    } catch (IOException | UnsupportedOperationException failure) {
      Loop.LOG.log(
          Level.WARNING,
          "the identity folder cannot be used, so a crash will cost a lease time: " + failure);
      close();
      return false;
    }
  }

  synchronized Folder folder() {
    return folder;
  }

  String name() {
    return name;
  }

  /** Records a session's latest renewal, which is 0 at first. This does not wait for the disk. */
  public synchronized void note(io.github.driftproof.v1.Session session, long renewal) {
    if (file != null) {
      linesBySecret.put(session.getSecret(), Folder.line(session, renewal));
      changed();
    }
  }

  public synchronized void forget(io.github.driftproof.v1.Session session) {
    if (linesBySecret.remove(session.getSecret()) != null) {
      changed();
    }
  }

  private void changed() {
    dirty = true;
    if (!writing && file != null) {
      writing = true;
      RandomAccessFile to = file;
      writer.execute(() -> write(to));
    }
  }

  private void write(RandomAccessFile to) {
    for (byte[] text = unwritten(); text.length > 0; text = unwritten()) {
      try {
        synchronized (to) {
          to.seek(0);
          to.write(text);
          to.setLength(text.length);
        }
      } catch (IOException expected) {
        // A file that is out of date costs only the takeover.
      }
    }
  }

  private synchronized byte[] unwritten() {
    writing = dirty;
    dirty = false;
    return (writing ? header + String.join("", linesBySecret.values()) : "").getBytes(US_ASCII);
  }

  /** Removes the file. None of its sessions' leases may count as held any more. */
  public synchronized void close() {
    if (beacon == null) {
      return;
    }
    folder.remove(name);
    try {
      beacon.close();
      if (file != null) {
        // A write that is under way must not reach whatever next gets the descriptor's number.
        synchronized (file) {
          file.close();
        }
      }
    } catch (IOException failure) {
      Loop.LOG.log(Level.DEBUG, "the identity file was not closed", failure);
    }
    beacon = null;
    file = null;
  }
}
