package io.github.driftproof.internal.net;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.github.driftproof.internal.loop.Loop;
import io.github.driftproof.internal.loop.Scope;
import io.github.driftproof.internal.loop.Waits;
import io.github.driftproof.v1.Revocations;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.SocketChannel;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.SSLSession;
import javax.net.ssl.SSLSocket;
import javax.security.auth.x500.X500Principal;

/**
 * The nodes whose certificates have been revoked. A door that leaves one out may only be behind, so
 * the node stays until a door says that it is readmitted.
 */
public final class Revoked {
  static final String OBSTACLE = "its certificate has been revoked";

  /** A new client asks until most have answered, or so many, since some may be revoked nodes. */
  private static final int MOST_ANSWERS = 3;

  private static final double ASK_GAP = 0.1;
  private static final int ASK_LIMIT_MS = 2000;
  private static final int LONGEST_ANSWER = 256 << 10;
  private static final Pattern NODE =
      Pattern.compile("driftproof://(?:server/(\\d+)|gateway)/(.+)");
  private static final Pattern ANSWER = Pattern.compile("(?s)\\S+ (200|404).*?\r\n\r\n(.*)");

  private final Set<String> holders = ConcurrentHashMap.newKeySet();

  public void learn(Revocations told) {
    holders.addAll(told.getRevokedList());
    told.getReadmittedList().forEach(holders::remove);
  }

  boolean has(String holder) {
    return !holder.isEmpty() && holders.contains(holder);
  }

  /** Returns the name by which the other end is revoked, or "" if it is not a node. */
  static String holderOf(SSLSession session) throws IOException, GeneralSecurityException {
    var certificate = (X509Certificate) session.getPeerCertificates()[0];
    Collection<List<?>> names = certificate.getSubjectAlternativeNames();
    for (List<?> name : names == null ? List.<List<?>>of() : names) {
      Matcher node = NODE.matcher(String.valueOf(name.get(1)));
      if (node.matches()) {
        return (node.group(1) == null ? numberOf(certificate) : node.group(1))
            + "/"
            + node.group(2);
      }
    }
    return "";
  }

  private static String numberOf(X509Certificate gateway) throws GeneralSecurityException {
    String name =
        gateway
            .getSubjectX500Principal()
            .getName(X500Principal.RFC2253, Map.of("2.5.4.5", "FIRST"));
    List<String> subject = List.of(name.split("[,+]"));
    String serial = gateway.getSerialNumber().toString(16);
    for (String field : subject) {
      if (field.startsWith("FIRST=") && subject.contains("O=Driftproof")) {
        serial = field.substring("FIRST=".length());
      }
    }
    byte[] digest = MessageDigest.getInstance("SHA-256").digest(serial.getBytes(UTF_8));
    return Long.toUnsignedString(
        ByteBuffer.wrap(digest).order(ByteOrder.LITTLE_ENDIAN).getLong() | Long.MIN_VALUE);
  }

  /** Asks the given addresses, with no key, which nodes are revoked. */
  public void ask(Network network, Scope within, Runnable then) {
    List<String> addrs = new ArrayList<>(new HashSet<>(network.access().addrs()));
    if (!network.access().tls() || addrs.size() < 2) {
      then.run();
      return;
    }
    int enough = Math.min(addrs.size() / 2 + 1, MOST_ANSWERS);
    Collections.shuffle(addrs);
    Scope scope = within.child();
    Runnable end = () -> scope.run(() -> scope.finish(then));
    scope.after(ASK_LIMIT_MS / 1e3, end);
    Set<String> answered = new HashSet<>();
    Waits.forAll(
        addrs,
        (addr, done) -> {
          Consumer<Boolean> ended =
              well -> (well && answered.add(addr) && answered.size() == enough ? end : done).run();
          scope.after(
              Math.max(addrs.indexOf(addr) + 1 - enough, 0) * ASK_GAP,
              () -> askOne(network, scope, addr, ended));
        },
        end);
  }

  private void askOne(Network network, Scope scope, String addr, Consumer<Boolean> ended) {
    Loop loop = network.loop();
    loop.help(
        () -> {
          boolean well = fetch(network.trust(), addr);
          loop.post(() -> scope.run(() -> ended.accept(well)));
        });
  }

  private boolean fetch(Trust trust, String addr) {
    try (SocketChannel channel = SocketChannel.open()) {
      Socket plain = channel.socket();
      plain.setSoTimeout(ASK_LIMIT_MS);
      plain.setTcpNoDelay(true);
      plain.connect(new InetSocketAddress(Access.hostOf(addr), Access.portOf(addr)), ASK_LIMIT_MS);
      SSLSocket socket = trust.secure(plain, addr);
      if (has(holderOf(socket.getSession()))) {
        return false;
      }
      socket
          .getOutputStream()
          .write(("GET /revoked HTTP/1.0\r\nHost: " + addr + "\r\n\r\n").getBytes(UTF_8));
      Matcher answer =
          ANSWER.matcher(new String(socket.getInputStream().readNBytes(LONGEST_ANSWER), UTF_8));
      if (!answer.matches()) {
        return false;
      }
      // With a 404 its release has no list, and so neither has its cluster.
      if (answer.group(1).equals("200")) {
        answer.group(2).lines().forEach(holders::add);
      }
      return true;
    } catch (IOException | GeneralSecurityException unreachable) {
      return false;
    }
  }
}
