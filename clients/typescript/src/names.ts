import { ADDRCONFIG, type LookupAddress } from "node:dns";
import { lookup } from "node:dns/promises";
import { isIP, type LookupFunction } from "node:net";
import { within } from "./waiting.js";

// A sound name server is quicker, so a door that has moved is found at the first try.
const FRESH_WAIT_MS = 50;

type Resolve = (host: string) => Promise<LookupAddress[]>;

/**
 * Keeps a slow name server from holding up a change of door. A lookup runs to its end whoever waits, and meanwhile the
 * last answer serves.
 */
export class Names {
  readonly #resolve: Resolve;
  readonly #known = new Map<string, LookupAddress[]>();
  readonly #lookups = new Map<string, Promise<unknown>>();

  constructor(resolve: Resolve = (host) => lookup(host, { all: true, hints: ADDRCONFIG })) {
    this.#resolve = resolve;
  }

  prepare(addr: string): void {
    const host = addr.slice(0, addr.lastIndexOf(":"));
    if (!host.startsWith("[") && !isIP(host) && !this.#known.has(host)) void this.#lookUp(host);
  }

  async addresses(host: string): Promise<LookupAddress[]> {
    const failure = this.#lookUp(host);
    if (this.#known.has(host)) await within(FRESH_WAIT_MS, failure);
    else await failure;
    const known = this.#known.get(host);
    if (!known) throw await failure;
    return known;
  }

  /** For the options of a socket. */
  readonly lookup: LookupFunction = (host, { all }, done) => {
    this.addresses(host).then(
      (found) => (all || !found[0] ? done(null, found) : done(null, found[0].address, found[0].family)),
      (error) => done(error, []),
    );
  };

  /** Resolves to the error, if there is one. */
  #lookUp(host: string): Promise<unknown> {
    const running =
      this.#lookups.get(host) ??
      this.#resolve(host)
        .then((found) => void this.#known.set(host, found))
        .catch((error: NodeJS.ErrnoException) => {
          if (error.code === "ENOTFOUND") this.#known.delete(host);
          return error;
        })
        .finally(() => this.#lookups.delete(host));
    this.#lookups.set(host, running);
    return running;
  }
}

export const names = new Names();
