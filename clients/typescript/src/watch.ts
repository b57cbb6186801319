import { Backoff, FIRST_BACKOFF_MS, LONGEST_BACKOFF_MS } from "./backoff.js";
import type { Directory } from "./directory.js";
import { Door, type Health, type Way } from "./door.js";
import { closed } from "./errors.js";
import { Ranking, Tier } from "./ranking.js";
import { Condition, jitter, onAbort, pause, sharedController, unlessAborted, within } from "./waiting.js";

const OVERDUE_AFTER_MS = 150;
const PROBE_TIMEOUT_MS = 200;
// The standby must answer so many times sooner, twice, this far apart.
const QUICKER = 4;
const RECHECK_AFTER_MS = 100;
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
// An address that names no node is dialled as often as so many doors would be.
const DOORS_BEHIND = 3;
// After a move, clients spread their further handshakes over this time.
const LEISURE_MS = 5000;
// For so long, a cross-check that failed doubles the time for the next.
const CROSS_CHECK_MEMORY_MS = 600_000;

export type Kind = "renewals" | "sessions" | "appends" | `appends to set ${number}` | "reads" | "cross-check";
type Job = "examine" | "search" | "race" | "compare" | "take over" | "leave slow" | "move" | "standby" | "cross-check";
type Work = (stay: Stay, signal: AbortSignal) => Promise<void>;

/** What is known of the present door. */
class Stay {
  /** As of the last probe. */
  health: Health = "well";
  silent = false;
  cutOff = false;
  /** Those of the standby, in a row. */
  wins = 0;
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
 * A late answer causes no resend and no dial, only a probe of the present door. If that fails, the standby is probed,
 * and the client moves once the standby has done better twice. Only if it does not does the client dial other doors.
 * Only a move makes it send its requests again. journal/standby-connections.md has the reasons.
 */
export class Watch {
  obstacle = "none has answered";
  readonly #directory: Directory;
  readonly #leaseMs: number;
  readonly #ranking: Ranking;
  readonly #backoff = new Backoff();
  readonly #moved = new Condition();
  #stay: Stay;
  #standby: Door | undefined;
  #slownessMs = 0;
  #slowAt = 0;
  #failedCrossCheck = { limitMs: 0, at: 0 };
  #closed = false;

  constructor(directory: Directory) {
    const { addrs, leaseMs } = directory.settings;
    this.#directory = directory;
    this.#ranking = new Ranking(directory);
    this.#leaseMs = leaseMs;
    this.#stay = new Stay(new Door(addrs[Math.floor(Math.random() * addrs.length)] ?? "", directory));
  }

  /** Chooses the first door, before any call. */
  async begin(unanswered: string[]): Promise<void> {
    for (const addr of unanswered) this.#ranking.eject(addr);
    const first = await this.#ranking.first();
    if (first) this.#stay = new Stay(new Door(first, this.#directory));
  }

