package io.github.driftproof.internal.identity;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.github.driftproof.internal.loop.Loop;
import io.github.driftproof.v1.CloseSessionRequest;
import java.io.IOException;
import java.io.InputStream;
import java.lang.System.Logger.Level;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The files of an identity folder. Every method may block.
 *
 * <p>NAME.identity has the Go client's lines, under a header that ties it and NAME.socket to one
 * boot of one kernel and to one cluster. The header differs from the other clients', so neither
 * kind takes the other's files for proof.
 */
final class Folder {
  /** What a look at another client's file has found: its text, and whether that client is dead. */
  record Found(String text, boolean dead) {
    boolean namesSessions() {
      return text.length() > LINE;
    }

    List<CloseSessionRequest> closes() {
      List<CloseSessionRequest> closes = new ArrayList<>();
      Matcher line = SESSION.matcher(text).region(LINE, text.length());
      while (line.find()) {
        var session =
            io.github.driftproof.v1.Session.newBuilder()
                .setSecret(number(line, 1))
                .setOpened(number(line, 2));
        closes.add(
            CloseSessionRequest.newBuilder()
                .setSession(session)
                .setLastRenewal(number(line, 3))
                .build());
      }
      return closes;
    }

    private static long number(Matcher line, int field) {
      return new BigInteger(line.group(field)).longValue();
    }
  }

  private static final int LINE = 64;
  private static final Pattern SESSION =
      Pattern.compile("(?m)^ +(\\d{1,20}) +(\\d{1,20}) +(\\d{1,20})\n");
  private static final String FILE = ".identity";
  private static final String SOCKET = ".socket";
  private static final Set<String> LOCAL =
      Set.of("ext2", "ext3", "ext4", "xfs", "btrfs", "zfs", "f2fs", "tmpfs", "overlay");

  /**
   * A file that proves nothing here may be another cluster's, and so is kept until its sessions
   * must have ended.
   */
  private static final Duration KEEP_UNPROVEN = Duration.ofHours(2);

  private final Path path;
  private final String boot;
  private final String cluster;

  Folder(Path given, String cluster) throws IOException {
    this.cluster = cluster;
    boot = String.join("", Files.readAllLines(Path.of("/proc/sys/kernel/random/boot_id")));
    if (boot.isEmpty()) {
      throw new IOException("the kernel's boot id is hidden");
    }
    if (!Files.isDirectory(given)) {
      Files.createDirectories(
          given,
          PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    }
    path = given.toRealPath();
    String system = fileSystem();
    if (!LOCAL.contains(system)) {
      throw new IOException(
          "its file system, of type \"" + system + "\", is not known to be local");
    }
  }

  /** Java's own answer is that of the first mount at a place, and not of the one on top. */
  private String fileSystem() throws IOException {
    String place =
        path.toString()
                .replace("\\", "\\134")
                .replace(" ", "\\040")
                .replace("\t", "\\011")
                .replace("\n", "\\012")
            + "/";
    String system = "";
    int longest = 0;
    for (String line :
        new String(Files.readAllBytes(Path.of("/proc/self/mounts")), UTF_8).split("\n")) {
      String[] fields = line.split(" ");
      String mount = fields[1].equals("/") ? "/" : fields[1] + "/";
      if (place.startsWith(mount) && mount.length() >= longest) {
        longest = mount.length();
        system = fields[2];
      }
    }
    return system;
  }

  static String line(io.github.driftproof.v1.Session session, long renewal) {
    return String.format(
            Locale.ROOT,
            "%21s%21d%21d",
            Long.toUnsignedString(session.getSecret()),
            session.getOpened(),
            renewal)
        + "\n";
  }

  Path file(String name) {
    return path.resolve(name + FILE);
  }

  Path socket(String name) {
    return path.resolve(name + SOCKET);
  }

  /** Returns the header that a file has if it and its socket were made where they now are. */
  String header(String name) throws IOException {
    String place = String.join(" ", boot, inode(file(name)), inode(socket(name)), cluster);
    try {
      byte[] sum = MessageDigest.getInstance("SHA-256").digest(place.getBytes(UTF_8));
      return ("driftproof-socket-1 " + HexFormat.of().formatHex(sum)).substring(0, LINE - 1) + "\n";
    } catch (NoSuchAlgorithmException impossible) {
      throw new IOException(impossible);
    }
  }

  private static String inode(Path file) throws IOException {
    Map<String, Object> found =
        Files.readAttributes(file, "unix:dev,ino", LinkOption.NOFOLLOW_LINKS);
    return found.get("dev") + " " + found.get("ino");
  }

  /** Lists the Java clients that have been here. */
  List<String> names() {
    String[] files = Objects.requireNonNullElse(path.toFile().list(), new String[0]);
    return Arrays.stream(files)
        .filter(file -> file.endsWith(SOCKET))
        .map(file -> file.substring(0, file.length() - SOCKET.length()))
        .toList();
  }

  /** Returns nothing if the file is gone, or can never prove anything. */
  Optional<Found> examine(String name) {
    // A socket also refuses just before its owner listens, and the header is written only after
    // that.
    Optional<String> text = readIfGenuine(name);
    boolean dead = Beacon.isDead(socket(name));
    if (dead && text.isPresent()) {
      // It may have noted another renewal meanwhile.
      text = readIfGenuine(name);
    }
    long changed =
        Math.max(file(name).toFile().lastModified(), socket(name).toFile().lastModified());
    if (text.isEmpty() && dead && System.currentTimeMillis() - changed > KEEP_UNPROVEN.toMillis()) {
      remove(name);
    }
    return text.map(genuine -> new Found(genuine, dead));
  }

  private Optional<String> readIfGenuine(String name) {
    if (!Files.isRegularFile(file(name), LinkOption.NOFOLLOW_LINKS)) {
      return Optional.empty();
    }
    try (InputStream in = Files.newInputStream(file(name))) {
      String text = new String(in.readNBytes(LINE << 20), US_ASCII);
      return text.startsWith(header(name)) ? Optional.of(text) : Optional.empty();
    } catch (IOException unreadable) {
      return Optional.empty();
    }
  }

  void remove(String name) {
    try {
      Files.deleteIfExists(file(name));
      Files.deleteIfExists(socket(name));
    } catch (IOException failure) {
      Loop.LOG.log(Level.DEBUG, "an identity file was not removed", failure);
    }
  }
}
