package io.github.driftproof.internal.net;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.github.driftproof.internal.core.Pauses;
import io.github.driftproof.internal.loop.Loop;
import io.github.driftproof.internal.loop.Scope;
import io.github.driftproof.v1.Revocations;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.net.UnknownHostException;
import java.nio.channels.SocketChannel;
import java.security.cert.CertificateException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.SSLSocket;

/**
 * Asks a new client's addresses, with no key, which nodes are revoked. See
 * journal/asking-before-the-key.md.
 */
public final class Asking {
  /** It needs the answers of most addresses, or so many, since some may be revoked nodes. */
  private static final int MOST_ANSWERS = 3;

  /** A crowded door ends a handshake within 3 s, so one that is silent for longer has failed. */
  private static final double SILENT_AFTER = 5;

  private static final double GAP = 0.5;
  private static final double LEAST_PAUSE = 0.1;
  private static final double LONGEST_PAUSE = 60;
  private static final double LONGEST_PAUSE_IF_ABSENT = 2;
  private static final double LONGEST_LIMIT = 20;
  private static final int HEAD_START_MS = 400;
  private static final int LONGEST_ANSWER = 256 << 10;
  private static final Pattern ANSWER = Pattern.compile("(?s)\\S+ (200|404).*?\r\n\r\n(.*)");
  private static final IOException SILENT = new IOException("no answer");

  private final Network network;
  private final Scope within;
  private final Consumer<String> waitingFor;
  private final Runnable then;
  private final int addresses;
  private final int mayFail;
  private final double began = Loop.now();

  /** The latest failure of each address that has not answered. */
  private final Map<String, IOException> failed = new LinkedHashMap<>();

  public Asking(Network network, Scope within, Consumer<String> waitingFor, Runnable then) {
    this.network = network;
    this.within = within;
    this.waitingFor = waitingFor;
    this.then = then;
    List<String> addrs = new ArrayList<>(network.access().addrs());
    Collections.shuffle(addrs);
    addrs.forEach(addr -> failed.put(addr, SILENT));
    addresses = failed.size();
    mayFail = addresses - Math.min(addresses / 2 + 1, MOST_ANSWERS);
  }

  public void start() {
    if (network.access().tls() && addresses > 1) {
      new Round(SILENT_AFTER).proceed();
    } else {
      then.run();
    }
  }

  /** Says whether a failure shows that no door of the cluster is at the address. */
  private static boolean isAbsent(IOException failure) {
    return failure instanceof ConnectException
        || failure instanceof UnknownHostException
        || (failure != null && failure.getCause() instanceof CertificateException);
  }

  private boolean restAreAbsent() {
    return failed.values().stream().allMatch(Asking::isAbsent);
  }

  /** It grows with the wait so far, so that a fleet's tries soon cost less than doors can serve. */
  private double pause() {
    double longest = restAreAbsent() ? LONGEST_PAUSE_IF_ABSENT : LONGEST_PAUSE;
    return LEAST_PAUSE + Pauses.between(0, Math.min(Loop.now() - began, longest));
  }

  private boolean knowsEnough() {
    return failed.size() <= mayFail || (failed.size() < addresses && restAreAbsent());
  }

  /** Asks as many at once as must still answer, and one more after each gap with no news. */
  private final class Round {
    private final Scope scope = within.child();
    private final Queue<String> unasked = new ArrayDeque<>(failed.keySet());
    private final double limit;
    private Scope gap = scope.child();
    private int running;
    private int spares;

    Round(double limit) {
      this.limit = limit;
    }

    void proceed() {
      if (failed.size() <= mayFail || running + unasked.size() == 0) {
        scope.finish(this::end);
        return;
      }
      while (!unasked.isEmpty() && running < failed.size() - mayFail + spares) {
        running++;
        ask(unasked.remove());
      }
      gap.cancel();
      gap = scope.child();
      gap.after(
          GAP,
          () -> {
            spares++;
            scope.soon(this::proceed);
          });
    }

    private void end() {
      if (knowsEnough()) {
        within.run(then);
      } else {
        waitingFor.accept("too few addresses say which certificates are revoked: " + failed);
        within.after(pause(), () -> new Round(Math.min(2 * limit, LONGEST_LIMIT)).proceed());
      }
    }

    private void ask(String addr) {
      Scope question = scope.child();
      Consumer<IOException> ended =
          failure ->
              question.finish(
                  () -> {
                    running--;
                    failed.compute(addr, (same, earlier) -> failure);
                    scope.soon(this::proceed);
                  });
      question.after(limit, () -> ended.accept(SILENT));
      Loop loop = network.loop();
      loop.when(
          network.names().findInTurn(addr),
          (ips, unknown) -> {
            Runnable next =
                unknown == null
                    ? () -> dial(question, addr, ips, ended)
                    : () -> ended.accept(new UnknownHostException(Connection.describe(unknown)));
            loop.post(() -> question.run(next));
          });
    }
  }

  /** Asks at the first of a name's addresses that takes a connection. */
  private void dial(
      Scope question, String addr, List<InetAddress> ips, Consumer<IOException> ended) {
    SocketChannel channel;
    try {
      channel = SocketChannel.open();
    } catch (IOException failure) {
      ended.accept(failure);
      return;
    }
    Loop loop = network.loop();
    question.onCancel(() -> loop.help(() -> hangUp(channel)));
    List<InetAddress> rest = ips.subList(1, ips.size());
    loop.help(
        () -> {
          IOException failure =
              fetch(channel.socket(), addr, ips.get(0), rest.isEmpty() ? 0 : HEAD_START_MS);
          boolean unreached =
              failure instanceof SocketException || failure instanceof SocketTimeoutException;
          // The name is absent only if all of its addresses are.
          Consumer<IOException> restEnded = last -> ended.accept(isAbsent(last) ? failure : last);
          Runnable next =
              unreached && !rest.isEmpty()
                  ? () -> dial(question, addr, rest, restEnded)
                  : () -> ended.accept(failure);
          loop.post(() -> question.run(next));
        });
  }

  private static void hangUp(SocketChannel channel) {
    try {
      channel.close();
    } catch (IOException expected) {
      // Nothing more is wanted of it.
    }
  }

  /**
   * Returns null once it has an answer. It hears any node, or a revoked one could keep the sound
   * ones from being heard by calling them revoked.
   */
  private IOException fetch(Socket plain, String addr, InetAddress ip, int connectMs) {
    try {
      plain.setTcpNoDelay(true);
      plain.connect(new InetSocketAddress(ip, Access.portOf(addr)), connectMs);
      SSLSocket socket = network.trust().secure(plain, addr);
      socket
          .getOutputStream()
          .write(("GET /revoked HTTP/1.0\r\nHost: " + addr + "\r\n\r\n").getBytes(UTF_8));
      Matcher answer =
          ANSWER.matcher(new String(socket.getInputStream().readNBytes(LONGEST_ANSWER), UTF_8));
      if (!answer.matches()) {
        return new IOException("the door hears no server");
      }
      // With a 404 its release has no list, and so neither has its cluster.
      if (answer.group(1).equals("200")) {
        List<String> holders = answer.group(2).lines().toList();
        network.trust().revoked().learn(Revocations.newBuilder().addAllRevoked(holders).build());
      }
      return null;
    } catch (IOException failure) {
      return failure;
    }
  }
}
