import { setImmediate } from "node:timers/promises";
import type { AppendStream } from "./append-stream.js";
import type { Door } from "./door.js";
import { type Doors, FIRST_PAUSE_MS, LONGEST_PAUSE_MS } from "./doors.js";
import { DriftproofError, fromService, isTemporary, NoAnswerError } from "./errors.js";
import { Flow } from "./frames/flow.js";
import type { Answer } from "./frames/unanswered.js";
import { Code, type Session } from "./gen/driftproof/v1/driftproof_pb.js";
import { type Append, type Copy, costOf, type Outbox } from "./outbox.js";
import { Path, wideProbe } from "./path.js";
import type { Term } from "./term.js";
import { Condition, jitter, onAbort, pause } from "./waiting.js";
import type { Watch } from "./watch.js";
import { Window } from "./window.js";

// A request takes batches until it has this much. One more of the largest size keeps it within the door's 7 MiB.
const REQUEST_BYTES = 512 << 10;
const REQUEST_BATCHES = 2048;
// A stream is closed after one or two of these with no request. The door would end one of gRPC after a minute.
const IDLE_MS = 20_000;
const STOPPED_SET_PAUSE_MS = 500;

/** A batch is out of order, though all earlier ones were confirmed before it was sent. */
export const CONFIRMED_IS_GONE = new DriftproofError(
  "lost",
  "the service no longer has appends that it confirmed, so its disks have gone back",
);

/** The batches of one request. */
interface Flight {
  readonly copies: Copy[];
  cost: number;
}

/** What a pipeline tells its session. */
export interface Outcomes {
  failed(outbox: Outbox, error: DriftproofError): void;
  moved(outbox: Outbox, set: number): void;
  /** Gives the storage set of each slot, as the door has them. */
  placed(slotSets: Buffer): void;
}

/**
 * Sends a session's appends to one storage set down one stream, and sends them again until they are answered.
 * A stream's replies come in order, so each set has its own.
 */
export class Pipeline {
  readonly writable = new Condition();
  readonly window = new Window();
  readonly path: Path;
  readonly #doors: Doors;
  readonly #sendable = new Condition();
  readonly #watch: Watch;
  readonly #term: Term;
  readonly #set: number;
  readonly #outcomes: Outcomes;
  /** The outboxes that have appends pending. */
  readonly #active = new Set<Outbox>();
  /** The outboxes that have batches to send, in turn. */
  readonly #ready = new Set<Outbox>();
  /** The outboxes that a stopped set has refused, until their pause ends. */
  readonly #resting = new Set<Outbox>();
  /** A batch was pushed back, so what follows it would be out of order. */
  #stalled = false;
  #pauseMs = FIRST_PAUSE_MS;
  /** When the wait for the latest reply began. */
  #waitingSince = 0;
  /** A batch was stored since the last look. */
  #stored = false;
  /** The latest batch that was answered must be sent again. */
  #refused = false;
  #flow = new Flow();
  #stream: AppendStream | undefined;
  /** The stream's requests that are unanswered. */
  #flights: Flight[] = [];
  #abandoned = false;

  constructor(doors: Doors, term: Term, set: number, outcomes: Outcomes) {
    this.path = new Path(doors.directory);
    this.#doors = doors;
    this.#watch = doors.watch;
    this.#term = term;
    this.#set = set;
    this.#outcomes = outcomes;
  }

