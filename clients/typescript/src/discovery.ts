import { type Doors, type Request, serversOf } from "./doors.js";
import { DriftproofError, messageOf } from "./errors.js";
import type { ClusterStatus } from "./gen/driftproof/v1/driftproof_pb.js";
import type { Settings } from "./settings.js";
import { jitter, onAbort, pause, sharedController } from "./waiting.js";

const IDENTIFY_MS = 5000;
const DISCOVER_EVERY_MS = 30_000;

const status: Request<ClusterStatus> = (service, options) => service.status({}, options);

/** Pins the cluster, checks the key and learns the doors. */
export async function findCluster(doors: Doors, settings: Settings): Promise<void> {
  const timeout = sharedController();
  const { signal } = timeout;
  const timer = setTimeout(() => {
    const message = `no door answered within ${settings.connectTimeoutMs} ms: ${doors.obstacle}`;
    timeout.abort(new DriftproofError("unavailable", message));
  }, settings.connectTimeoutMs);
  try {
    while (!doors.cluster) await identify(doors, settings, signal);
    const reply = await doors.call(status, { signal });
    if (settings.discover) doors.learn(reply);
  } finally {
    clearTimeout(timer);
  }
}

/** Follows changes of the cluster's doors until the signal is aborted. Waiting does not keep the process alive. */
export function keepDiscovering(doors: Doors, signal: AbortSignal): void {
  const refresh = async () => {
    try {
      doors.learn(await doors.ask(doors.current, status, IDENTIFY_MS, { signal }));
    } catch {
      // The program's own calls report what is wrong.
    }
  };
  const timer = setInterval(refresh, jitter(DISCOVER_EVERY_MS)).unref();
  onAbort(signal, () => clearInterval(timer));
}

/** Finds the cluster that the addresses mean, if enough of them answer. Another may have taken one of them. */
async function identify(doors: Doors, { addrs, tls }: Settings, signal: AbortSignal): Promise<void> {
  const owned = new Map<string, Set<string>>();
  const polls = sharedController();
  let refusal: DriftproofError | undefined;
  let serverHeard = false;

  const poll = async (door: string) => {
    try {
      const reply = await doors.ask(door, status, IDENTIFY_MS, { signal: polls.signal });
      const known = [door, ...serversOf(reply), ...reply.gateways, ...(owned.get(reply.cluster) ?? [])];
      const own = new Set(addrs.filter((addr) => known.includes(addr)));
      owned.set(reply.cluster, own);
      serverHeard ||= serversOf(reply).includes(door);
      if (!doors.cluster && 2 * own.size > addrs.length) {
        doors.cluster = reply.cluster;
        doors.current = door;
        polls.abort();
      }
    } catch (error) {
      if (error instanceof DriftproofError) refusal ??= error;
      else if (!polls.signal.aborted) doors.obstacle = `${door}: ${messageOf(error)}`;
    }
  };
  const stop = onAbort(signal, () => polls.abort());
  await Promise.all(addrs.map(poll));
  stop();
  signal.throwIfAborted();
  if (doors.cluster) return;

  for (const [cluster, own] of owned) {
    // A server that knows few of the addresses is probably a stranger, unless TLS vouches for it.
    if (owned.size === 1 && !refusal && (2 * own.size === addrs.length || tls || !serverHeard)) {
      doors.cluster = cluster;
      return;
    }
  }
  if (owned.size > 0) {
    const found = [...owned].map(([cluster, own]) => `${cluster} has ${[...own].join(", ")}`).join("; ");
    const message = `no cluster has most of the addresses (${found}): set DRIFTPROOF_EXPECT_CLUSTER`;
    throw new DriftproofError("wrong_cluster", message);
  }
  if (refusal) throw refusal;
  await pause(200, signal);
}
