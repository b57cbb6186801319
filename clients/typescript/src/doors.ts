import { type CallOptions, Code, ConnectError } from "@connectrpc/connect";
import { Connection, type Service } from "./connection.js";
import { closed, type DriftproofError, fromService, invalid, isTemporary, NoAnswerError } from "./errors.js";
import { type ClusterStatus, ErrorSchema } from "./gen/driftproof/v1/driftproof_pb.js";
import type { Settings } from "./settings.js";
import { jitter, pause } from "./waiting.js";

/** How long an answer may take before another door is tried. It doubles, so that a slow cluster is still heard. */
export const FIRST_PATIENCE_MS = 2000;
export const LONGEST_PATIENCE_MS = 12_000;
export const LONGEST_PAUSE_MS = 500;
export const POLL_MS = 3000;
const CLUSTER_HEADER = "driftproof-cluster";

/** Each kind of traffic has a connection of its own, so that renewals never wait behind events. */
type Traffic = "sessions" | "appends" | "reads";

export type Request<T> = (service: Service, options: CallOptions) => Promise<T>;

export interface RequestOptions {
  signal?: AbortSignal | undefined;
  traffic?: Traffic;
  /** How long the service is asked to wait before it answers. */
  waitMs?: number;
}

/** Calls one cluster, and moves to another of its doors when one does not answer. A door is its address. */
export class Doors {
  cluster: string;
  current: string;
  /** Why the last door was left. */
  obstacle = "none has answered";
  readonly #settings: Settings;
  readonly #connections = new Map<string, Connection>();
  readonly #strangers = new Set<string>();
  #addrs: string[];
  #failures = 0;
  #closed = false;

  constructor(settings: Settings) {
    this.#settings = settings;
    this.cluster = settings.cluster;
    this.#addrs = shuffled(settings.addrs);
    this.current = this.#after("");
  }

  #after(door: string): string {
    return this.#addrs[(this.#addrs.indexOf(door) + 1) % this.#addrs.length] ?? door;
  }

  service(door: string, traffic: Traffic): Service {
    if (this.#closed) throw closed();
    const key = `${door} ${traffic}`;
    const connection = this.#connections.get(key) ?? new Connection(door, this.#settings);
    this.#connections.set(key, connection);
    return connection.service;
  }

  headers(): Record<string, string> {
    return { ...this.#settings.authorization(), ...(this.cluster && { [CLUSTER_HEADER]: this.cluster }) };
  }

  /** Moves on from a door that gave no answer, unless another call has done so. */
  leave(door: string, why: string): void {
    if (door !== this.current) return;
    this.obstacle = `${door}: ${why}`;
    this.current = this.#after(door);
    if (++this.#failures === 2 * this.#addrs.length) {
      this.#settings.logger.warn("driftproof: no door answers, and the client keeps trying", { door, why });
    }
  }

  /** Turns a call's failure into the service's refusal, or into NoAnswerError. */
  verdict(door: string, failure: unknown): DriftproofError | NoAnswerError {
    if (this.#closed) return closed();
    const error = ConnectError.from(failure);
    const [reason] = error.findDetails(ErrorSchema);
    const cluster = error.metadata.get(CLUSTER_HEADER);
    if (!reason || isTemporary(reason.code)) {
      this.#strangers.delete(door);
      // A connection that breaks can cause any status, so one counts only if the door sent it.
      const malformed = cluster !== null && error.code === Code.InvalidArgument;
      return malformed ? invalid(error.rawMessage) : new NoAnswerError(error.rawMessage);
    }
    const refusal = fromService(reason);
    if (refusal.code === "wrong_cluster" && cluster !== this.cluster) {
      this.#strangers.add(door);
      if (!this.#addrs.every((addr) => this.#strangers.has(addr))) return new NoAnswerError(refusal.message);
    }
    return refusal;
  }

  /** Sends one copy of a request to one door. */
  async ask<T>(door: string, request: Request<T>, timeoutMs: number, options: RequestOptions): Promise<T> {
    const { signal, traffic = "sessions" } = options;
    signal?.throwIfAborted();
    const service = this.service(door, traffic);
    let reply: T;
    try {
      reply = await request(service, {
        timeoutMs: Math.ceil(timeoutMs),
        headers: this.headers(),
        ...(signal && { signal }),
      });
    } catch (failure) {
      signal?.throwIfAborted();
      throw this.verdict(door, failure);
    }
    signal?.throwIfAborted();
    this.#strangers.delete(door);
    this.#failures = 0;
    return reply;
  }

  /** Sends a request, unchanged, until it is answered. Every call of the service is safe to repeat. */
  async call<T>(request: Request<T>, options: RequestOptions = {}): Promise<T> {
    let patience = FIRST_PATIENCE_MS;
    for (let pauseMs = 10; ; pauseMs = Math.min(2 * pauseMs, LONGEST_PAUSE_MS)) {
      const door = this.current;
      const began = performance.now();
      try {
        return await this.ask(door, request, (options.waitMs ?? 0) + patience, options);
      } catch (error) {
        if (!(error instanceof NoAnswerError)) throw error;
        this.leave(door, error.message);
      }
      if (performance.now() - began > patience / 2) patience = Math.min(2 * patience, LONGEST_PATIENCE_MS);
      await pause(jitter(pauseMs), options.signal);
    }
  }

  /** Prefers the gateways, which are there to spare the servers. The given addresses stay as a last resort. */
  learn(status: ClusterStatus): void {
    const all = new Set([...shuffled(status.gateways), ...shuffled(serversOf(status)), ...this.#settings.addrs]);
    const addrs = [...all].filter((addr) => !this.#settings.objection(addr));
    if (addrs.length === this.#addrs.length && addrs.every((addr) => this.#addrs.includes(addr))) return;
    this.#addrs = addrs;
    const first = this.#after("");
    if (!status.gateways.includes(this.current) && status.gateways.includes(first)) this.current = first;
  }

  close(): void {
    this.#closed = true;
    for (const connection of this.#connections.values()) connection.close();
  }
}

export function serversOf(status: ClusterStatus): string[] {
  return status.members.map(({ member }) => member?.doorAddr ?? "");
}

function shuffled(addrs: readonly string[]): string[] {
  const keyed = addrs.map((addr) => ({ addr, key: Math.random() }));
  return keyed.sort((a, b) => a.key - b.key).map(({ addr }) => addr);
}
