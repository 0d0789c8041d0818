import { X509Certificate } from "node:crypto";
import { readFileSync } from "node:fs";
import {
  type ConnectionOptions,
  createSecureContext,
  type DetailedPeerCertificate,
  type SecureContext,
} from "node:tls";
import { createArgumentError, getMessage } from "../errors.js";

/** Paths of PEM files. They are read for each new connection, so they can be rotated. */
export interface TlsFiles {
  /** The only file that a client with an access token needs. */
  caFile: string;
  certificateFile?: string | undefined;
  keyFile?: string | undefined;
  /** Lists the serial numbers of certificates to refuse: one per line, in hexadecimal. */
  revocationListFile?: string | undefined;
}

const IDENTITY_PATTERN = /^URI:viewstamp:\/\/(node|client)\/[A-Za-z0-9][\w.-]{0,252}$/;

export function readTextFile(parameter: string, path: string): string {
  try {
    return readFileSync(path, "utf8");
  } catch (error) {
    throw createArgumentError(`cannot read ${parameter}=${path}: ${getMessage(error)}`, error);
  }
}

/** Holds the latest valid contents of a client's TLS files. */
export class TlsState {
  readonly #files: TlsFiles;
  /** Only grows, so that a half-written file trusts no node again. */
  readonly #revokedSerialNumbers = new Set<bigint>();
  #context: SecureContext;

  constructor(files: TlsFiles) {
    this.#files = { ...files };
    if (!files.certificateFile !== !files.keyFile) {
      throw createArgumentError(
        `certificateFile=${files.certificateFile} and keyFile=${files.keyFile} must both be set, or neither`,
      );
    }
    this.#readRevocationList();
    this.#context = this.#readCertificates();
  }

  /** Reads the files again. One that is invalid, as during its rotation, keeps its earlier contents. */
  createOptions(): ConnectionOptions {
    try {
      this.#readRevocationList();
    } catch {}
    try {
      this.#context = this.#readCertificates();
    } catch {}
    return {
      secureContext: this.#context,
      // The default depends on an environment variable.
      rejectUnauthorized: true,
      checkServerIdentity: (_, certificate) => this.#checkNode(certificate as DetailedPeerCertificate),
    };
  }

  /** Runs after the verification of the chain. The same CA signs the certificates of clients. */
  #checkNode(leaf: DetailedPeerCertificate): Error | undefined {
    // Node.js escapes the commas within a name.
    const identities = (leaf.subjectaltname ?? "").split(", ").filter((name) => IDENTITY_PATTERN.test(name));
    if (identities.length !== 1 || !identities[0]?.startsWith("URI:viewstamp://node/")) {
      return new Error(`it names [${identities.join(", ")}], not one node`);
    }
    // A root is its own issuer, and a set visits each element once.
    const chain = new Set([leaf]);
    for (const { serialNumber, issuerCertificate } of chain) {
      if (this.#revokedSerialNumbers.has(BigInt(`0x${serialNumber.replace("-", "")}`))) {
        return new Error(`serial=${serialNumber} is revoked`);
      }
      if (issuerCertificate) chain.add(issuerCertificate);
    }
    return undefined;
  }

  #readCertificates(): SecureContext {
    const { caFile, certificateFile, keyFile } = this.#files;
    const ca = readTextFile("caFile", caFile);
    try {
      // createSecureContext would replace an empty file with the system's authorities.
      new X509Certificate(ca);
    } catch (error) {
      throw createArgumentError(`caFile=${caFile} contains no PEM certificate`, error);
    }
    const cert = certificateFile && Buffer.from(readTextFile("certificateFile", certificateFile));
    const key = keyFile && Buffer.from(readTextFile("keyFile", keyFile));
    try {
      return createSecureContext({ ca, cert, key, minVersion: "TLSv1.3" });
    } catch (error) {
      const message = `cannot load certificateFile=${certificateFile} with keyFile=${keyFile}: ${getMessage(error)}`;
      throw createArgumentError(message, error);
    }
  }

  #readRevocationList(): void {
    const path = this.#files.revocationListFile;
    if (!path) return;
    for (const line of readTextFile("revocationListFile", path).split("\n")) {
      const entry = line.replace(/#.*/s, "").trim();
      if (entry === "") continue;
      const digits = entry.replace(/^serial=/, "").replaceAll(":", "");
      if (!/^[0-9a-f]+$/i.test(digits)) {
        throw createArgumentError(`revocationListFile=${path} has the line "${entry}", which is no hexadecimal number`);
      }
      this.#revokedSerialNumbers.add(BigInt(`0x${digits}`));
    }
  }
}
