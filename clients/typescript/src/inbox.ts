import { checkName } from "./checks.js";
import type { Block } from "./dealt.js";
import type { Doors } from "./doors.js";
import { DriftproofError, invalid } from "./errors.js";
import { read, type StoredEvent } from "./reads.js";

async function specOf(doors: Doors, name: string, signal: AbortSignal) {
  try {
    return (await doors.call((service, call) => service.listPools({ name }, call), { signal })).pools[0]?.spec;
  } catch (error) {
    if (error instanceof DriftproofError && error.code === "not_found") return undefined;
    throw error;
  }
}

/** @internal It refuses an inbox of which some partition would have no reader, or that would look empty for ever. */
export async function followPartition(doors: Doors, inbox: string, block: Block): Promise<AsyncIterable<StoredEvent>> {
  const { name, index, signal } = block;
  checkName(inbox);
  const cursor = block.cursor.toString().trim();
  if (!/^[0-9]*$/.test(cursor))
    throw invalid(`the cursor ${JSON.stringify(cursor)} of ${name} is not a number in an inbox: set it with pool seek`);
  const spec = await specOf(doors, inbox, signal);
  if (!spec?.inbox) throw new DriftproofError("not_found", `there is no inbox ${JSON.stringify(inbox)}: create it`);
  const blocks = (await specOf(doors, name.slice(0, name.lastIndexOf("/block/")), signal))?.partitions;
  if (spec.shards !== blocks)
    throw invalid(`the inbox has ${spec.shards} partitions and the pool has ${blocks}, and they must be equal`);
  return read(doors, `${inbox}/${index}`, { from: Number(cursor) + 1, follow: true, signal });
}
