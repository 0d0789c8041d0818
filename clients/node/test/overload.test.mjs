import assert from "node:assert/strict";
import { test } from "node:test";
import { OverloadControl } from "../dist/core/overload.js";
import { CallQueue } from "../dist/core/queue.js";

test("the refusals of one window cause one pause", () => {
  const control = new OverloadControl();
  control.recordRefusal(1, 0, 1000, 100);
  control.recordRefusal(1, 0, 60_000, 99);
  assert.equal(control.allowsAttempt(1001, 0), false);
  assert.equal(control.allowsAttempt(1006, 49), true);
  assert.equal(control.allowsAttempt(1006, 50), false);
});

test("single results do not reset the backoff", () => {
  const control = new OverloadControl();
  let now = 0;
  for (let count = 0; count < 20; count++) {
    while (!control.allowsAttempt(++now, 0));
    control.recordResult(now);
    control.recordRefusal(now, now, 0, 1);
  }
  assert.equal(control.allowsAttempt(now + 125, 0), false);
});

test("the progress of a transfer is no stall", () => {
  const queue = new CallQueue();
  queue.recordAttemptStart({ body: [] }, 0);
  assert.equal(queue.isStalled(60_500, 60_000), false);
  assert.equal(queue.isStalled(61_000, 60_000), true);
});

test("the window counts expected responses", () => {
  const queue = new CallQueue(64 << 10);
  for (let count = 0; count < 1024; count++) queue.addCall({ body: [] });
  for (let call = queue.takeSendable(0); call; call = queue.takeSendable(0)) {
    queue.recordAttemptStart(call, 0);
    call.node = {};
  }
  assert.equal(queue.inFlightCount, 16);
});

test("only a backlog sheds a call that is too late for its response", () => {
  const queue = new CallQueue();
  queue.recordResult({ body: [], sendTime: 0 }, 0, 100);
  const call = { body: [], requestNumber: 0, startTime: 0, deadline: 10_000 };
  queue.addCall(call);
  assert.equal(queue.shouldShed(call, 9700), false);
  for (let count = 0; count < 10; count++) queue.addCall({ body: [] });
  assert.equal(queue.shouldShed(call, 9000), false);
  assert.equal(queue.shouldShed(call, 9700), true);
});
