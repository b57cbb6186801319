package io.github.driftproof.internal.identity;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.channels.ServerSocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(OS.LINUX)
class FolderTest {
  @TempDir Path root;
  private Folder folder;
  private Path dir;
  private ServerSocketChannel beacon;

  @BeforeEach
  void startAClient() throws IOException {
    dir = root.resolve("too long for a socket ".repeat(6));
    try {
      folder = new Folder(dir, "harbor");
    } catch (IOException failure) {
      assumeTrue(!failure.getMessage().contains("not known to be local"), failure.getMessage());
      throw failure;
    }
    beacon = Beacon.listen(folder.socket("a"));
    Files.createFile(folder.file("a"));
    var session = io.github.driftproof.v1.Session.newBuilder().setSecret(-5).setOpened(6).build();
    Files.writeString(folder.file("a"), folder.header("a") + Folder.line(session, 7));
  }

  @AfterEach
  void stopIt() throws IOException {
    if (beacon != null) {
      beacon.close();
    }
  }

  /** Each look closes the file, which would drop a POSIX lock. Together they fill the backlog. */
  @Test
  void aClientStaysAliveHoweverOftenItsOwnProcessReadsItsFile() throws IOException {
    for (int i = 0; i < 100; i++) {
      assertFalse(folder.examine("a").orElseThrow().dead());
    }
    beacon.close();
    Folder.Found found = folder.examine("a").orElseThrow();
    assertTrue(found.dead());
    assertEquals(-5, found.closes().get(0).getSession().getSecret());
    assertEquals(7, found.closes().get(0).getLastRenewal());
  }

  @Test
  void aSocketThatWasRestoredProvesNothing() throws IOException {
    Files.delete(folder.socket("a"));
    Beacon.listen(folder.socket("a")).close();
    assertEquals(Optional.empty(), folder.examine("a"));
  }

  @Test
  void anotherClustersFileIsKept() throws IOException {
    beacon.close();
    assertEquals(Optional.empty(), new Folder(dir, "another").examine("a"));
    assertEquals(List.of("a"), folder.names());
  }
}
