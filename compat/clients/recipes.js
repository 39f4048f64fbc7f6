// Follows the recipes of docs/modelling.md with ioredis at its defaults. Two services race in each.
// Every line of input is answered with the fewest rounds that a recipe has done, or the first breach.
import assert from "node:assert/strict";
import { createInterface } from "node:readline";
import { setTimeout as pause } from "node:timers/promises";
import Redis from "ioredis";

const [port, changeState, charge, assign] = process.argv.slice(2);

async function insist(attempt) {
  for (;;) {
    try {
      return await attempt();
    } catch {
      await pause(20);
    }
  }
}

const race = (services, act) =>
  Promise.all(services.map((redis, i) => insist(() => act(redis, `service-${i}`))));

const recipes = {
  async presence([redis, reader], round) {
    await insist(() => redis.set("driver:ada", round, "EX", 3600));
    assert.deepEqual(await insist(() => reader.mget("driver:ada")), [`${round}`]);
  },
  async state(services, round) {
    const key = `ride:${round}`;
    await insist(() => services[0].hset(key, "state", "riding"));
    const told = await race(services, (redis, me) => redis.eval(changeState, 1, key, "riding", me));
    assert.match(told[0], /service/);
    assert.equal(told[0], told[1]);
  },
  async lock(services, round) {
    const key = "ride-of:ada";
    const won = await race(
      services,
      async (redis, me) =>
        (await redis.set(key, me + round, "NX", "EX", 3600)) ||
        (await redis.get(key)) === me + round,
    );
    assert.equal(won.filter(Boolean).length, 1);
    await race(services, (redis, me) => redis.call("DELIFEQ", key, me + round));
  },
  async counter(services, round) {
    const key = `requests:${round}`;
    await race(services, (redis) => redis.multi().incr(key).expire(key, 3600, "NX").exec());
    assert.ok((await insist(() => services[0].get(key))) >= 2);
    assert.ok((await insist(() => services[0].ttl(key))) > 0);
  },
  async money(services, round) {
    const ride = `ride-${round}`;
    const keys = ["{ada}:account", `{ada}:charged:${ride}`, "{ada}:outbox"];
    const told = await race(services, (redis) => redis.eval(charge, 3, ...keys, ride, -1250));
    assert.deepEqual(told, Array(2).fill(`${-1250 * (round + 1)}`));
    assert.deepEqual(await insist(() => services[1].hgetall(keys[2])), { [ride]: "-1250" });
    await insist(() => services[1].hdel(keys[2], ride));
  },
  async assignment(services, round) {
    const driver = `{mitte}:ride-of:ada${round}`;
    const rideOf = (me) => `{mitte}:driver-of:${me}-${round}`;
    const told = await race(services, (redis, me) =>
      redis.eval(assign, 2, driver, rideOf(me), "ada", me),
    );
    assert.deepEqual(told.toSorted(), ["ada", null]);
    const winner = `service-${told.indexOf("ada")}`;
    const pair = () => insist(() => services[1].mget(driver, rideOf(winner)));
    assert.deepEqual(await pair(), [winner, "ada"]);
    const free = [
      ["call", "DELIFEQ", driver, winner],
      ["call", "DELIFEQ", rideOf(winner), "ada"],
    ];
    await insist(() => services[0].multi(free).exec());
    assert.deepEqual(await pair(), [null, null]);
  },
  async nearby([redis, reader], round) {
    const cell = `cell:${round}`;
    await insist(() => redis.multi().geoadd(cell, 13.405, 52.52, "ada").expire(cell, 90, "NX").exec());
    const search = () => reader.geosearch(cell, "FROMLONLAT", 13.41, 52.52, "BYRADIUS", 2, "km");
    assert.deepEqual(await insist(search), ["ada"]);
    assert.ok((await insist(() => reader.ttl(cell))) > 0);
  },
};

const rounds = {};
let error;
async function follow(name) {
  const connect = () => new Redis({ host: "127.0.0.1", port }).on("error", () => {});
  const services = [connect(), connect()];
  for (rounds[name] = 0; ; rounds[name]++) await recipes[name](services, rounds[name]);
}

for (const name in recipes) follow(name).catch((breach) => (error ??= `${name}: ${breach}`));
for await (const _ of createInterface({ input: process.stdin })) {
  console.log(JSON.stringify({ error, reply: Math.min(...Object.values(rounds)) }));
}
process.exit();
