/**
 * Keeps a client at a door that works. This is not public API.
 *
 * <p>A late answer causes no resend and no dial, only a probe of the present door. If that fails,
 * the standby is probed, and the client moves once the standby has done better twice. Only if it
 * does not does the client dial other doors. Only a move makes it send its requests again.
 * journal/standby-connections.md has the reasons.
 */
package io.github.driftproof.internal.doors;
