// redlock and rate-limiter-flexible, racing through several nodes.
import assert from "node:assert/strict";
import Redis from "ioredis";
import { RateLimiterRedis } from "rate-limiter-flexible";
import Redlock from "redlock";

const ROUNDS = 3;
const clients = process.argv.slice(2).map((port) => new Redis(Number(port), "127.0.0.1"));

const limiters = clients.map((storeClient) => new RateLimiterRedis({ storeClient, points: 100, duration: 3600 }));
const calls = await Promise.allSettled(
  Array.from({ length: 300 }, (_, i) => limiters[i % limiters.length].consume("ada")),
);
assert.equal(calls.filter((call) => call.status === "fulfilled").length, 100);
assert.deepEqual(
  calls.map((call) => (call.value ?? call.reason).consumedPoints).sort((a, b) => a - b),
  Array.from({ length: 300 }, (_, i) => i + 1),
);
assert.equal((await limiters[0].get("ada")).consumedPoints, 300);

await Promise.all(
  clients.map(async (client) => {
    const redlock = new Redlock([client]);
    for (let round = 0; round < ROUNDS; round++) {
      const lock = await redlock.lock("node:lock", 60_000);
      await client.set("node:count", Number(await client.get("node:count")) + 1);
      await (await lock.extend(60_000)).unlock();
    }
  }),
);
assert.equal(Number(await clients[0].get("node:count")), ROUNDS * clients.length);
assert.equal(await clients[0].exists("node:lock"), 0);

clients.forEach((client) => client.disconnect());
console.log("passed");
