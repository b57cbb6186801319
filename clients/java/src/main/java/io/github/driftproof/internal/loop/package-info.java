/** A client's thread, its lock, and work that can be cancelled. This is not public API. */
package io.github.driftproof.internal.loop;
