import assert from "node:assert/strict";
import { test } from "node:test";
import { FrameReader, FrameWriter } from "../dist/core/frames.js";

test("frames survive each division into chunks", () => {
  const bodies = [0, 1, 127, 20_000, 3, 70_000, 0].map((length, index) => Buffer.alloc(length, index + 1));
  const writer = new FrameWriter();
  for (const body of bodies) {
    const offset = writer.beginFrame(body.length, 0);
    writer.writeBytes(body);
    writer.endFrame(offset);
  }
  const bytes = writer.takeFrames();
  for (const chunkLength of [1, 3, 5, 4096, bytes.length]) {
    const reader = new FrameReader();
    const frames = [];
    for (let offset = 0; offset < bytes.length; offset += chunkLength) {
      frames.push(
        ...reader.addChunk(bytes.subarray(offset, offset + chunkLength), 70_000).map((frame) => Buffer.from(frame)),
      );
    }
    assert.deepEqual(frames, bodies);
  }
});

test("a header above the limit fails before its body has arrived", () => {
  assert.throws(() => new FrameReader().addChunk(Buffer.from("HTTP"), 65_536), /exceeds the limit of 65536/);
});
