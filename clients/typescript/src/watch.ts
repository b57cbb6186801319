import type { Directory } from "./directory.js";
import { Door, type Health } from "./door.js";
import { closed } from "./errors.js";
import { Gate } from "./gate.js";
import { Condition, jitter, onAbort, pause, sharedController, unlessAborted, within } from "./waiting.js";

const LEAST_PATIENCE_MS = 500;
const MOST_PATIENCE_MS = 4500;
// Only quicker answers wear it down, and never time alone.
const SLOWNESS_HALF_LIFE_MS = 2000;
// Besides the patience, for a kind of call that keeps failing.
const STUCK_AFTER_MS = 2000;
const HANDSHAKE_LIMIT_MS = 10_000;
const LONGEST_ROUND_PAUSE_MS = 1000;
const LONGEST_LEADER_PAUSE_MS = 4000;
const WARN_AFTER_MS = 5000;
// Within the limit on a handshake, TCP repeats its first packet at least this often.
const LONGEST_SYN_GAP_MS = 4000;
const SHORTEST_PACE_MS = 500;

export type Kind = "renewals" | "sessions" | "appends" | `appends to set ${number}` | "reads";
type Job = "examine" | "search" | "vigil" | "leave slow" | "to a gateway";

/** What is known of the present door. */
class Stay {
  /** As of the last probe. */
  health: Health = "well";
  silent = false;
  cutOff = false;
  /** How many calls are late. */
  overdue = 0;
  /** Is aborted if a call has failed since the last probe. */
  failure = new AbortController();
  /** The kinds of call whose last try failed, and since when. */
  readonly failing = new Map<Kind, number>();
  readonly stuck = new Set<Kind>();
  readonly jobs = new Map<Job, AbortController>();

  constructor(readonly door: Door) {}

  get lost(): boolean {
    return this.silent || this.health === "dead";
  }

  stop(job: Job): void {
    this.jobs.get(job)?.abort();
    this.jobs.delete(job);
  }
}

/**
 * Keeps the client at a door that works.
 *
 * A late answer causes no resend and no dial, only a probe of the present door. The client looks for another if the
 * probe goes unanswered, if the door has no leader, or if it is stuck. It moves only once another door has answered,
 * and only the move makes it send its requests again. journal/doors-in-other-languages.md has the reasons.
 */
export class Watch {
  obstacle = "none has answered";
  readonly #directory: Directory;
  readonly #leaseMs: number;
  readonly #gate = new Gate();
  readonly #moved = new Condition();
  #stay: Stay;
  #slownessMs = 0;
  #slowAt = 0;
  #closed = false;

  constructor(directory: Directory) {
    const { addrs, leaseMs } = directory.settings;
    this.#directory = directory;
    this.#leaseMs = leaseMs;
    this.#stay = new Stay(new Door(addrs[Math.floor(Math.random() * addrs.length)] ?? "", directory));
  }

  /** Returns the door to call. If it is dead, that waits for another. */
  async door(signal?: AbortSignal): Promise<Door> {
    while (!this.#closed && this.#stay.health === "dead") await unlessAborted(this.#moved.wait(), signal);
    if (this.#closed) throw closed();
    return this.#stay.door;
  }

  adopt(door: Door): void {
    const left = this.#stay;
    this.#stay = new Stay(door);
    this.#end(left);
  }

  close(): void {
    this.#closed = true;
    this.#end(this.#stay);
  }

  #end(stay: Stay): void {
    for (const job of stay.jobs.values()) job.abort();
    stay.door.leave();
    this.#moved.notify();
  }

  #at(door: Door): Stay | undefined {
    return door === this.#stay.door && !this.#closed ? this.#stay : undefined;
  }

  /** The time after which an answer is late. It grows with the slowest recent answer. */
  get patienceMs(): number {
    return Math.min(LEAST_PATIENCE_MS + 3 * this.#slownessMs, MOST_PATIENCE_MS, this.#leaseMs / 4);
  }

  #noteDelay(since: number): void {
    const now = performance.now();
    const fadedMs = this.#slownessMs / 2 ** ((now - this.#slowAt) / SLOWNESS_HALF_LIFE_MS);
    this.#slownessMs = Math.max(Math.min(now - since, MOST_PATIENCE_MS), fadedMs);
    this.#slowAt = now;
  }

