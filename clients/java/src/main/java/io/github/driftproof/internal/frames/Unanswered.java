package io.github.driftproof.internal.frames;

import io.github.driftproof.internal.core.Joined;
import io.github.driftproof.v1.AppendManyResponse;
import io.github.driftproof.v1.BatchFailure;
import io.github.driftproof.v1.Code;
import io.github.driftproof.v1.Error;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The batches that one connection or path has sent, by their tags. It gathers each request's acks
 * into the reply that gRPC would have given, so that an answer means the same on either way.
 */
public final class Unanswered {
  /** The batches of one write. */
  public static final class Request {
    private final AppendManyResponse.Builder reply = AppendManyResponse.newBuilder();
    private final List<Joined> batches;
    private final long secret;
    private final boolean[] answered;
    private final int cost;
    private final double sentAt;
    private Credit credit;
    private int left;

    public Request(List<Joined> batches, long secret, double sentAt) {
      this.batches = batches;
      this.secret = secret;
      answered = new boolean[batches.size()];
      this.sentAt = sentAt;
      left = batches.size();
      cost = Joined.costOf(batches);
    }

    public int cost() {
      return cost;
    }

    List<Joined> batches() {
      return batches;
    }

    long secret() {
      return secret;
    }

    double sentAt() {
      return sentAt;
    }

    boolean isAnswered(int index) {
      return answered[index];
    }

    public boolean isAnswered() {
      return left == 0;
    }

    public AppendManyResponse reply() {
      return reply.build();
    }

    /** Returns what came with its last ack. */
    public Credit credit() {
      return credit;
    }

    private void answer(int index, int status, Credit told) {
      left--;
      answered[index] = true;
      credit = told;
      if (told.set() != 0) {
        while (reply.getSetsCount() < batches.size()) {
          reply.addSets(0);
        }
        reply.setSets(index, told.set());
      }
      if (status == STORED) {
        reply.setStored(reply.getStored() + 1);
      } else {
        reply.addFailures(
            BatchFailure.newBuilder()
                .setIndex(index)
                .setError(refusal(status))
                .setSetStopped(status == SET_STOPPED));
      }
    }
  }

  private record Place(Request request, int index) {}

  private static final int STORED = 1;
  private static final int OUT_OF_ORDER = 3;
  private static final int FENCED = 4;
  private static final int CONFLICT = 5;
  private static final int CURSOR_REQUIRED = 6;
  private static final int MISPLACED = 9;
  private static final int SET_STOPPED = 10;

  /** A tag has the client's own number in these bits, and the trip above them. */
  private static final int NUMBER_BITS = 20;

  private static final int NUMBERS = 1 << NUMBER_BITS;
  private static final int UNKNOWN_TRIP = 63;
  private static final double TRIP_LASTS = 1.5;

  private final Map<Integer, Place> places = new HashMap<>();
  private final Link link = new Link();
  private int last;
  private Credit credit = Credit.UNLIMITED;
  private double held;
  private int trip;
  private double timedAt = Double.NEGATIVE_INFINITY;

  /** Returns what stands for a batch's number in its head and its ack. */
  static long seqOf(Joined batch) {
    return batch.save() == 0 ? batch.seq() : 1L << 62 | batch.save();
  }

  /** Rounds the seconds that an append and its answer have spent outside the door. */
  static int tripFor(double seconds) {
    return (int) Math.min(1 + Math.sqrt(Math.max(seconds, 0) * 4e3), UNKNOWN_TRIP - 1);
  }

  /** Any other status pushes the batch back undecided. */
  private static Error.Builder refusal(int status) {
    return switch (status) {
      case OUT_OF_ORDER -> error(Code.CODE_OUT_OF_ORDER, "an earlier batch has not arrived");
      case FENCED -> error(Code.CODE_FENCED, "the token is not the shard's live grant");
      case CONFLICT -> error(Code.CODE_CONFLICT, "the batch's number belongs to another batch");
      case CURSOR_REQUIRED ->
          error(Code.CODE_INVALID, "the stream has a cursor, so every append must carry one");
      case MISPLACED -> error(Code.CODE_INVALID, "an item is for a shard outside the block");
      default -> error(Code.CODE_UNAVAILABLE, "the append was pushed back");
    };
  }

  private static Error.Builder error(Code code, String message) {
    return Error.newBuilder().setCode(code).setMessage(message);
  }

  public boolean isEmpty() {
    return places.isEmpty();
  }

  /** Forgets the batches, so that their acks are passed over. */
  void clear() {
    places.clear();
  }

  /** Writes those of a request's batches that are unanswered. */
  public void send(Request request, FrameWriter out) throws IOException {
    if (places.size() + request.batches.size() >= NUMBERS) {
      throw new IOException("too many appends are unanswered");
    }
    for (int i = 0; i < request.batches.size(); i++) {
      if (!request.answered[i]) {
        out.append(enter(request, i), request.secret, request.batches.get(i));
      }
    }
  }

  /** Gives a batch a tag that no unanswered one has. */
  int enter(Request request, int index) {
    var place = new Place(request, index);
    do {
      last = (last + 1) % NUMBERS;
    } while (places.putIfAbsent(last, place) != null);
    return (request.sentAt - timedAt < TRIP_LASTS ? trip : UNKNOWN_TRIP) << NUMBER_BITS | last;
  }

  public void credited(Credit told) {
    credit = told;
    held = 0;
  }

  public void held(double seconds) {
    held = seconds;
  }

  /** Says whether the ack has completed a request. One that fits no batch is passed over. */
  public boolean acked(FrameReader.Ack ack, double now) {
    Integer number = ack.tag() & NUMBERS - 1;
    Place place = places.get(number);
    if (place == null || !fits(ack, place.request.batches.get(place.index))) {
      return false;
    }
    places.remove(number);
    if (ack.status() == STORED) {
      trip = tripFor(now - place.request.sentAt - held);
      timedAt = now;
      credit = link.paced(credit, held, place.request.sentAt, now);
    }
    place.request.answer(place.index, ack.status(), credit);
    return place.request.isAnswered();
  }

  private static boolean fits(FrameReader.Ack ack, Joined batch) {
    return ack.shard() == batch.outbox().lease().getShardId()
        && ack.token() == batch.outbox().lease().getToken()
        && ack.seq() == seqOf(batch);
  }
}
