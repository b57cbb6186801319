import { checkInteger, checkName, copyEvents, type Events } from "./checks.js";
import type { Doors } from "./doors.js";
import { DriftproofError, invalid } from "./errors.js";
import type { Abortable } from "./reads.js";
import { Condition, turnIfDue, within } from "./waiting.js";

// An event counts for its bytes and EVENT_COST. With that, a joined call is within both limits on a publish.
const EVENT_COST = 32;
const JOINED_BYTES = 1 << 20;
const WINDOW_BYTES = 4 << 20;
// One caller that awaits each send is held back long before this, but many may each await their own.
const MOST_UNCONFIRMED_BYTES = 1 << 30;

/** These let a producer go on where an earlier process stopped. With none, the inbox issues a new id. */
export interface ProducerOptions extends Abortable {
  /**
   * An earlier producer's, or a name of your own, of which an inbox takes a limited number. Under one id, a number
   * must stand for the same event in every process. Those that the inbox has already are confirmed, and not stored again.
   */
  id?: string | undefined;
  /** The number of the first event that this process sends. The default is 1. */
  first?: number | undefined;
  /** Start at the first number that the inbox lacks. */
  resume?: boolean | undefined;
}

interface Call {
  readonly events: Uint8Array[];
  readonly subjects: string[];
  readonly answered: Condition;
  size: number;
}

/**
 * Publishes to one inbox. It needs no session, and closing the client flushes it. It numbers its events, and sends
 * each again until it is stored. They are stored once, and those of one partition in the order of the calls. If one
 * is not stored, no later one is.
 */
export class Producer {
  /** With this and `stored`, a later process can go on where this one stopped. */
  readonly id: string;
  readonly #all: Producers;
  readonly #inbox: string;
  /** The first is on its way, and events gather in the last. */
  readonly #calls: Call[] = [];
  #next: number;
  #stored: number;
  #size = 0;
  #failure: unknown;

  /** @internal */
  constructor(all: Producers, inbox: string, id: string, first: number) {
    this.id = id;
    this.#all = all;
    this.#inbox = inbox;
    this.#next = this.#stored = first;
  }

  /** The number that the next event is given. These numbers are the producer's own, and not a partition's. */
  get next(): number {
    return this.#next;
  }

  /** One past the last number that is known to be durable. */
  get stored(): number {
    return this.#stored;
  }

  /**
   * Copies and numbers the events, and resolves with the first number. `flush` gives the outcome. Await each call: it
   * waits only while 4 MiB are unconfirmed. If it rejects, the events took no number.
   */
  async send(events: Events): Promise<number> {
    const number = this.#add(events);
    while (this.#size >= WINDOW_BYTES && this.#calls[0]) await this.#calls[0].answered.wait();
    const turn = turnIfDue();
    if (turn) await turn;
    return number;
  }

  /** Is like `send`, but resolves once the events are durable. Calls at the same time travel together. */
  async publish(events: Events): Promise<number> {
    const number = this.#add(events);
    await this.flush();
    return number;
  }

  /**
   * Waits for every event so far, and resolves with the next number. If it rejects, the producer has stopped, and the
   * events from `stored` on may or may not be stored.
   */
  async flush(): Promise<number> {
    const end = this.#next;
    await this.#calls.at(-1)?.answered.wait();
    if (this.#stored < end) this.#reportFailure();
    return end;
  }

  #reportFailure(): never {
    if (this.#calls.length === 0) this.#all.busy.delete(this); // or else closing the client reports it
    throw this.#failure;
  }

  #add(events: Events): number {
    if (this.#failure) this.#reportFailure();
    const { copies, subjects, bytes } = copyEvents(events, this.#all.doors.directory);
    if (copies.length === 0) throw invalid("a publish needs an event");
    if (this.#size > MOST_UNCONFIRMED_BYTES) {
      // Refusing only this call would let a later one be stored without it.
      this.#failure = invalid("1 GiB of events were unconfirmed, so the producer has stopped: send fewer at once");
      throw this.#failure;
    }
    const size = bytes + EVENT_COST * copies.length;
    let call = this.#calls.at(-1);
    if (!call || this.#calls.length === 1 || call.size + size > JOINED_BYTES) {
      call = { events: [], subjects: [], answered: new Condition(), size: 0 };
      this.#calls.push(call);
    }
    for (const [i, copy] of copies.entries()) {
      call.events.push(copy);
      call.subjects.push(subjects?.[i] ?? "");
    }
    call.size += size;
    this.#size += size;
    this.#next += copies.length;
    if (this.#calls.length === 1) void this.#sendAll();
    return this.#next - copies.length;
  }

  async #sendAll(): Promise<void> {
    const { busy, doors, signal } = this.#all;
    busy.add(this);
    try {
      for (let call = this.#calls[0]; call; call = this.#calls[0]) {
        const { events, subjects } = call;
        const request = { inbox: this.#inbox, producer: this.id, number: BigInt(this.#stored), events, subjects };
        await doors.call((service, options) => service.publish(request, options), { signal, traffic: "appends" });
        this.#stored += events.length;
        this.#size -= call.size;
        this.#calls.shift()?.answered.notify();
      }
      busy.delete(this);
    } catch (error) {
      this.#failure = error;
      for (const call of this.#calls.splice(0)) call.answered.notify();
    }
  }
}

/** @internal The producers of one client. */
export class Producers {
  /** Those with unconfirmed events. */
  readonly busy = new Set<Producer>();
  readonly #stop = new AbortController();
  readonly signal = this.#stop.signal;

  constructor(readonly doors: Doors) {}

  async open(inbox: string, { id, first, resume, signal }: ProducerOptions): Promise<Producer> {
    checkName(inbox);
    if (id !== undefined) checkName(id);
    if (Number(first !== undefined) + Number(Boolean(resume)) > Number(id !== undefined))
      throw invalid("a producer takes at most one of first and resume, and either needs an id");
    const from = checkInteger("first", first ?? 1, 1);
    const request = { inbox, producer: id ?? "" };
    const { producer, next } = await this.doors.call((service, call) => service.publish(request, call), { signal });
    if (from > next)
      throw new DriftproofError("conflict", `the inbox expects this producer's number ${next}, and not ${from}`);
    return new Producer(this, inbox, producer, resume ? Number(next) : from);
  }

  /** Waits for all that they have sent, or else stops them and rejects. */
  async close(patienceMs: number): Promise<void> {
    const flushes = [...this.busy].map((producer) => producer.flush());
    if (!(await within(patienceMs, Promise.allSettled(flushes))))
      this.#stop.abort(new DriftproofError("unavailable", "the client closed before all events were published"));
    await Promise.all(flushes);
  }
}
