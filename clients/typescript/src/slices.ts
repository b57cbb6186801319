// Shares the event loop between the program and the client. The program's code runs for a slice, and then timers and
// sockets have their turn, however many handlers are busy. journal/handlers-take-turns.md has the reasons.

const SLICE_MS = 2;
/** While others wait, a caller goes on for only so long. */
const STRIDE_MS = 0.1;

interface Waiter {
  readonly wake: () => void;
  next?: Waiter;
}

let first: Waiter | undefined;
let last: Waiter | undefined;
/** This is 0 if no slice has begun in this turn of the event loop. */
let sliceEnd = 0;
let strideEnd = 0;
let waking = false;

function begin(now: number): void {
  strideEnd = sliceEnd = now + SLICE_MS;
  setImmediate(() => {
    sliceEnd = 0;
    if (!waking) wakeNext();
  });
}

/** A tick that a microtask asks for runs once no microtask is left, which is when the caller waits again. */
function wakeNextSoon(): void {
  waking = true;
  void Promise.resolve().then(() => process.nextTick(wakeNext));
}

function wakeNext(): void {
  waking = false;
  if (!first) return;
  const now = performance.now();
  if (sliceEnd === 0) begin(now);
  else if (now >= sliceEnd) return;
  first.wake();
  first = first.next;
  if (!first) last = undefined;
  strideEnd = first ? now + STRIDE_MS : sliceEnd;
  wakeNextSoon();
}

/**
 * Resolves in the caller's turn. Await it before going back to the program from a wait that many may end together:
 * they would all find time left, since none has begun its work yet.
 */
export function turn(): Promise<void> {
  return new Promise((wake) => {
    const waiter = { wake };
    if (last) last.next = waiter;
    else first = waiter;
    last = waiter;
    if (!waking) wakeNextSoon();
  });
}

/** Returns a promise if the caller's time is up. A loop that awaits only resolved promises would keep the event loop. */
export function turnIfDue(): Promise<void> | undefined {
  const now = performance.now();
  if (sliceEnd === 0) begin(now);
  return now < strideEnd ? undefined : turn();
}
