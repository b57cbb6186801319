import { createHash } from "node:crypto";
import { checkServerIdentity, type PeerCertificate } from "node:tls";

/** Returns the name by which a node is revoked, or "" if the certificate is not a node's. */
export function holderOf({ subjectaltname, subject, serialNumber }: PeerCertificate): string {
  const node = /(?:^|, )URI:driftproof:\/\/(?:server\/(\d+)|gateway)\/([^,]+)/.exec(subjectaltname ?? "");
  if (!node) return "";
  const fields: Record<string, unknown> = { ...subject };
  const first = [fields.O].flat().includes("Driftproof") && fields.serialNumber;
  const serial = String(first || serialNumber.toLowerCase().replace(/^0+(?=.)/, ""));
  return `${node[1] ?? createHash("sha256").update(serial).digest().readBigUInt64LE() | (1n << 63n)}/${node[2]}`;
}

/**
 * The nodes whose certificates have been revoked. A door that leaves one out may only be behind, so the node stays
 * until a door says that it is readmitted.
 */
export class Revoked extends Set<string> {
  /** Node's check of the host's name, which also fails for a revoked node. */
  check(host: string, certificate: PeerCertificate): Error | undefined {
    if (this.has(holderOf(certificate))) return new Error("its certificate has been revoked");
    return checkServerIdentity(host, certificate);
  }
}
