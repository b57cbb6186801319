/**
 * Reads one stream, or many through the feed. Pages are parsed on the program's thread. This is not
 * public API.
 */
package io.github.driftproof.internal.read;
