/**
 * The client of Driftproof, which grants fenced leases on shards and numbers the events appended to
 * each. Begin with {@link io.github.driftproof.Client}.
 *
 * <p>Calls wait through failovers and outages, and an interrupt ends any wait. A failure is an
 * unchecked {@link io.github.driftproof.DriftproofException}. No argument may be null. Every type
 * is safe for concurrent use, unless it says otherwise.
 *
 * <p>A client's futures are completed in order, by a thread that does nothing else. Code that you
 * attach to one cannot hold up a renewal, but it does hold up the other futures, so give slow work
 * an executor of its own.
 */
package io.github.driftproof;
