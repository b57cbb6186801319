import type { Bulletin } from "./bulletin.js";
import type { ClusterStatus } from "./gen/driftproof/v1/driftproof_pb.js";
import { names } from "./names.js";
import type { Settings } from "./settings.js";

export const CLUSTER_HEADER = "driftproof-cluster";
export const FOUNDING_HEADER = "driftproof-founding";
// A load balancer may lead to a stranger now and then.
const REPLACED_AFTER_MS = 5000;
// A client that reaches a door learns of revocations more often than this.
const UNHEARD_FOR_MS = 30_000;

/** What a client knows of its cluster: the id, the doors' addresses, and how to be let in. */
export class Directory {
  /** The cluster's, as far as it is known. */
  version = 0;
  readonly settings: Settings;
  cluster: string;
  /** Tells the cluster from one that is founded again under its id. */
  founding = "";
  gateways: string[] = [];
  /** The addresses at which another cluster last answered. */
  readonly strangers = new Set<string>();
  servers: string[] = [];
  zones: Record<string, string> = {};
  /** Since when only strangers have answered. */
  #estrangedAt: number | undefined;
  #learnedAt = Infinity;

  constructor(settings: Settings) {
    this.settings = settings;
    this.cluster = settings.cluster;
  }

  get addrs(): string[] {
    return [...new Set([...this.gateways, ...this.servers, ...this.settings.addrs])];
  }

  /** The doors that clients should spread over. */
  get listed(): readonly string[] {
    if (this.gateways.length > 0) return this.gateways;
    return this.settings.discover && this.servers.length > 0 ? this.servers : this.settings.addrs;
  }

  headers(): Record<string, string> {
    return {
      ...this.settings.authorization(),
      ...(this.cluster && { [CLUSTER_HEADER]: this.cluster }),
      ...(this.founding && { [FOUNDING_HEADER]: this.founding }),
    };
  }

  /**
   * Any other address may lead to another door each time. Gateways may all advertise their load balancer's, so theirs
   * count only if the client has found others to try.
   */
  namesANode(addr: string): boolean {
    const { gateways, servers, settings } = this;
    return servers.includes(addr) || (settings.discover && gateways.length > 1 && gateways.includes(addr));
  }

  /**
   * Returns whom to ask before the key goes to an address, if the client may have missed a revocation. Servers are
   * seldom revoked, but a client may reach only gateways.
   */
  doorsToAskAgain(addr: string): string[] {
    if (!this.settings.tls || performance.now() - this.#learnedAt < UNHEARD_FOR_MS) return [];
    const others = shuffled(this.addrs.filter((other) => other !== addr));
    const servers = others.filter((other) => this.servers.includes(other));
    const gateways = others.filter((other) => !servers.includes(other));
    return [...servers.slice(0, 2), ...gateways, ...servers.slice(2)].slice(0, 3);
  }

  noteOwn(addr: string): void {
    this.strangers.delete(addr);
    this.#estrangedAt = undefined;
  }

  /** Notes that another cluster has answered at the address, and says whether to give up on the client's own. */
  addStranger(addr: string): boolean {
    this.strangers.add(addr);
    const isStranger = (each: string) => this.strangers.has(each);
    if (this.version === 0) return this.addrs.every(isStranger); // it has never reached its own
    this.#estrangedAt ??= performance.now();
    const servers = this.settings.discover && this.servers.length > 0 ? this.servers : this.settings.addrs;
    return (
      2 * servers.filter(isStranger).length > servers.length &&
      performance.now() - this.#estrangedAt >= REPLACED_AFTER_MS
    );
  }

  learn(status: ClusterStatus): void {
    this.#learnedAt = performance.now();
    this.version = Math.max(this.version, status.clusterVersion);
    this.#list(status.gateways, serversOf(status), status.doorZones);
    for (const holder of status.revocations?.revoked ?? []) this.settings.revoked.add(holder);
    for (const holder of status.revocations?.readmitted ?? []) this.settings.revoked.delete(holder);
  }

  learnFrom(bulletin: Bulletin): void {
    const servers = bulletin.all("server");
    const gateways = bulletin.all("door").filter((addr) => !servers.includes(addr));
    this.#list(gateways, servers, Object.fromEntries(bulletin.all("zone").map((line) => line.split(/ (.*)/))));
  }

  #list(gateways: string[], servers: string[], zones: Record<string, string>): void {
    const { addrs, discover } = this.settings;
    const usable = (addr: string) => addrs.includes(addr) || (discover && !this.settings.objection(addr));
    [this.gateways, this.servers, this.zones] = [gateways.filter(usable), servers.filter(usable), zones];
    for (const addr of this.servers) names.prepare(addr);
  }
}

export function serversOf(status: ClusterStatus): string[] {
  return status.members.map(({ member }) => member?.doorAddr ?? "");
}

export function shuffled(addrs: readonly string[]): string[] {
  const order: string[] = [];
  for (const addr of addrs) order.splice(Math.floor(Math.random() * (order.length + 1)), 0, addr);
  return order;
}
