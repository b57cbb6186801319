package io.github.driftproof.internal.net;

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
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Finds out which certificates are revoked before a new client sends its key, by the rules of the
 * Go client. Only the given addresses count, since a revoked node would list another. See
 * journal/asking-before-the-key.md.
 */
public final class Inquiry {
  /** It needs the answers of most addresses, or so many, since some may be revoked nodes. */
  private static final int MOST_ANSWERS = 3;

  private static final double GAP = 0.5;
  private static final double ASK_AGAIN = 1;
  private static final double LIMIT = 10;
  private static final double LONGEST_PAUSE = 60;
  private static final double LONGEST_PAUSE_IF_REFUSED = 2;
  private static final int HEAD_START_MS = 400;
  private static final IOException SILENT = new IOException("no answer");

  private static final class Source {
    final String addr;
    int asks;
    int running;
    Bulletin answer;
    IOException failure = SILENT;

    Source(String addr) {
      this.addr = addr;
    }

    @Override
    public String toString() {
      return addr + "=" + failure;
    }
  }

  private final Network network;
  private final Scope scope;
  private final Consumer<String> waitingFor;
  private final List<Source> sources = new ArrayList<>();
  private final double began = Loop.now();

  /** It is 0 for a single address, which is asked only where the doors are. */
  private final int enough;

  /** The client is running, and goes on even with no answer. */
  private final boolean again;

  private final double askGap;

  private Runnable then;
  private Scope gap;
  private double askedAt = began;

  /** From then until it asks any address again. */
  private double pause;

  /** For how long the doors say that they may be busy. */
  private double crowd;

  private int running;

  /** Begins that of a new client. */
  public Inquiry(Network network, Scope within, Consumer<String> waitingFor) {
    this(network, within, waitingFor, network.access().addrs(), false);
    Collections.shuffle(sources);
  }

  private Inquiry(
      Network network,
      Scope within,
      Consumer<String> waitingFor,
      List<String> addrs,
      boolean again) {
    this.network = network;
    this.waitingFor = waitingFor;
    this.again = again;
    scope = within.child();
    gap = scope.child();
    addrs.stream().distinct().map(Source::new).forEach(sources::add);
    enough = sources.size() > 1 && !again ? Math.min(sources.size() / 2 + 1, MOST_ANSWERS) : 0;
    askGap = again ? Math.min(GAP, network.lease() / 6 / sources.size()) : GAP;
  }

  /**
   * Has a running client ask other doors in turn before its key goes to an address, until one that
   * hears a leader has answered. That takes at most 1.5 s, and at most a sixth of the lease. It
   * needs the loop's lock.
   */
  static void askAgain(Network network, String addr, Runnable then) {
    List<String> others = network.directory().doorsToAskAgain(addr);
    if (others.isEmpty()) {
      then.run();
    } else {
      new Inquiry(network, network.loop().root(), obstacle -> {}, others, true).start(then);
    }
  }

  public void start(Runnable next) {
    then = next;
    if (network.access().tls() && (enough > 0 || again || network.directory().discovers())) {
      proceed();
    } else {
      scope.finish(then);
    }
  }

  /** Lists the addresses that were asked in vain. */
  public List<String> unanswered() {
    return sources.stream()
        .filter(source -> enough > 0 && source.asks > 0 && source.answer == null)
        .filter(source -> source.running == 0 || crowd < GAP)
        .map(source -> source.addr)
        .toList();
  }

  /** Returns an answer whose list of doors the client can go by. */
  public Optional<Bulletin> about(String cluster) {
    return sources.stream()
        .map(source -> source.answer)
        .filter(Objects::nonNull)
        .filter(each -> each.isCurrent() && each.cluster().equals(cluster) && !isRevoked(each))
        .findFirst();
  }

  private boolean isRevoked(Bulletin answer) {
    return network.trust().revoked().has(answer.signer());
  }

  private boolean isOfSoundNode(Bulletin answer) {
    return !isRevoked(answer)
        && (answer.signer().isEmpty() || answer.cluster().equals(network.directory().cluster()));
  }

  private double dueFor(Source next) {
    double more = next.running > 0 ? ASK_AGAIN + 2 * pause : pause;
    return askedAt + askGap + crowd + (enough > 0 && next.asks > 0 ? more : 0);
  }

  /** Says whether each address has had its chance, if the client can do with no answer. */
  private boolean givesUp(double now) {
    return enough == 0
        && sources.stream().allMatch(source -> source.asks > 0)
        && (running == 0 || now >= askedAt + askGap);
  }