  /** Says whether it has stored a batch since the last call, or one may be crossing a slow link. */
  hasProgressed(): boolean {
    const stored = this.#stored;
    this.#stored = false;
    return stored || (this.#active.size > 0 && !this.#refused && !this.#stream?.held);
  }

  hasRoom(outbox: Outbox): boolean {
    return this.#term.remaining() > 0 && this.window.hasRoom(outbox);
  }

  add(outbox: Outbox, append: Append): void {
    outbox.add(append);
    this.window.count(outbox, append.size);
    if (!outbox.parked && !this.#ready.has(outbox)) this.#activate(outbox);
  }

  /** Takes over what another pipeline has removed. */
  adopt(outbox: Outbox): void {
    if (!outbox.pending) return;
    outbox.rewind();
    this.window.count(outbox, outbox.size);
    this.#activate(outbox);
  }

  #activate(outbox: Outbox): void {
    this.#ready.add(outbox);
    this.#active.add(outbox);
    this.#sendable.notify();
  }

  resume(): void {
    this.#sendable.notify();
    this.writable.notify();
  }

  /** Sends no more for a lease that has moved or ended. Settling decides what an ended one has pending. */
  remove(outbox: Outbox): void {
    if (!this.#active.delete(outbox)) return;
    if (this.#active.size === 0) this.path.worked(); // nothing waits for it
    this.#ready.delete(outbox);
    this.#resting.delete(outbox);
    this.window.count(outbox, -outbox.size);
    this.writable.notify();
  }

  /** Gives up the answers that it waits for, if any is for this lease. */
  abandon(outbox: Outbox): void {
    if (!outbox.flying) return;
    this.#abandoned = true;
    this.#sendable.notify();
  }

  async run(session: Session, signal: AbortSignal, distanceMs: () => number): Promise<void> {
    onAbort(signal, () => this.resume());
    while (!signal.aborted) {
      if (!this.#hasWork) {
        await this.#sendable.wait();
        continue;
      }
      const door = await this.#watch.door(signal);
      let failed = false;
      try {
        this.#waitingSince = performance.now();
        if (this.path.inDoubt) {
          await this.#doors.ask(door, wideProbe, { signal, traffic: "appends" });
          this.path.worked();
          continue;
        }
        const prepared = this.#watch.expect(door); // a handshake that is late may mean that the door has failed
        await door.prepareAppends().finally(() => prepared(false));
        if (this.#hasWork && !signal.aborted) await this.#carry(door, session, signal, distanceMs);
      } catch (error) {
        if (!(error instanceof NoAnswerError)) throw error;
        failed = true;
        this.#watch.failed(door, `appends to set ${this.#set}`, this.#waitingSince);
        if (this.#active.size === 0)
          this.path.worked(); // nothing waits for it
        else if (!this.#stalled) this.path.failed(this.#waitingSince);
      }
      // Otherwise the next stream may lead to another door.
      if (!this.#stalled || this.#flights.length > 0) this.#flow = new Flow();
      this.#rewind();
      if (!failed) continue;
      await pause(this.#flow.afterRefusal(performance.now()) || jitter(this.#pauseMs), signal);
      this.#pauseMs = Math.min(2 * this.#pauseMs, LONGEST_PAUSE_MS);
    }
  }

  #rewind(): void {
    this.#stalled = this.#abandoned = false;
    this.#flights = [];
    for (const outbox of this.#active) {
      outbox.rewind();
      if (!this.#resting.has(outbox)) this.#ready.add(outbox);
    }
  }

  get #hasWork(): boolean {
    return this.#ready.size > 0 && !this.#stalled && this.#term.remaining() > 0;
  }

  /** Uses one stream until that is idle, outdated or abandoned. If it is stalled, it throws once nothing is in flight. */
  async #carry(door: Door, session: Session, signal: AbortSignal, distanceMs: () => number): Promise<void> {
    const [flights, flow, wake] = [this.#flights, this.#flow, () => this.#sendable.notify()];
    const stream = door.openAppends(session, wake);
    this.#stream = stream;
    let quietSpans = 0;
    const idle = setInterval(() => ++quietSpans > 1 && wake(), IDLE_MS);
    let rest: NodeJS.Timeout | undefined;
    let slotSets: Buffer | undefined;
    let ended: ((answered: boolean) => void) | undefined;
    const beginWait = () => {
      ended = flights.length > 0 ? this.#watch.expect(door) : undefined;
      if (!this.#stalled) this.#waitingSince = performance.now();
    };
    try {
      for (let gathered = false; !signal.aborted; ) {
        if (stream.slotSets && stream.slotSets !== slotSets) {
          slotSets = stream.slotSets;
          this.#outcomes.placed(slotSets);
        }
        if (this.#abandoned) return;
        const answer = stream.receive();
        if (answer) {
          this.#replied(door, answer);
          ended?.(true);
          beginWait();
          if (this.#stalled && flights.length === 0) throw new NoAnswerError("it pushes appends back");
          continue;
        }
        if (flights.length === 0 && (stream.outdated || (quietSpans > 1 && !this.#hasWork))) return;
        const now = performance.now();
        const maySend = this.#hasWork && flights.length < stream.mostRequests && !stream.outdated;
        const room = maySend ? flow.room(stream.firstCredit, distanceMs(), now) : 0;
        gathered = room > 0 && !gathered;
        if (gathered) {
          await setImmediate(); // so that appends gather, and timers and sockets have their turn between requests
        } else if (room > 0) {
          const flight = this.#take(Math.min(room, REQUEST_BYTES));
          if (flight.copies.length === 0) continue;
          if (flights.push(flight) === 1) beginWait();
          quietSpans = 0;
          flow.sent(flight.cost, now);
          stream.send(flight.copies, flight.cost);
        } else {
          rest = maySend && flights.length === 0 ? setTimeout(wake, flow.rest(now)) : undefined;
          await this.#sendable.wait();
          clearTimeout(rest);
        }
      }
    } catch (failure) {
      if (flights.length === 0 && !this.#stalled) this.#waitingSince = performance.now(); // it was only idle
      throw failure;
    } finally {
      clearInterval(idle);
      ended?.(false);
      stream.close();
      this.#stream = undefined;
    }
  }

  /** Takes the batches of the next request, until they have that cost. */
  #take(room: number): Flight {
    const flight: Flight = { copies: [], cost: 0 };
    for (const outbox of this.#ready) {
      if (flight.cost >= room || flight.copies.length >= REQUEST_BATCHES) break;
      this.#ready.delete(outbox);
      const batch = outbox.take(this.#flow.mark, room);
      if (!batch) continue;
      flight.copies.push({ outbox, batch, first: outbox.isFirst(batch) });
      flight.cost += costOf(batch);
      if (outbox.sendable) this.#ready.add(outbox); // the loop comes to it again, after the others
    }
    return flight;
  }

  #replied(door: Door, answer: Answer): void {
    const flight = this.#flights.shift();
    if (answer.stored + answer.failures.length !== flight?.copies.length) {
      throw new Error("a reply does not match its request");
    }
    this.path.worked();
    this.#flow.answered(flight.cost, answer.credit, performance.now());
    this.#answer(flight.copies, answer);
    if (!this.#stalled) {
      this.#pauseMs = FIRST_PAUSE_MS;
      this.#watch.succeeded(door, `appends to set ${this.#set}`);
    }
    this.writable.notify();
  }

  #answer(copies: readonly Copy[], reply: Answer): void {
    const failures = new Map(reply.failures.map((failure) => [failure.index, failure]));
    for (const [index, { outbox, batch, first }] of copies.entries()) {
      if (!this.#active.has(outbox)) continue;
      const failure = failures.get(index);
      const code = failure?.error?.code ?? Code.INTERNAL;
      // TRIMMED says that this token has stored the numbers, and the client gave them to this batch alone.
      if (!failure || code === Code.TRIMMED) {
        [this.#stored, this.#refused] = [true, false];
        this.window.confirm(outbox, batch.made);
        this.#resting.delete(outbox);
        if (!outbox.pending) this.remove(outbox);
        else if (outbox.sendable) this.#ready.add(outbox);
        const set = reply.sets[index] ?? 0;
        if (set !== this.#set) this.#outcomes.moved(outbox, set);
      } else if (code === Code.OUT_OF_ORDER && first) {
        this.#outcomes.failed(outbox, CONFIRMED_IS_GONE);
      } else if (!isTemporary(code)) {
        this.#outcomes.failed(outbox, fromService(failure.error));
      } else if (failure.setStopped) {
        this.#refused = true;
        this.#park(outbox);
      } else if (!this.#resting.has(outbox)) {
        this.#refused = this.#stalled = true;
      }
    }
  }

  #park(outbox: Outbox): void {
    if (!outbox.parked) this.window.park(outbox);
    outbox.rewind();
    this.#ready.delete(outbox);
    if (this.#resting.size === 0) setTimeout(() => this.#tryParked(), STOPPED_SET_PAUSE_MS).unref();
    this.#resting.add(outbox);
  }

  #tryParked(): void {
    for (const outbox of this.#resting) this.#ready.add(outbox);
    this.#resting.clear();
    this.#sendable.notify();
  }
}
