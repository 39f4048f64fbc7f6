// Drives node-redis or ioredis for the shared checks: node driver.js LIBRARY MODE PORT [REFRESH_MS]
// Each input line is a JSON list of a command and its arguments. Each output line is the answer.
import { createInterface } from "node:readline";
import Redis from "ioredis";

const [library, mode, port, refreshMillis] = process.argv.slice(2);
const host = "127.0.0.1";
const cluster = mode === "cluster";
const ignore = () => {}; // Connection errors also reach the commands that they fail.

async function nodeRedis() {
  const { createClient, createCluster } = await import(library.replace("node-", ""));
  const url = `redis://${host}:${port}`;
  const client = cluster ? createCluster({ rootNodes: [{ url }] }) : createClient({ url });
  await client.on("error", ignore).connect();
  const anyNode = () => (cluster ? client.nodeClient(client.masters[0]) : client);
  return {
    call: (name, args) => client[name.toUpperCase()](...args),
    mget: (...keys) => client.mGet(keys),
    mset: (...pairs) => client.mSet(pairs),
    del: (...keys) => client.del(keys),
    exists: (...keys) => client.exists(keys),
    nodes: () => client.masters.length,
    async scan(pattern, count = 100) {
      const pages = (await anyNode()).scanIterator({ MATCH: pattern, COUNT: Number(count) });
      return (await collect(pages)).flat();
    },
    pipeline: (key, ...values) =>
      Promise.all(values.flatMap((value) => [client.set(key, value), client.get(key)])),
  };
}

function ioredis() {
  const options = refreshMillis ? { slotsRefreshInterval: Number(refreshMillis) } : {};
  const client = cluster ? new Redis.Cluster([{ host, port }], options) : new Redis({ host, port });
  client.on("error", ignore);
  const counts = [];
  let timer;
  return {
    call: (name, args) => client[name](...args),
    nodes: () => client.nodes("all").length,
    portOfSlot: (slot) => Number(client.slots[slot][0].split(":")[1]),
    transact: (key, value) => client.multi().set(key, value).exec(),
    // Starts to increment a key each millisecond, and awaits none of them.
    count(key) {
      timer = setInterval(() => counts.push(client.incr(key).catch(() => 0)), 1);
      return "OK";
    },
    counted() {
      clearInterval(timer);
      return Promise.all(counts.splice(0));
    },
    async scan(match) {
      const node = cluster ? client.nodes("master")[0] : client;
      return (await collect(node.scanStream({ match, count: 100 }))).flat();
    },
    async pipeline(key, ...values) {
      const batch = client.pipeline();
      values.forEach((value) => batch.set(key, value).get(key));
      return (await batch.exec()).map(([error, reply]) => error?.message ?? reply);
    },
  };
}

async function collect(pages) {
  const all = [];
  for await (const page of pages) all.push(page);
  return all;
}

const driver = library === "ioredis" ? ioredis() : await nodeRedis();
driver.churn = async (...keys) => {
  const sets = keys.map((key) => driver.call("set", [key, "open"]));
  const deletes = keys.map((key) => driver.call("del", [key]));
  const outcomes = await Promise.allSettled([...sets, ...deletes]);
  return keys.filter((_, i) => outcomes[keys.length + i].status === "fulfilled");
};
for await (const line of createInterface({ input: process.stdin })) {
  const [name, ...args] = JSON.parse(line);
  try {
    const reply = await (driver[name] ? driver[name](...args) : driver.call(name, args));
    console.log(JSON.stringify({ reply }));
  } catch (error) {
    console.log(JSON.stringify({ error: error.message }));
  }
}
process.stdout.write("", () => process.exit());
