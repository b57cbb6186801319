/** Carries gRPC calls to one door. This is not public API. */
package io.github.driftproof.internal.net;
