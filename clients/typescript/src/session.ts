import { randomBytes } from "node:crypto";
import { setImmediate } from "node:timers/promises";
import { requestFor } from "./commands.js";
import type { Door, Request } from "./door.js";
import { type Doors, FIRST_PAUSE_MS, LONGEST_PAUSE_MS, POLL_MS } from "./doors.js";
import { closed, DriftproofError, messageOf, NoAnswerError, SessionEndedError } from "./errors.js";
import { Change_Kind, type Session as Id, type SessionUpdate } from "./gen/driftproof/v1/driftproof_pb.js";
import type { Grant } from "./grant.js";
import { Holdings } from "./holdings.js";
import { ADVICE, wideProbe } from "./path.js";
import type { Pipeline } from "./pipeline.js";
import type { Settings } from "./settings.js";
import { type Sending, Term } from "./term.js";
import { jitter, onAbort, pause, sharedController, unlessAborted } from "./waiting.js";

/** A trip that takes longer is slow for load, and not for distance. */
const FARTHEST_TRIP_MS = 400;

/** A session, which leases hang on. It follows the rules for a client in docs/reference/http-api.md. */
export class Session {
  readonly term: Term;
  readonly holdings: Holdings;
  /** Resolves when the session has ended, and `error` says why. */
  readonly ended: Promise<void>;
  error: DriftproofError | undefined;
  readonly #doors: Doors;
  readonly #settings: Settings;
  readonly #pipelines: Pipeline[] = [];
  readonly #stop = sharedController();
  /** Cuts short the wait for the next renewal. */
  #renewNow = new AbortController();
  #id: Id | undefined;
  /** The version of the holdings that is applied. */
  #have = 0n;
  /** The highest renewal that was answered. */
  #heard = 0n;
  /** The shortest round trip of a renewal. */
  #quickestMs = Infinity;
  #closing = false;

