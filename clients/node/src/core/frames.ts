import { BinaryWriter, WireType } from "@bufbuild/protobuf/wire";

const HEADER_BYTES = 4;
const BUFFER_BYTES = 16 << 10;
const MAX_FIELD_HEADER_BYTES = 12;
const EMPTY = Buffer.alloc(0);

export function encodeUint64Field(fieldNumber: number, value: bigint): Uint8Array {
  return new BinaryWriter().tag(fieldNumber, WireType.Varint).uint64(value).finish();
}

export function getVarintLength(value: number): number {
  let length = 1;
  for (let limit = 128; value >= limit; limit *= 128) length++;
  return length;
}

/** Collects frames for one write to a socket. A frame consists of encoded fields, so a retry encodes no command again. */
export class FrameWriter {
  #buffer = EMPTY;
  /** The bytes before this offset have been taken, and may still be in use. */
  #start = 0;
  #end = 0;

  get isEmpty(): boolean {
    return this.#start === this.#end;
  }

  /** Reserves space for `encodedBytes` and `fieldCount` calls of `writeField`. Returns the argument of `endFrame`. */
  beginFrame(encodedBytes: number, fieldCount: number): number {
    const frameBytes = HEADER_BYTES + encodedBytes + fieldCount * MAX_FIELD_HEADER_BYTES;
    if (this.#end + frameBytes > this.#buffer.length) {
      const pending = this.takeFrames();
      this.#buffer = Buffer.allocUnsafe(Math.max(BUFFER_BYTES, 2 * pending.length + frameBytes));
      this.#start = 0;
      this.#end = pending.copy(this.#buffer);
    }
    this.#end += HEADER_BYTES;
    return this.#end;
  }

  endFrame(bodyOffset: number): void {
    this.#buffer.writeUInt32BE(this.#end - bodyOffset, bodyOffset - HEADER_BYTES);
  }

  /** Writes a tag, and the field's value or length. */
  writeField(fieldNumber: number, wireType: WireType, value: number): void {
    this.#writeVarint((fieldNumber << 3) | wireType);
    this.#writeVarint(value);
  }

  writeBytes(bytes: Uint8Array): void {
    this.#buffer.set(bytes, this.#end);
    this.#end += bytes.length;
  }

  takeFrames(): Buffer {
    const frames = this.#buffer.subarray(this.#start, this.#end);
    this.#start = this.#end;
    return frames;
  }

  #writeVarint(value: number): void {
    let rest = value;
    for (; rest >= 128; rest = Math.floor(rest / 128)) this.#buffer[this.#end++] = (rest % 128) + 128;
    this.#buffer[this.#end++] = rest;
  }
}

/** Splits a byte stream into frames. It concatenates the chunks of a large frame once. */
export class FrameReader {
  #chunks: Buffer[] = [];
  #bufferedBytes = 0;
  #requiredBytes = HEADER_BYTES;

  /** Returns the size of the frame whose rest has not arrived, or that of a header. */
  getIncompleteBytes(): number {
    return this.#requiredBytes;
  }

  /** Returns the frames that `chunk` completes. Throws at a header above `maxFrameBytes`. */
  addChunk(chunk: Buffer, maxFrameBytes: number): Uint8Array[] {
    this.#chunks.push(chunk);
    this.#bufferedBytes += chunk.length;
    if (this.#bufferedBytes < this.#requiredBytes) return [];
    const input = this.#chunks.length === 1 ? chunk : Buffer.concat(this.#chunks);
    const frames: Uint8Array[] = [];
    let offset = 0;
    for (this.#requiredBytes = HEADER_BYTES; input.length - offset >= HEADER_BYTES;) {
      const length = input.readUInt32BE(offset);
      if (length > maxFrameBytes) throw new Error(`a frame of ${length} bytes exceeds the limit of ${maxFrameBytes}`);
      if (input.length - offset < HEADER_BYTES + length) {
        this.#requiredBytes += length;
        break;
      }
      frames.push(new Uint8Array(input.buffer, input.byteOffset + offset + HEADER_BYTES, length));
      offset += HEADER_BYTES + length;
    }
    this.#bufferedBytes = input.length - offset;
    this.#chunks = this.#bufferedBytes === 0 ? [] : [input.subarray(offset)];
    return frames;
  }
}
