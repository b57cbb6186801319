/**
 * The frames and datagrams in which appends and renewals go to a door, and the rules for sending
 * appends. Nothing here has a clock, a thread or a socket. The Go packages {@code
 * internal/net/wire} and {@code internal/net/datagram} define the formats, and the tests check
 * cases that they have recorded.
 */
package io.github.driftproof.internal.frames;
