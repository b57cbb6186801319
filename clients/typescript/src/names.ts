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
  /** For each door, the addresses that have had a turn, with the latest last. */
  readonly #turns = new Map<string, string[]>();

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
  readonly lookup = this.#lookupFrom((known) => known[0]);

  /**
   * Is the same for all the sockets of one visit to a door. Each visit begins at the address that has waited longest for
   * its turn, in whatever order the name server answers. The kernel of a hung process still takes connections, so the
   * first address would win every time.
   */
  nextLookup(addr: string): LookupFunction {
    let first: LookupAddress | undefined;
    return this.#lookupFrom((known) => {
      first = known.find(({ address }) => address === first?.address) ?? this.#takeTurn(addr, known);
      return first;
    });
  }

  #takeTurn(addr: string, known: LookupAddress[]): LookupAddress | undefined {
    const had = this.#turns.get(addr) ?? [];
    const [first, ...rest] = [...known].sort((a, b) => had.indexOf(a.address) - had.indexOf(b.address));
    const others = had.filter((each) => rest.some(({ address }) => address === each));
    if (first) this.#turns.set(addr, [...others, first.address]);
    return first;
  }

  #lookupFrom(choose: (known: LookupAddress[]) => LookupAddress | undefined): LookupFunction {
    return (host, { all }, done) => {
      this.addresses(host).then(
        (known) => {
          const first = choose(known);
          if (first && !all) done(null, first.address, first.family);
          else done(null, first ? [...new Set([first, ...known])] : []);
        },
        (error) => done(error, []),
      );
    };
  }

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