  /** Begins the wait for an answer, which the service may hold back for `waitMs`. Call the result once when it ends. */
  expect(door: Door, waitMs = 0): (answered: boolean) => void {
    const began = performance.now();
    let late: Stay | undefined;
    const timer = setTimeout(() => {
      late = this.#at(door);
      if (!late) return;
      late.overdue++;
      this.#start(late, "examine", this.#examine);
    }, waitMs + this.patienceMs);
    return (answered) => {
      clearTimeout(timer);
      if (late) late.overdue--;
      if (answered && waitMs === 0 && this.#at(door)) this.#noteDelay(began);
    };
  }

  succeeded(door: Door, kind: Kind): void {
    const stay = this.#at(door);
    if (!stay) return;
    stay.failing.delete(kind);
    stay.stuck.delete(kind);
    stay.silent = false;
    this.#reconsider(stay);
    if (door.leaveWithinMs > 0) this.#start(stay, "leave slow", this.#leaveSlow);
  }

  /** Notes that a try which began at that time got no verdict. */
  failed(door: Door, kind: Kind, began: number): void {
    const stay = this.#at(door);
    if (!stay) return;
    stay.failure.abort();
    this.#start(stay, "examine", this.#examine);
    const since = stay.failing.get(kind) ?? began;
    stay.failing.set(kind, since);
    if (performance.now() - since > STUCK_AFTER_MS + this.patienceMs) this.stuck(door, kind);
  }

  /** Looks for another door until this kind of call succeeds, though the door may claim to be well. */
  stuck(door: Door, kind: Kind): void {
    const stay = this.#at(door);
    if (!stay) return;
    stay.stuck.add(kind);
    this.#reconsider(stay);
  }

  async preferGateway(): Promise<void> {
    const stay = this.#stay;
    const { gateways } = this.#directory;
    if (gateways.length === 0 || gateways.includes(stay.door.addr)) return;
    this.#start(stay, "to a gateway", this.#tryAnother);
    await pause(this.patienceMs, stay.door.left);
  }

  /** Runs at most one job of each kind, until the door is left. */
  #start(stay: Stay, job: Job, work: (stay: Stay, signal: AbortSignal) => Promise<void>): void {
    if (!this.#at(stay.door) || stay.jobs.has(job)) return;
    const controller = sharedController();
    stay.jobs.set(job, controller);
    const run = async () => {
      try {
        await work.call(this, stay, controller.signal);
      } catch (error) {
        if (!controller.signal.aborted) throw error;
      } finally {
        if (stay.jobs.get(job) === controller) stay.jobs.delete(job);
      }
    };
    void run();
  }

  async #examine(stay: Stay, signal: AbortSignal): Promise<void> {
    let leaderlessAt: number | undefined;
    while (!signal.aborted && (stay.overdue > 0 || stay.failure.signal.aborted || stay.health === "leaderless")) {
      if (stay.health === "dead") return;
      stay.health = await this.#probe(stay);
      signal.throwIfAborted();
      stay.silent = false;
      stay.failure = new AbortController();
      if (stay.health === "leaderless") {
        leaderlessAt ??= performance.now();
      } else if (stay.health === "dead") {
        stay.door.leave();
        if (!stay.jobs.has("search")) this.#gate.lost();
      } else if (leaderlessAt !== undefined) {
        // The outage explains what has failed so far.
        leaderlessAt = undefined;
        stay.failing.clear();
        stay.stuck.clear();
      }
      // An election is sat out.
      stay.cutOff = leaderlessAt !== undefined && performance.now() - leaderlessAt >= LEAST_PATIENCE_MS / 2;
      this.#reconsider(stay);
      const pauseMs = Math.min(this.patienceMs, stay.health === "leaderless" ? LONGEST_ROUND_PAUSE_MS : Infinity);
      await pause(pauseMs, signal, stay.failure.signal);
    }
  }

