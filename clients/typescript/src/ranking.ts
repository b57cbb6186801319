import { connect } from "node:net";
import type { Directory } from "./directory.js";
import { names } from "./names.js";

const FIRST_EJECTION_MS = 4000;
const LONGEST_EJECTION_MS = 60_000;
const FULL_FOR_MS = 300_000;
// A door is far if its round trip is over twice the nearest one's, and this much more.
const SAME_SITE_MS = 1;
const LONGEST_TRIP_MS = 400;
// Node cannot ask the kernel, and its own timing includes any wait for this process to run.
const TIMINGS = 3;
const GATEWAYS_IN_A_ROUND = 3;

/** A door's tier is the sum of what speaks against it. */
export const Tier = { far: 1, outOfZone: 2, unlisted: 4, unknown: 8 } as const;

class History {
  tripMs = 0;
  ejectionMs = 0;
  ejectedTo = -Infinity;

  /** The draw orders the doors of a tier. */
  constructor(public draw = Math.random()) {}
}

/** Orders a cluster's doors for one client, by the rules of the Go client. See journal/standby-connections.md. */
export class Ranking {
  readonly #directory: Directory;
  readonly #history = new Map<string, History>();

  constructor(directory: Directory) {
    this.#directory = directory;
  }

  #of(addr: string): History {
    const history = this.#history.get(addr) ?? new History();
    this.#history.set(addr, history);
    return history;
  }

  /** Puts a door last for a while, and for twice as long each time that it fails again. */
  eject(addr: string, forLong = false): void {
    const [h, now] = [this.#of(addr), performance.now()];
    if (forLong) h.ejectionMs = LONGEST_EJECTION_MS;
    else if (now - h.ejectedTo >= LONGEST_EJECTION_MS) h.ejectionMs = FIRST_EJECTION_MS;
    else if (now >= h.ejectedTo) h.ejectionMs = Math.min(2 * h.ejectionMs, LONGEST_EJECTION_MS);
    h.ejectedTo = now + h.ejectionMs;
  }

  /** Puts a door that has no room last for minutes, since all of its other clients would keep asking too. */
  noteFull(addr: string): void {
    this.#of(addr).ejectedTo = performance.now() + FULL_FOR_MS;
  }

  /** Returns the client's own door and those that are not ejected, best first. */
  tiers(own = ""): { addr: string; tier: number }[] {
    const { listed, servers, zones, settings } = this.#directory;
    const addrs = this.#directory.addrs.filter((addr) => addr === own || performance.now() >= this.#of(addr).ejectedTo);
    const nearestMs = Math.min(...addrs.filter((addr) => listed.includes(addr)).map((addr) => this.#of(addr).tripMs));
    const ranked = addrs.map((addr) => {
      let tier = 0;
      if (!listed.includes(addr)) tier += servers.includes(addr) ? Tier.unlisted : Tier.unknown;
      if (!settings.zone || zones[addr] !== settings.zone) {
        tier += Tier.outOfZone + (this.#of(addr).tripMs > 2 * nearestMs + SAME_SITE_MS ? Tier.far : 0);
      }
      return { addr, tier };
    });
    return ranked.sort((a, b) => a.tier - b.tier || this.#of(a.addr).draw - this.#of(b.addr).draw);
  }

  /** Ranks the first door that answered above its equals, if they were all given and so had the same chance. */
  settleFor(own: string): void {
    const tiers = this.tiers(own);
    const equals = tiers.filter(({ tier }) => tier === tiers.find(({ addr }) => addr === own)?.tier);
    if (!equals[0] || !equals.every(({ addr }) => this.#directory.settings.addrs.includes(addr))) return;
    const [a, b] = [this.#of(own), this.#of(equals[0].addr)];
    [a.draw, b.draw] = [b.draw, a.draw];
  }

  /** Times the two best doors, and all the others if those are not near. One that is not timed counts as near. */
  async measure(own: string): Promise<void> {
    const { addrs, settings } = this.#directory;
    for (const [addr, { draw }] of this.#history) if (!addrs.includes(addr)) this.#history.set(addr, new History(draw));
    for (const most of [2, Infinity]) {
      const listed = this.tiers(own).filter(({ tier }) => tier < Tier.unlisted);
      const untimed = listed.slice(0, most).filter(({ addr, tier }) => tier > 0 && this.#of(addr).tripMs === 0);
      if (settings.discover && listed.length > 1 && listed.slice(0, 2).some((door) => untimed.includes(door))) {
        await Promise.all(untimed.map(({ addr }) => this.#time(addr)));
      }
    }
  }

  /** Returns the best door, unless it was not given and takes no connection, as where its address is translated. */
  async first(): Promise<string | undefined> {
    await this.measure("");
    const isReached = (addr: string) => this.#directory.settings.addrs.includes(addr) || this.#of(addr).tripMs > 0;
    const best = this.tiers()[0]?.addr;
    if (best && !isReached(best)) await this.#time(best);
    return this.tiers().find(({ addr }) => isReached(addr))?.addr;
  }

  async #time(addr: string): Promise<void> {
    let tripMs = await timeConnecting(addr);
    for (let n = 1; n < TIMINGS && SAME_SITE_MS < tripMs && tripMs < Infinity; n++) {
      tripMs = Math.min(tripMs, await timeConnecting(addr));
    }
    if (tripMs < Infinity) this.#of(addr).tripMs = tripMs;
    else this.eject(addr);
  }

  /**
   * Lists the addresses to try after a door has failed. Gateways fail in groups, and their list is from before the
   * failure. So after one of them come the servers, most of which are up whenever the cluster works. If the door is
   * cut off from the leader, its zone comes last.
   */
  round(leaving: string, hurried: boolean, cutOff: boolean): string[] {
    const { addrs, servers, gateways, settings, zones } = this.#directory;
    const failedAt = (addr: string) => Math.max(this.#of(addr).ejectedTo - this.#of(addr).ejectionMs, 0);
    const inOrder = new Set([
      ...this.tiers().map(({ addr }) => addr),
      ...addrs.sort((a, b) => failedAt(a) - failedAt(b)),
    ]);
    inOrder.delete(leaving);
    const isServer = (addr: string) => (servers.length > 0 ? servers : settings.addrs).includes(addr);
    const beside = (addr: string) => Number(cutOff && addr in zones && zones[addr] === zones[leaving]);
    const zoneLast = (some: string[]) => some.sort((a, b) => beside(a) - beside(b));
    const others = zoneLast([...inOrder])
      .filter((addr) => !isServer(addr))
      .slice(0, hurried ? 1 : GATEWAYS_IN_A_ROUND);
    const first = others.splice(0, gateways.includes(others[0] ?? "") ? 1 : 0);
    return zoneLast([...first, ...[...inOrder].filter(isServer), ...others]);
  }
}

/** Returns how long a bare TCP connection takes to make, which is for ever if it fails. */
function timeConnecting(addr: string): Promise<number> {
  const colon = addr.lastIndexOf(":");
  const [host, port] = [addr.slice(0, colon).replace(/^\[|\]$/g, ""), Number(addr.slice(colon + 1))];
  return new Promise((resolve) => {
    const socket = connect({ host, port, lookup: names.lookup, timeout: LONGEST_TRIP_MS });
    let began = performance.now();
    const end = (ms: number) => {
      socket.destroy();
      resolve(ms);
    };
    socket.on("lookup", () => {
      began = performance.now();
    });
    socket.on("connect", () => end(performance.now() - began));
    socket.on("timeout", () => end(Infinity)).on("error", () => end(Infinity));
  });
}
