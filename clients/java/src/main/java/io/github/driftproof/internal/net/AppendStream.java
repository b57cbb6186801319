package io.github.driftproof.internal.net;

import com.google.protobuf.ByteString;
import io.github.driftproof.internal.core.Joined;
import io.github.driftproof.internal.frames.Credit;
import io.github.driftproof.v1.AppendManyResponse;
import io.github.driftproof.v1.Session;
import java.util.List;
import java.util.Optional;

/**
 * Carries requests of many batches to a door, which answers them in order. It lasts as long as the
 * scope in which it was opened. Every method needs the loop's lock.
 */
public interface AppendStream {
  /** Hears from a stream, under the lock. */
  interface Listener {
    void replied(AppendManyResponse reply, Credit credit);

    /** The stream has ended, with the service's refusal or a {@link NoAnswer}. */
    void broken(RuntimeException failure);

    /** The door has had all that was sent for some seconds, and has answered none of it. */
    void held();

    /** The stream may be outdated, or the slots may have moved. */
    void changed();
  }

  /** Sends batches that have been taken. They are coded outside the lock. */
  void send(Session session, List<Joined> batches);

  /** Returns how many requests may be unanswered. */
  int mostRequests();

  /** Returns the credit before any answer. */
  int firstCredit();

  /** Returns the storage set of each slot, if the door has told them. Set 0 has any others. */
  Optional<ByteString> slotSets();

  /** Says whether a new stream would cost the door less. */
  boolean isOutdated();
}
