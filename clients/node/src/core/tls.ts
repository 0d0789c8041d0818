import { X509Certificate } from "node:crypto";
import { readFileSync, statSync } from "node:fs";
import { type ConnectionOptions, createSecureContext, type PeerCertificate, type SecureContext } from "node:tls";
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
const SECRET_PATTERN = /-----BEGIN|^\s*viewstamp_[\w-]{43}\s*$/;
const CERTIFICATE_PATTERN = /-----BEGIN [A-Z0-9 ]*CERTIFICATE-----[^-]+-----END [A-Z0-9 ]*CERTIFICATE-----/g;
const REVOCATION_LINE_PATTERN = /^(?:serial=)?([0-9a-fA-F][0-9a-fA-F:]*)$/;
const LINE_END_PATTERN = /\r\n?|\n/;
/** What an invalid line probably means to revoke. */
const SERIAL_NUMBER_PATTERN = /[0-9a-f][0-9a-f:]{7,}/gi;
const TOKEN_FILE_VARIABLE = "VIEWSTAMP_ACCESS_TOKEN_FILE";

/** Also removes byte order marks, which a concatenation leaves within a file. */
function readTextFile(parameter: string, path: string): string {
  try {
    return readFileSync(path, "utf8").replaceAll("\ufeff", "");
  } catch (error) {
    throw createArgumentError(`cannot read ${parameter}=${path}: ${getMessage(error)}`, error);
  }
}

function parseSerialNumber(digits: string): bigint {
  return BigInt(`0x${digits.replace(/[-:]/g, "")}`);
}

function readMetadata(path: string | undefined): string {
  try {
    const status = path && statSync(path);
    return status ? `${status.ino} ${status.size} ${status.ctimeMs}` : "";
  } catch {
    return "";
  }
}

/** What the handshake of one connection uses. */
export interface TlsHandshake {
  options: ConnectionOptions;
  authorities: X509Certificate[];
}

/** Holds the latest valid contents of a client's TLS files, and its access token. No field is visible to `inspect`. */
export class TlsState {
  readonly #files: TlsFiles;
  readonly #tokenFile: string | undefined;
  readonly #logWarning: (message: string) => void;
  /** Only grows, so that a half-written file trusts no node again. */
  readonly #revokedSerialNumbers = new Set<bigint>();
  #accessToken: string;
  #authorities: X509Certificate[] = [];
  #context: SecureContext | undefined;
  #loggedProblems: string[] = [];
  #polledMetadata = "";
  /** Increases with each change of the CAs or the revoked serial numbers. */
  #trustVersion = 0;

  /** The content of `tokenFile` replaces `accessToken`. */
  constructor(
    files: TlsFiles,
    accessToken: string,
    tokenFile: string | undefined,
    logWarning: (message: string) => void,
  ) {
    for (const [name, path] of Object.entries({ ...files, [TOKEN_FILE_VARIABLE]: tokenFile })) {
      if (SECRET_PATTERN.test(String(path)))
        throw createArgumentError(`${name} must be a path, not PEM text or a token`);
    }
    if (!files.certificateFile !== !files.keyFile) {
      throw createArgumentError(
        `certificateFile=${files.certificateFile} and keyFile=${files.keyFile} must both be set, or neither`,
      );
    }
    this.#files = { ...files };
    this.#logWarning = logWarning;
    this.#accessToken = accessToken;
    this.#readToken(tokenFile);
    // A pipe can be read only once, and a second opening could block.
    this.#tokenFile = tokenFile && statSync(tokenFile).isFile() ? tokenFile : undefined;
    this.#readRevocationList();
    this.#readCertificates();
  }

  getAccessToken(): string {
    return this.#accessToken;
  }