  constructor(doors: Doors, settings: Settings, dealt?: (grant: Grant) => void) {
    this.#doors = doors;
    this.#settings = settings;
    this.term = new Term(settings.clock, () => this.#renewNow.abort());
    this.holdings = new Holdings(doors, this.term, settings.unreported, (pipeline) => this.#run(pipeline), dealt);
    this.holdings.noteWait = settings.noteWait;
    this.ended = new Promise((resolve) => onAbort(this.#stop.signal, resolve));
    this.#start(this.#open());
  }

  /** Whether it has ended, and each of its appends has an outcome. */
  get finished(): boolean {
    return this.error !== undefined && !this.holdings.settling.pending;
  }

  get open(): boolean {
    return !this.error && !this.#closing;
  }

  hasProgressed(): boolean {
    return this.#pipelines.filter((pipeline) => pipeline.hasProgressed()).length > 0;
  }

  /** After two lease times with no claim, any lease that was revoked has expired. */
  closeWhenIdle(): void {
    const timer = setInterval(
      () => this.holdings.stayedIdle() && void this.close(),
      2 * this.#settings.leaseMs,
    ).unref();
    onAbort(this.#stop.signal, () => clearInterval(timer));
  }

  /** Releases every lease, ends the session, and waits until each append has an outcome. */
  async close(): Promise<void> {
    if (this.open) {
      this.#closing = true;
      this.#start(this.#close());
    }
    await this.ended;
    await this.holdings.settling.wait();
  }

  /** Ends the session and its appends without the service's word. */
  abort(error: DriftproofError): void {
    this.#end(error);
    this.holdings.settling.abandon();
  }

  /** Runs a part of the session. If that fails, the session ends. */
  #start(part: Promise<void>): Promise<void> {
    return part.catch((cause: unknown) => {
      if (cause instanceof DriftproofError) this.#end(cause);
      else this.#end(new DriftproofError("other", `the session failed: ${messageOf(cause)}`, { cause }));
    });
  }

  #call<T>(request: Request<T>, waitMs = 0): Promise<T> {
    return this.#doors.call(request, { signal: this.#stop.signal, waitMs });
  }

  async #open(): Promise<void> {
    if (this.#doors.narrow) {
      // Or else the worker would be dealt shards whose events it could not store.
      await this.#doors.call(wideProbe, { signal: this.#stop.signal, traffic: "appends" });
      this.#doors.narrow = false;
    }
    const { leaseMs, worker } = this.#settings;
    const secret = randomBytes(8).readBigUInt64LE() | 1n;
    const sent = this.term.sending();
    const update = await this.#call((service, options) => service.openSession({ secret, leaseMs, worker }, options));
    const session = update.session;
    if (!session) throw new Error("the door returned no session");
    this.#id = session;
    this.#settings.identity.note(session, 0n);
    this.holdings.settling.epoch = update.epoch;
    await this.#confirm(session, sent, update);
    this.#start(this.#keepRenewing(session, sent.at));
    this.#start(this.#watch(session));
    this.#start(this.#sendCommands(session));
  }

  /** Only a grant makes a pipeline, so the session has its id by then. */
  #run(pipeline: Pipeline): void {
    this.#pipelines.push(pipeline);
    if (this.#id) this.#start(pipeline.run(this.#id, this.#stop.signal, () => this.#distanceMs()));
  }

  /** Returns the time of the quickest renewal, as far as distance can explain it. */
  #distanceMs(): number {
    return Math.min(this.#quickestMs, FARTHEST_TRIP_MS);
  }

  /** A far client has used up much of a short lease by the time that an answer comes, so it renews sooner. */
  #periodMs(): number {
    const { leaseMs } = this.#settings;
    const distanceMs = this.#heard > 0n ? this.#distanceMs() : 0;
    return Math.max(leaseMs / 3 - distanceMs / 2, leaseMs / 6);
  }

  /**
   * Renews once in each period, however late the answers are. Only a failure or a move brings one forward.
   * Each try has a new number, so that its confirmation counts from its own sending.
   */
  async #keepRenewing(session: Id, openedAt: number): Promise<void> {
    for (let number = 1n, pauseMs = FIRST_PAUSE_MS; !this.error; number++) {
      const door = await this.#doors.watch.door(this.#stop.signal);
      const periodMs = this.#periodMs();
      const due = performance.now() + periodMs;
      const attempt = new AbortController();
      this.#renewNow = new AbortController();
      this.#start(this.#renew(session, door, number, openedAt)).then(() => attempt.abort());
      await pause(periodMs, attempt.signal, door.left);
      if (!attempt.signal.aborted) continue;
      if (this.#heard >= number && this.term.remaining() > 0) {
        pauseMs = FIRST_PAUSE_MS;
        const dueInMs = Math.min(due - performance.now(), this.term.remaining() / 2);
        await pause(dueInMs, this.#renewNow.signal, this.#stop.signal);
      } else {
        await pause(jitter(pauseMs), this.#stop.signal);
        pauseMs = Math.min(2 * pauseMs, LONGEST_PAUSE_MS, periodMs / 2);
      }
    }
  }

  /** A renewal outlasts a move to another door, since a service that is slow would never answer it otherwise. */
  async #renew(session: Id, door: Door, number: bigint, openedAt: number): Promise<void> {
    const { leaseMs } = this.#settings;
    const { watch } = this.#doors;
    const sent = this.term.sending();
    const clockMs = BigInt(Math.max(Math.round(sent.at - openedAt), 0));
    const flushing = this.holdings.recalls.flushing(leaseMs);
    const request = { session, number, heard: this.#heard, have: this.#have, clockMs, flushing };
    this.#settings.identity.note(session, number);
    const complain = () => {
      if (this.#heard < number) watch.stuck(door, "renewals");
    };
    const began = performance.now();
    const timer = setTimeout(complain, leaseMs / 4 + watch.patienceMs);
    try {
      const update = await this.#doors.renew(door, request, this.#stop.signal, leaseMs);
      if (number > this.#heard) this.#heard = number;
      this.#quickestMs = Math.min(this.#quickestMs, performance.now() - began);
      await this.#confirm(session, sent, update, performance.now() + leaseMs);
    } catch (error) {
      if (!(error instanceof NoAnswerError)) throw error;
    } finally {
      clearTimeout(timer);
    }
  }

  /** A confirmation extends nothing until its changes are applied, since one of them may revoke a lease. */
  async #confirm(session: Id, sent: Sending, update: SessionUpdate, until?: number): Promise<void> {
    await this.#catchUp(session, update, until);
    if (this.#have < update.version) return;
    this.term.confirm(sent, Math.min(update.holdMs, this.#settings.leaseMs));
    this.holdings.resume();
    if (this.#pipelines.filter(({ path }) => path.renewed()).length > 0) {
      this.#doors.narrow = true;
      throw new SessionEndedError(`the session was given up, since ${ADVICE}`);
    }
  }

  /** Keeps asking for changes, except while the door would send notice of any. */
  async #watch(session: Id): Promise<void> {
    const { signal } = this.#stop;
    for (;;) {
      const { frames } = await this.#doors.watch.door(signal);
      if (frames.willTell(session, this.#have)) await unlessAborted(frames.news.wait(), signal);
      else await this.#catchUp(session, await this.#changes(session, POLL_MS));
    }
  }

  #changes(session: Id, waitMs: number): Promise<SessionUpdate> {
    return this.#call((service, options) => service.changes({ session, have: this.#have, waitMs }, options), waitMs);
  }

  /** Applies every change up to the update's version, unless that takes longer than `until`. */
  async #catchUp(session: Id, update: SessionUpdate, until = Infinity): Promise<void> {
    for (let { changes } = update; ; { changes } = await this.#changes(session, 0)) {
      this.#stop.signal.throwIfAborted();
      const had = this.#have;
      for (const change of changes) {
        if (change.version !== this.#have + 1n) continue;
        this.#have++;
        if (change.kind === Change_Kind.ROLL_CALL) this.#renewNow.abort();
        else this.holdings.apply(change);
      }
      if (this.#have >= update.version || performance.now() > until) return;
      if (this.#have === had) await pause(20); // that server is behind
    }
  }

  async #sendCommands(session: Id): Promise<void> {
    const { queue, queued } = this.holdings.commands;
    for (let counter = 1n; ; counter++) {
      while (!queue[0]) await queued.wait();
      const command = queue[0];
      await setImmediate(); // so that the handlers of a whole block release it with one command
      command.sent = true;
      await this.#catchUp(session, await this.#call(requestFor(command, { session, counter, have: this.#have })));
      queue.shift();
      this.holdings.complete(command);
    }
  }

  async #close(): Promise<void> {
    this.holdings.refuse(closed());
    const grants = this.holdings.grants();
    for (const grant of grants) grant.startRelease();
    await Promise.allSettled(grants.map((grant) => grant.flush())); // each lease's own flush reports its failure
    // If the open is unanswered and arrives after all, that session holds nothing and runs out.
    const session = this.#id;
    if (session) await this.#call((service, options) => service.closeSession({ session }, options));
    this.#end(closed());
  }

  #end(error: DriftproofError): void {
    if (this.error) return;
    this.error = error;
    this.#stop.abort(error);
    this.holdings.end(error, error.code === "closed" || error instanceof SessionEndedError);
    if (this.#id) this.#settings.identity.forget(this.#id);
  }
}

/** A shutdown waits so long for progress, in whole lease times. */
const LONGEST_STALL_MS = 10_000;

/** Bounds a shutdown, since appends wait out any outage. It throws if the cluster is out of reach, or stores nothing. */
export async function shutDown(sessions: readonly Session[], leaseMs: number, first?: Promise<unknown>): Promise<void> {
  const anyLive = () => sessions.some((session) => !session.error);
  const extensions = () => sessions.reduce((sum, { term }) => sum + term.extensions, 0);
  let [wasLive, wasOpen, before, stalledForMs] = [anyLive(), true, extensions(), 0];
  let failure: DriftproofError | undefined;
  const giveUp = (cause: string) => {
    for (const session of sessions.filter(({ finished }) => !finished)) {
      failure ??= new DriftproofError(
        "unavailable",
        `${cause}, so the shards are free only once their lease has run out`,
      );
      session.abort(failure);
    }
  };
  const timer = setInterval(() => {
    // If the cluster has ended the session within this lease, it may yet answer the appends.
    const justEnded = wasLive && !anyLive();
    const extended = extensions() !== before;
    const progressed = sessions.filter((session) => session.hasProgressed()).length > 0;
    stalledForMs = progressed || wasOpen ? 0 : stalledForMs + leaseMs;
    [wasLive, wasOpen, before] = [anyLive(), sessions.some(({ open }) => open), extensions()];
    if (justEnded) return;
    if (!extended && !sessions.some((session) => !session.error && session.term.remaining() > 0))
      giveUp("the cluster is out of reach");
    else if (stalledForMs >= LONGEST_STALL_MS) giveUp("the cluster has stopped storing the appends");
  }, leaseMs);
  try {
    await first;
    await Promise.all(sessions.map((session) => session.close()));
  } finally {
    clearInterval(timer);
  }
  if (failure) throw failure;
}