  /** While the probe is unanswered, the door counts as silent whenever it answers nothing else either. */
  async #probe(stay: Stay): Promise<Health> {
    const { door } = stay;
    const began = performance.now();
    const probe = door.probe();
    for (let answers = door.answers; !(await within(this.patienceMs, probe)); answers = door.answers) {
      stay.silent = door.answers === answers;
      this.#reconsider(stay);
    }
    const health = await probe;
    if (health !== "dead") this.#noteDelay(began);
    return health;
  }

  #reconsider(stay: Stay): void {
    const failed = stay.lost || stay.cutOff;
    if (failed || stay.stuck.size > 0) this.#start(stay, "search", this.#search);
    else stay.stop("search");
    if (failed || stay.stuck.has("renewals")) this.#start(stay, "vigil", this.#keepVigil);
    else stay.stop("vigil");
  }

  /** Starts one attempt after another, as the gate allows. An earlier one that is slow can still win. */
  async #search(stay: Stay, signal: AbortSignal): Promise<void> {
    const leaving = stay.door;
    const trying = new Set<string>();
    const warning = setTimeout(() => {
      const details = { why: this.obstacle };
      this.#directory.settings.logger.warn("driftproof: no door answers, and the client keeps trying", details);
    }, WARN_AFTER_MS);
    onAbort(signal, () => clearTimeout(warning));
    this.obstacle = `${leaving.addr}: ${leaving.obstacle}`;
    for (let pauseMs = 50; !signal.aborted; ) {
      const addrs = this.#directory.round(leaving.addr);
      // Its own address may be a load balancer's, or its node may have restarted.
      if (stay.lost || addrs.length === 0) addrs.push(leaving.addr);
      for (const addr of addrs) {
        if (trying.has(addr)) continue;
        const entered = await this.#gate.enter(signal);
        trying.add(addr);
        void this.#attempt(stay, addr, entered, false, signal).then(() => trying.delete(addr));
      }
      await pause(jitter(pauseMs), signal);
      pauseMs = Math.min(2 * pauseMs, LONGEST_ROUND_PAUSE_MS, this.#leaseMs / 6);
    }
  }

  /**
   * Tries each server, and one other door, once in half a lease, whatever the gate says.
   *
   * This client renews over its connection alone, and service time runs again as soon as an outage ends. The gate may
   * then stay shut for longer than a session has left. Only an attempt that has ended is followed by another.
   */
  async #keepVigil(stay: Stay, signal: AbortSignal): Promise<void> {
    const paceMs = Math.max(this.#leaseMs / 2, SHORTEST_PACE_MS);
    const limitMs = paceMs >= LONGEST_SYN_GAP_MS ? HANDSHAKE_LIMIT_MS : paceMs;
    const stand = async (addr: string, firstMs: number, everyMs: number) => {
      await pause(firstMs, signal);
      while (!signal.aborted) {
        const began = performance.now();
        if (addr !== stay.door.addr || stay.lost) await this.#attempt(stay, addr, began, false, signal, limitMs);
        await pause(began + everyMs * (1 - Math.random() / 8) - performance.now(), signal);
      }
    };
    await pause(this.#leaseMs / 6, signal); // no session is at stake yet, and most often the search finds a door
    const { servers, others } = this.#directory.vigil();
    const stepMs = paceMs / (servers.length + 2);
    await Promise.all([
      ...servers.map((addr, i) => stand(addr, (i + 1 + Math.random()) * stepMs, paceMs)),
      ...others.map((addr, i) => stand(addr, (i + 1) * paceMs - Math.random() * stepMs, others.length * paceMs)),
    ]);
  }

  /** Dials a door, and moves there if it is better. One that has no leader is asked again on the same connection. */
  async #attempt(
    stay: Stay,
    addr: string,
    entered: number,
    byChoice: boolean,
    signal: AbortSignal,
    limitMs = HANDSHAKE_LIMIT_MS,
  ): Promise<void> {
    const door = new Door(addr, this.#directory);
    const stopListening = onAbort(signal, () => door.leave());
    let health: Health;
    for (let pauseMs = LEAST_PATIENCE_MS; ; pauseMs = Math.min(2 * pauseMs, LONGEST_LEADER_PAUSE_MS)) {
      const probe = door.probe();
      health = (await within(limitMs, probe)) ? await probe : "dead";
      if (health !== "leaderless" || byChoice || stay.lost) break;
      await pause(jitter(Math.min(pauseMs, this.#leaseMs / 2)), signal);
    }
    stopListening();
    if (signal.aborted) return;
    if (byChoice ? health === "well" && door.leaveWithinMs === 0 : health !== "dead") {
      this.#gate.welcomed(entered);
      this.adopt(door);
      return;
    }
    if (health === "dead") {
      this.obstacle = `${addr}: ${door.obstacle}`;
      this.#gate.refused(entered);
    }
    door.leave();
  }

  async #tryAnother(stay: Stay, signal: AbortSignal): Promise<void> {
    const [addr] = this.#directory.round(stay.door.addr);
    if (addr) await this.#attempt(stay, addr, await this.#gate.enter(signal), true, signal);
  }

  /** The leader has found the door much slower than the others. Its clients spread their moves as it asks. */
  async #leaveSlow(stay: Stay, signal: AbortSignal): Promise<void> {
    await pause(Math.random() * stay.door.leaveWithinMs, signal);
    if (stay.door.leaveWithinMs > 0) await this.#tryAnother(stay, signal);
  }
}