  prepareHandshake(): TlsHandshake {
    this.#reloadFiles();
    const options: ConnectionOptions = {
      secureContext: this.#context,
      // The default depends on an environment variable.
      rejectUnauthorized: true,
      checkServerIdentity: (_, certificate) => checkNodeIdentity(certificate),
    };
    return { options, authorities: this.#authorities };
  }

  /** Reads the files if the CA file or the revocation list has changed, or if a read has failed. */
  pollTrustVersion(): number {
    const metadata = [this.#files.caFile, this.#files.revocationListFile].map(readMetadata).join();
    if (metadata !== this.#polledMetadata || this.#loggedProblems.length > 0) {
      this.#polledMetadata = metadata;
      this.#reloadFiles();
    }
    return this.#trustVersion;
  }

  /** A file that is invalid, as during its rotation, keeps its earlier contents. */
  #reloadFiles(): void {
    const problems: string[] = [];
    for (const readFile of [
      () => this.#readToken(this.#tokenFile),
      () => this.#readRevocationList(),
      () => this.#readCertificates(),
    ]) {
      try {
        readFile();
      } catch (error) {
        problems.push(getMessage(error));
      }
    }
    for (const problem of problems.filter((problem) => !this.#loggedProblems.includes(problem))) {
      // The application's logger must not run within a call of the channel.
      queueMicrotask(() => this.#logWarning(`a file is invalid, and its earlier contents apply: ${problem}`));
    }
    this.#loggedProblems = problems;
  }

  /**
   * Describes a presented certificate or a CA above them that is revoked, or has left the CA file since the handshake.
   * Node.js does not reveal which of these it has verified. The `issuerCertificate` of `leaf` is the next presented one.
   */
  findRejection(leaf: X509Certificate | undefined, { authorities }: TlsHandshake): string | undefined {
    const removed = authorities.filter(({ raw }) => !this.#authorities.some((current) => current.raw.equals(raw)));
    if (this.#revokedSerialNumbers.size === 0 && removed.length === 0) return undefined;
    const chain = new Set<X509Certificate>();
    for (let certificate = leaf; certificate; certificate = certificate.issuerCertificate) chain.add(certificate);
    for (const certificate of chain) {
      const { serialNumber } = certificate;
      if (this.#revokedSerialNumbers.has(parseSerialNumber(serialNumber))) return `serial=${serialNumber} is revoked`;
      if (removed.includes(certificate)) return `the CA with serial=${serialNumber} is no longer in caFile`;
      for (const authority of authorities) {
        if (certificate.checkIssued(authority) && certificate.verify(authority.publicKey)) chain.add(authority);
      }
    }
    return undefined;
  }

  /** The file may be empty during its rotation. */
  #readToken(path: string | undefined): void {
    if (path) this.#accessToken = readTextFile(TOKEN_FILE_VARIABLE, path).trim() || this.#accessToken;
  }

  #readCertificates(): void {
    const { caFile, certificateFile, keyFile } = this.#files;
    const ca = readTextFile("caFile", caFile);
    let authorities: X509Certificate[];
    try {
      // createSecureContext would replace an empty file with the system's authorities.
      authorities = (ca.match(CERTIFICATE_PATTERN) ?? [ca]).map((text) => new X509Certificate(text));
    } catch (error) {
      throw createArgumentError(`caFile=${caFile} contains no PEM certificate, or an invalid one`, error);
    }
    const cert = certificateFile && Buffer.from(readTextFile("certificateFile", certificateFile));
    const key = keyFile && Buffer.from(readTextFile("keyFile", keyFile));
    try {
      // The cluster's CA may be an intermediate.
      this.#context = createSecureContext({ ca, cert, key, minVersion: "TLSv1.3", allowPartialTrustChain: true });
    } catch (error) {
      const message = `cannot load certificateFile=${certificateFile} with keyFile=${keyFile}: ${getMessage(error)}`;
      throw createArgumentError(message, error);
    }
    if (authorities.join() !== this.#authorities.join()) this.#trustVersion++;
    this.#authorities = authorities;
  }

  /** Reports an invalid line only after it has added the numbers of all lines. */
  #readRevocationList(): void {
    const path = this.#files.revocationListFile;
    if (!path) return;
    let invalidLineNumber = 0;
    for (const [index, line] of readTextFile("revocationListFile", path).split(LINE_END_PATTERN).entries()) {
      const entry = line.replace(/#.*/s, "").trim();
      const match = REVOCATION_LINE_PATTERN.exec(entry);
      if (entry && !match) invalidLineNumber = index + 1;
      for (const digits of match?.slice(1) ?? entry.match(SERIAL_NUMBER_PATTERN) ?? []) {
        const serialNumber = parseSerialNumber(digits);
        if (!this.#revokedSerialNumbers.has(serialNumber)) this.#trustVersion++;
        this.#revokedSerialNumbers.add(serialNumber);
      }
    }
    if (invalidLineNumber) {
      const location = `line ${invalidLineNumber} of revocationListFile=${path}`;
      throw createArgumentError(`${location} is not a hexadecimal serial number`);
    }
  }
}

/** Runs after the verification of the chain. The same CA signs the certificates of clients. */
function checkNodeIdentity({ subjectaltname = "" }: PeerCertificate): Error | undefined {
  // Node.js escapes the commas within a name.
  const identities = subjectaltname.split(", ").filter((name) => IDENTITY_PATTERN.test(name));
  const isNode = identities.length === 1 && identities[0]?.startsWith("URI:viewstamp://node/");
  return isNode ? undefined : new Error(`it names [${identities.join(", ")}], not one node`);
}
