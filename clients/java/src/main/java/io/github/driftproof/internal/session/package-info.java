/**
 * Sessions, leases and appends, by the rules for a client in docs/reference/http-api.md. Every
 * method needs the loop's lock, unless it says otherwise. This is not public API.
 */
package io.github.driftproof.internal.session;