  /** Returns the door to call. If it is dead, that waits for another. */
  async door(signal?: AbortSignal): Promise<Door> {
    while (!this.#closed && this.#stay.health === "dead") await unlessAborted(this.#moved.wait(), signal);
    if (this.#closed) throw closed();
    return this.#stay.door;
  }

  adopt(door: Door): void {
    const [left, stay] = [this.#stay, new Stay(door)];
    this.#stay = stay;
    if (door === this.#standby) this.#standby = undefined;
    door.settleAfter(Math.random() * Math.min(LEISURE_MS, this.#leaseMs / 3));
    this.#end(left);
    const replace = () => this.#standby ?? this.#start(stay, "standby", this.#keepStandby);
    setTimeout(replace, Math.random() * LEISURE_MS).unref();
  }

  #failOver(stay: Stay, door: Door | undefined): void {
    if (!door || !this.#at(stay.door)) return;
    this.#ranking.eject(stay.door.addr, stay.stuck.size > 0); // no probe shows whether it is still stuck
    this.adopt(door);
  }

  close(): void {
    this.#closed = true;
    this.#standby?.leave();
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

  /** The time after which silence is worth a handshake. It grows with the slowest recent answer. */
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
    const overdueAfterMs = Math.min(OVERDUE_AFTER_MS + this.#slownessMs, this.patienceMs);
    let late: Stay | undefined;
    const timer = setTimeout(() => {
      late = this.#at(door);
      if (!late) return;
      late.overdue++;
      this.#start(late, "examine", this.#examine);
    }, waitMs + overdueAfterMs);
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

  /** Moves to the best door, and keeps the next best as the standby. It waits for neither for long. */
  async improve(first = false): Promise<void> {
    const stay = this.#stay;
    if (first) {
      this.#ranking.settleFor(stay.door.addr);
    } else if (this.#slownessMs > PROBE_TIMEOUT_MS) {
      stay.failure.abort(); // a door that has slowed little by little never makes an answer overdue
      this.#start(stay, "examine", this.#examine);
    }
    await within(2 * this.patienceMs, this.#run(stay, "move", this.#moveToBest));
    this.#start(this.#stay, "standby", this.#keepStandby);
  }

  /** Runs at most one job of each kind, until the door is left. */
  #start(stay: Stay, job: Job, work: Work): void {
    void this.#run(stay, job, work);
  }

  async #run(stay: Stay, job: Job, work: Work): Promise<void> {
    if (!this.#at(stay.door) || stay.jobs.has(job)) return;
    const controller = sharedController();
    stay.jobs.set(job, controller);
    const { signal } = controller;
    while (!signal.aborted) {
      try {
        await work.call(this, stay, signal);
        break;
      } catch (error) {
        // Calls may be waiting for the job, and nothing else would start it again.
        if (signal.aborted) break;
        this.#warnOfFailure(error);
        await pause(LONGEST_ROUND_PAUSE_MS, signal);
        this.#reconsider(stay);
      }
    }
    if (stay.jobs.get(job) === controller) stay.jobs.delete(job);
  }

  #warnOfFailure(error: unknown): void {
    this.#directory.settings.logger.warn("driftproof: the watch on the doors failed, and goes on", { error });
  }

  async #examine(stay: Stay, signal: AbortSignal): Promise<void> {
    const began = performance.now();
    let leaderlessAt: number | undefined;
    while (!signal.aborted && (stay.overdue > 0 || stay.failure.signal.aborted || stay.health === "leaderless")) {
      if (stay.health === "dead") return;
      stay.health = await this.#probe(stay);
      signal.throwIfAborted();
      stay.silent = false;
      stay.failure = new AbortController();
      if (stay.health === "leaderless") {
        leaderlessAt ??= performance.now();
        this.#start(stay, "compare", this.#compare);
      } else if (stay.health === "dead") {
        stay.door.leave();
        this.#backoff.lost();
        await within(PROBE_TIMEOUT_MS + this.#slownessMs, this.#run(stay, "take over", this.#takeOver));
      } else if (leaderlessAt !== undefined) {
        // The outage explains what has failed so far.
        leaderlessAt = undefined;
        stay.failing.clear();
        stay.stuck.clear();
      }
      if (stay.health === "well") {
        stay.wins = 0;
        stay.stop("compare");
        if (stay.overdue > 0 && stay.door.splitOff().length > 0) this.#start(stay, "cross-check", this.#crossCheck);
      }
      // An election is sat out.
      stay.cutOff = leaderlessAt !== undefined && performance.now() - leaderlessAt >= LEAST_PATIENCE_MS;
      this.#reconsider(stay);
      const early = performance.now() - began < LONGEST_ROUND_PAUSE_MS;
      const pauseMs = early ? PROBE_TIMEOUT_MS + this.#slownessMs : this.patienceMs;
      const mostMs = stay.health === "leaderless" ? LONGEST_ROUND_PAUSE_MS : Infinity;
      await pause(Math.min(pauseMs, mostMs), signal, stay.failure.signal);
    }
  }

  /** While the probe is unanswered, the door counts as silent whenever it answers nothing else either. */
  async #probe(stay: Stay): Promise<Health> {
    const { door } = stay;
    const began = performance.now();
    door.separate(); // or it might wait behind events
    const probe = door.probe();
    this.#start(stay, "race", this.#race);
    for (let answers = door.answers; !(await within(this.patienceMs, probe)); answers = door.answers) {
      stay.silent = door.answers === answers;
      this.#reconsider(stay);
    }
    stay.stop("race");
    const health = await probe;
    if (health !== "dead") this.#noteDelay(began);
    return health;
  }

  /** Probes the connections that lead to other doors. On a slow link that waits behind their events. */
  async #crossCheck({ door }: Stay, signal: AbortSignal): Promise<void> {
    const last = this.#failedCrossCheck;
    const doubledMs = performance.now() - last.at < CROSS_CHECK_MEMORY_MS ? 2 * last.limitMs : 0;
    const limitMs = Math.max(STUCK_AFTER_MS + LEAST_PATIENCE_MS, doubledMs);
    const probeUntilLed = async (way: Way) => {
      for (;;) {
        const health = await door.probe(way);
        if (health !== "leaderless" || signal.aborted) return health;
        await pause(LEAST_PATIENCE_MS, signal); // that door may be cut off
      }
    };
    const probes = Promise.all(door.splitOff().map(probeUntilLed));
    if (!(await within(limitMs, probes))) {
      this.#failedCrossCheck = { limitMs, at: performance.now() };
      this.stuck(door, "cross-check");
    }
    if (!(await probes).includes("dead")) this.succeeded(door, "cross-check");
  }

  /** Returns how long the standby takes to pass a probe, which is for ever if it fails. */
  async #timeStandby(signal: AbortSignal): Promise<number> {
    signal.throwIfAborted();
    const [standby, began] = [this.#standby, performance.now()];
    const health = await standby?.probe();
    if (standby && health === "dead") this.#discard(standby);
    signal.throwIfAborted();
    return health === "well" && standby === this.#standby ? performance.now() - began : Infinity;
  }

  /** Compares the standby with a door that has yet to answer a probe. */
  async #race(stay: Stay, signal: AbortSignal): Promise<void> {
    const began = performance.now();
    for (let wins = 0, pauseMs = PROBE_TIMEOUT_MS; wins < 2; ) {
      await pause(pauseMs, signal);
      const tookMs = await this.#timeStandby(signal);
      wins = QUICKER * tookMs <= performance.now() - began ? wins + 1 : 0;
      // After a slow answer an outage may just have ended, for both doors.
      pauseMs = Math.min(RECHECK_AFTER_MS + tookMs, LONGEST_ROUND_PAUSE_MS);
    }
    this.#failOver(stay, this.#standby);
  }

  /** Any standby that answers is better than a door that is dead. */
  async #takeOver(stay: Stay): Promise<void> {
    const standby = this.#standby;
    if (standby && (await standby.probe()) === "dead") this.#discard(standby);
    else this.#failOver(stay, standby);
  }

  /** Compares the standby with a door that has just said that it has no leader. */
  async #compare(stay: Stay, signal: AbortSignal): Promise<void> {
    stay.wins = (await this.#timeStandby(signal)) < Infinity ? stay.wins + 1 : 0;
    if (stay.wins >= 2) this.#failOver(stay, this.#standby);
    else if (stay.wins > 0) setTimeout(() => stay.failure.abort(), RECHECK_AFTER_MS).unref();
  }

  #reconsider(stay: Stay): void {
    if (stay.lost || stay.cutOff || stay.stuck.size > 0) this.#start(stay, "search", this.#search);
    else stay.stop("search");
  }

  /** Starts one attempt after another, as the backoff allows. An earlier one that is slow can still win. */
  async #search(stay: Stay, signal: AbortSignal): Promise<void> {
    const [leaving, began, leaseMs] = [stay.door, performance.now(), this.#leaseMs];
    const latest = new Map<string, { door: Door; dialledAt: number }>();
    const hurried = () =>
      (stay.lost || stay.cutOff || stay.stuck.has("renewals")) && performance.now() - began >= leaseMs / 6;
    const underWay = (addr: string) => {
      const attempt = latest.get(addr);
      if (!attempt || attempt.door.left.aborted) return false;
      const ageMs = performance.now() - attempt.dialledAt;
      return (
        attempt.door.answers > 0 ||
        (leaseMs / 2 >= Math.min(LONGEST_SYN_GAP_MS, ageMs) && this.#directory.namesANode(addr))
      );
    };
    const warning = setTimeout(() => {
      const details = { why: this.obstacle };
      this.#directory.settings.logger.warn("driftproof: no door answers, and the client keeps trying", details);
    }, WARN_AFTER_MS);
    onAbort(signal, () => clearTimeout(warning));
    this.obstacle = `${leaving.addr}: ${leaving.obstacle}`;
    for (let pauseMs = 50, first = true; !signal.aborted; first = false) {
      const addrs = this.#ranking.round(leaving.addr, hurried(), first && stay.health === "leaderless");
      // Its own address may be a load balancer's, or its node may have restarted.
      if (stay.lost || addrs.length === 0) addrs.push(leaving.addr);
      const doors = Math.max(addrs.length, addrs.every((addr) => this.#directory.namesANode(addr)) ? 1 : DOORS_BEHIND);
      // Service time runs again as soon as an outage ends, so a round must then fit into half a lease.
      const paceMs = () => (hurried() ? Math.max(leaseMs / 2 / doors, FIRST_BACKOFF_MS) : LONGEST_BACKOFF_MS);
      for (const addr of addrs) {
        if (underWay(addr)) continue;
        const dialledAt = await this.#backoff.wait(paceMs, signal);
        const door = new Door(addr, this.#directory);
        latest.set(addr, { door, dialledAt });
        this.#attempt(stay, door, dialledAt, signal).catch((error: unknown) => {
          this.#warnOfFailure(error);
          if (!this.#at(door)) door.leave(); // so that it is dialled again
        });
      }
      await pause(jitter(pauseMs), signal);
      pauseMs = Math.min(2 * pauseMs, LONGEST_ROUND_PAUSE_MS, leaseMs / 6);
    }
  }

  /** Moves to a door if it is better. One that has no leader is asked again on the same connection. */
  async #attempt(stay: Stay, door: Door, dialledAt: number, signal: AbortSignal): Promise<void> {
    this.#ranking.eject(door.addr); // so that the next round tries others
    const stopListening = onAbort(signal, () => door.leave());
    let health: Health;
    for (let pauseMs = LEAST_PATIENCE_MS; ; pauseMs = Math.min(2 * pauseMs, LONGEST_LEADER_PAUSE_MS)) {
      health = await greet(door);
      if (health !== "leaderless" || stay.lost) break;
      await pause(jitter(Math.min(pauseMs, this.#leaseMs / 2)), signal);
    }
    stopListening();
    if (signal.aborted) return;
    this.#backoff.ended(dialledAt);
    if (health === "dead") {
      this.obstacle = `${door.addr}: ${door.obstacle}`;
      door.leave();
    } else {
      this.#failOver(stay, door);
    }
  }

  #discard(door: Door): void {
    if (door === this.#stay.door) return;
    this.#ranking.eject(door.addr);
    if (door.fullFor) this.#ranking.noteFull(door.addr);
    door.leave();
    if (door === this.#standby) this.#standby = undefined;
  }

  /** Makes a door the standby if it answers, and says whether it is fit to be moved to by choice. */
  async #makeStandby(addr: string, signal: AbortSignal, moving = false): Promise<boolean> {
    signal.throwIfAborted();
    const kept = this.#standby?.addr === addr ? this.#standby : undefined;
    const door = kept ?? new Door(addr, this.#directory, true);
    const stopListening = onAbort(signal, () => kept ?? door.leave());
    const health = await greet(door);
    stopListening();
    signal.throwIfAborted();
    if (health === "dead" || door.fullFor === "all" || (door.fullFor && !moving)) {
      this.#discard(door);
      return false;
    }
    if (this.#standby !== door) this.#standby?.leave();
    this.#standby = door;
    if (door.leaveWithinMs > 0) this.#ranking.eject(addr, true);
    return health === "well" && door.leaveWithinMs === 0;
  }

  /** The probe also keeps both ends from closing an idle connection. */
  async #keepStandby(stay: Stay, signal: AbortSignal): Promise<void> {
    for (let tries = 0; tries < 2 && !stay.jobs.has("search"); tries++) {
      const others = this.#ranking.tiers().filter(({ addr, tier }) => addr !== stay.door.addr && tier < Tier.unknown);
      const choice =
        others.find(({ addr, tier }) => addr === this.#standby?.addr && tier === others[0]?.tier) ?? others[0];
      if (!choice || (await this.#makeStandby(choice.addr, signal)) || this.#standby) return;
    }
  }

  async #moveToBest({ door, jobs }: Stay, signal: AbortSignal): Promise<void> {
    await this.#ranking.measure(door.addr);
    const slow = door.leaveWithinMs > 0;
    const best = this.#ranking.tiers(door.addr).find(({ addr }) => !slow || addr !== door.addr);
    if (!best || best.addr === door.addr || best.tier >= Tier.unlisted || jobs.has("search")) return;
    if (!(await this.#makeStandby(best.addr, signal, true)) || !this.#standby || signal.aborted) return;
    if (slow) this.#ranking.eject(door.addr, true);
    this.adopt(this.#standby);
  }

  /** The leader has found the door much slower than the others. Its clients spread their moves as it asks. */
  async #leaveSlow(stay: Stay, signal: AbortSignal): Promise<void> {
    await pause(Math.random() * stay.door.leaveWithinMs, signal);
    if (stay.door.leaveWithinMs > 0) this.#start(stay, "move", this.#moveToBest);
  }
}

async function greet(door: Door): Promise<Health> {
  const probe = door.probe();
  return (await within(HANDSHAKE_LIMIT_MS, probe)) ? await probe : "dead";
}
