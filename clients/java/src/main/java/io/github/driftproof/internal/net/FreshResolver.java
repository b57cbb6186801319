package io.github.driftproof.internal.net;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;

/**
 * Gets recent addresses from the JVM, which keeps each answer for 30 s. That is longer than a
 * lease, and the setting belongs to the program. The JVM tells upper case from lower and name
 * servers do not, so this changes the name's spelling every second.
 */
record FreshResolver(Names.Resolver jvm, LongSupplier nanos) implements Names.Resolver {
  /** The spellings of so many letters last until the first has left the JVM's cache. */
  private static final int LETTERS = 5;

  @Override
  public InetAddress[] resolve(String host) throws UnknownHostException {
    try {
      return jvm.resolve(host.contains(":") ? host : respell(host));
    } catch (UnknownHostException unknown) {
      // With musl, the file of hosts does tell the cases apart.
      return jvm.resolve(host);
    }
  }

  private String respell(String host) {
    char[] name = host.toCharArray();
    int[] letters =
        IntStream.range(0, name.length)
            .filter(i -> Character.isLetter(name[i]))
            .limit(LETTERS)
            .toArray();
    // A name with fewer letters keeps each spelling for longer.
    long turn = TimeUnit.NANOSECONDS.toSeconds(nanos.getAsLong()) >> (LETTERS - letters.length);
    for (int bit = 0; bit < letters.length; bit++) {
      char letter = name[letters[bit]];
      name[letters[bit]] =
          (turn >> bit & 1) == 0 ? Character.toLowerCase(letter) : Character.toUpperCase(letter);
    }
    return new String(name);
  }
}