  private void proceed() {
    List<Source> open = sources.stream().filter(source -> source.answer == null).toList();
    boolean restRefuse =
        open.stream().allMatch(source -> source.failure instanceof ConnectException);
    int counted = sources.size() - open.size();
    double now = Loop.now();
    if (givesUp(now) || (counted > 0 && (counted >= enough || restRefuse))) {
      scope.finish(then);
      return;
    }
    if (enough > 0) {
      waitingFor.accept("too few addresses say which certificates are revoked: " + open);
    }
    Source next = Collections.min(open, Comparator.comparingInt(source -> source.asks));
    double due = dueFor(next);
    if (now < due && (next.asks > 0 || running >= Math.max(enough - counted, 1))) {
      gap.cancel();
      gap = scope.child();
      gap.after(due - now, () -> scope.soon(this::proceed));
      return;
    }
    // A pause grows with the wait so far, so that a fleet's tries soon cost less than doors can
    // serve.
    double longest = restRefuse ? LONGEST_PAUSE_IF_REFUSED : LONGEST_PAUSE;
    askedAt = now;
    pause = Pauses.between(0, Math.min((now - began) / open.size(), longest));
    next.asks++;
    ask(next);
    proceed();
  }

  private void ask(Source source) {
    Scope question = scope.child();
    BiConsumer<Bulletin, IOException> ended =
        (answer, failure) -> question.finish(() -> take(source, answer, failure));
    running++;
    source.running++;
    question.after(LIMIT, () -> ended.accept(null, SILENT));
    Loop loop = network.loop();
    loop.when(
        network.names().findInTurn(source.addr),
        (ips, unknown) -> {
          Runnable next =
              unknown == null
                  ? () -> dial(question, source.addr, ips, ended)
                  : () ->
                      ended.accept(null, new UnknownHostException(Connection.describe(unknown)));
          loop.post(() -> question.run(next));
        });
  }

  private void take(Source source, Bulletin answer, IOException failure) {
    running--;
    source.running--;
    if (answer == null) {
      source.failure = failure;
    } else if (source.answer == null && (!again || isOfSoundNode(answer))) {
      source.answer = !again || answer.isCurrent() ? answer : null;
      crowd = again ? 0 : Math.max(crowd, Math.min(answer.crowd(), LIMIT));
      List<String> holders = answer.all("revoked");
      network.trust().revoked().learn(Revocations.newBuilder().addAllRevoked(holders).build());
    }
    scope.soon(this::proceed);
  }

  /** Asks at the first of a name's addresses that takes a connection. */
  private void dial(
      Scope question, String addr, List<InetAddress> ips, BiConsumer<Bulletin, IOException> ended) {
    Loop loop = network.loop();
    List<InetAddress> rest = ips.subList(1, ips.size());
    var at = new InetSocketAddress(ips.get(0), Access.portOf(addr));
    loop.help(
        () -> {
          Runnable next;
          try {
            Bulletin answer = fetch(question, addr, at, rest.isEmpty() ? 0 : HEAD_START_MS);
            next = () -> ended.accept(answer, SILENT);
          } catch (IOException failure) {
            boolean unreached =
                failure instanceof SocketException || failure instanceof SocketTimeoutException;
            // The name refuses only if all of its addresses do.
            BiConsumer<Bulletin, IOException> restEnded =
                (answer, last) ->
                    ended.accept(answer, last instanceof ConnectException ? failure : last);
            next =
                unreached && !rest.isEmpty()
                    ? () -> dial(question, addr, rest, restEnded)
                    : () -> ended.accept(null, failure);
          }
          Runnable step = next;
          loop.post(() -> question.run(step));
        });
  }

  /** Returns null if a single address gives no bulletin. This blocks. */
  private Bulletin fetch(Scope question, String addr, InetSocketAddress at, int connectMs)
      throws IOException {
    try (Socket plain = connect(question, at, connectMs)) {
      Bulletin answer = Bulletin.askInTheClear(plain, addr, network.trust());
      if (answer != null || (enough == 0 && !again)) {
        return answer;
      }
    }
    try (Socket plain = connect(question, at, connectMs)) {
      return Bulletin.askOverTls(plain, addr, network.trust());
    }
  }

  /** Returns a socket that is closed when the question ends. */
  private Socket connect(Scope question, InetSocketAddress at, int connectMs) throws IOException {
    SocketChannel channel = SocketChannel.open();
    Loop loop = network.loop();
    loop.post(() -> question.onCancel(() -> loop.help(() -> hangUp(channel))));
    Socket plain = channel.socket();
    plain.setTcpNoDelay(true);
    plain.connect(at, connectMs);
    return plain;
  }

  private static void hangUp(SocketChannel channel) {
    try {
      channel.close();
    } catch (IOException expected) {
      // Nothing more is wanted of it.
    }
  }
}
