/**
 * Lets a worker prove that an earlier one on its machine is dead. journal/java-client.md has the
 * argument. This is not public API.
 */
package io.github.driftproof.internal.identity;
