/**
 * The client's rules, with no thread, socket or timer. Times are arguments, in seconds unless a
 * name says otherwise. This is not public API.
 */
package io.github.driftproof.internal.core;
