import type { ClusterStatus } from "./gen/driftproof/v1/driftproof_pb.js";
import { names } from "./names.js";
import type { Settings } from "./settings.js";

export const CLUSTER_HEADER = "driftproof-cluster";
export const FOUNDING_HEADER = "driftproof-founding";
const GATEWAYS_IN_A_ROUND = 3;
const MOST_SERVERS = 5;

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
  #servers: string[] = [];

  constructor(settings: Settings) {
    this.settings = settings;
    this.cluster = settings.cluster;
  }

  headers(): Record<string, string> {
    return {
      ...this.settings.authorization(),
      ...(this.cluster && { [CLUSTER_HEADER]: this.cluster }),
      ...(this.founding && { [FOUNDING_HEADER]: this.founding }),
    };
  }

  /** Notes that another cluster has answered at the address, and says whether that is so of every address. */
  addStranger(addr: string): boolean {
    this.strangers.add(addr);
    return [...this.gateways, ...this.#servers, ...this.settings.addrs].every((each) => this.strangers.has(each));
  }

  learn(status: ClusterStatus): void {
    this.version = Math.max(this.version, status.clusterVersion);
    const { addrs, discover } = this.settings;
    const usable = (addr: string) => addrs.includes(addr) || (discover && !this.settings.objection(addr));
    this.gateways = status.gateways.filter(usable);
    this.#servers = serversOf(status).filter(usable);
    for (const addr of this.#servers) names.prepare(addr);
  }

  /** Lists the servers, or what may be servers, and a few other doors. */
  vigil(): { servers: string[]; others: string[] } {
    const { addrs } = this.settings;
    const servers = this.#servers.length > 0 ? shuffled(this.#servers) : shuffled(addrs).slice(0, MOST_SERVERS);
    const others = [...new Set([...this.gateways, ...addrs])].filter((addr) => !servers.includes(addr));
    return { servers, others: shuffled(others).slice(0, GATEWAYS_IN_A_ROUND) };
  }

  /**
   * Lists the addresses to try after a door has failed. Gateways fail in groups, and their list is from before the
   * failure. So after one of them come the servers, most of which are up whenever the cluster works.
   */
  round(leaving: string): string[] {
    const others = (addrs: readonly string[]) => shuffled(addrs.filter((addr) => addr !== leaving));
    const gateways = others(this.gateways).slice(0, GATEWAYS_IN_A_ROUND);
    const rest = this.settings.addrs.filter((addr) => !this.gateways.includes(addr) && !this.#servers.includes(addr));
    return [...gateways.slice(0, 1), ...others(this.#servers), ...gateways.slice(1), ...others(rest)];
  }
}

export function serversOf(status: ClusterStatus): string[] {
  return status.members.map(({ member }) => member?.doorAddr ?? "");
}

function shuffled(addrs: readonly string[]): string[] {
  const keyed = addrs.map((addr) => ({ addr, key: Math.random() }));
  return keyed.sort((a, b) => a.key - b.key).map(({ addr }) => addr);
}
