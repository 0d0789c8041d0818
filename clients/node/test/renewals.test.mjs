import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate } from "node:timers/promises";
import { Renewer } from "../dist/core/renewals.js";

const ACKNOWLEDGEMENT = { body: { case: "renewSessions", value: {} } };

test("a duplicate acknowledgement after a suspension is ignored", async (context) => {
  const responseHandlers = [];
  const node = {
    isReady: true,
    getRenewalNode: () => node,
    sendRequest: (_, onResponse) => responseHandlers.push(onResponse),
    forgetRequest() {},
  };
  const channel = { renewers: new Set(), updateMember() {}, resolveIfUnserved() {}, recordService() {} };
  const renewer = new Renewer(channel, { members: { listPreferredNodes: () => [node] } }, 600_000);
  context.after(() => renewer.close());
  const createRequest = () => ({});
  const onResponse = context.mock.fn();

  renewer.startRenewal(createRequest, 0, onResponse);
  responseHandlers[0](ACKNOWLEDGEMENT);
  renewer.startRenewal(createRequest, 60_000, () => {});
  responseHandlers[0](ACKNOWLEDGEMENT);
  await setImmediate();

  assert.equal(onResponse.mock.callCount(), 1);
});
