"""The faults, and the two runs that are made of them. Disks are lost one at a time, as the promises demand."""
import concurrent.futures, json, multiprocessing, random, signal, threading, time

import clients, observers
from cluster import PORT, Cluster, shell

CONSUMERS = {"named": ["--name", "check"], "unnamed": []}


class Run:
    def __init__(self, cluster, seed):
        self.cluster, self.random = cluster, random.Random(seed)
        self.processes = multiprocessing.get_context("spawn")
        self.stop, self.workers, self.tasks = self.processes.Event(), [], []
        self.pool = concurrent.futures.ThreadPoolExecutor(100)

    def any_node(self):
        return self.random.choice(self.cluster.nodes())

    def pause(self, least, most):
        time.sleep(self.random.uniform(least, most))

    def inflict(self, *faults):
        for fault in faults:
            node = self.any_node()
            self.cluster.say("fault", fault.__name__, node)
            fault(node)
            self.cluster.healthy()

    def kill(self, node):
        self.cluster.stop(node)
        self.pause(0, 8)
        self.cluster.start(node)

    def kill_two_in_turn(self, node):
        second = self.random.choice([n for n in self.cluster.nodes() if n % 3 != node % 3])
        self.cluster.stop(node, how=self.random.choice([signal.SIGTERM, signal.SIGKILL]))
        self.pause(2, 8)
        self.cluster.cut_power(second)
        self.cluster.start(second)
        self.pause(4, 7)
        self.cluster.start(node)

    def freeze(self, name):
        for seconds in (0.3, 1.2, self.random.uniform(3, 8)):
            self.cluster.running[name].send_signal(signal.SIGSTOP)
            time.sleep(seconds)
            self.cluster.running[name].send_signal(signal.SIGCONT)
            time.sleep(0.7)

    def freeze_and_kill_clients(self, _):
        self.freeze(self.random.choice(["gateway0", "java0"]))
        self.cluster.stop("gateway0", "java0")
        self.cluster.start_gateway(0, self.cluster.build)
        self.cluster.start_java(0, self.cluster.build)

    def cut_for_a_while(self, links, percent=100):
        self.cluster.cut(links, percent)
        self.pause(5, 9)
        self.cluster.mend()

    def cut_off(self, node):
        self.cut_for_a_while([link for n in self.cluster.nodes() if n != node for link in ((n, node), (node, n))])

    def cut_some_links(self, _):
        nodes = self.cluster.nodes()
        links = [(a, b) for a in nodes for b in nodes if a != b]
        self.cut_for_a_while(self.random.sample(links, len(links) // 2), self.random.choice([30, 100]))

    def power_cut_of_all(self, _):
        self.cluster.cut_power(*self.cluster.nodes())
        for node in self.cluster.nodes():
            self.cluster.start(node)

    def wipe(self, node):
        self.cluster.cut_power(node)
        self.cluster.image(node).unlink()
        self.cluster.start(node)
        self.pause(3, 6)
        self.cluster.cut_power(node)
        self.cluster.start(node)

    def old_disk(self, node):
        cluster, copy = self.cluster, self.cluster.folder / "old.img"
        cluster.cut_power(node)
        shell("cp", "--sparse=always", cluster.image(node), copy)
        cluster.start(node)
        cluster.healthy()
        self.pause(3, 6)
        cluster.cut_power(node)
        copy.rename(cluster.image(node))
        cluster.start(node)

    def wrong_clock(self, node):
        for clock in self.random.sample([self.random.choice(["+2", "+600"]), self.random.choice(["-2", "-600"])], 2):
            self.cluster.stop(node)
            self.cluster.start(node, clock=clock)
            self.cluster.healthy()
            time.sleep(4)
        self.cluster.stop(node)
        self.cluster.start(node)

    def hand_over(self, node):
        cluster, data = self.cluster, self.cluster.disk(node) / "data"
        cluster.stop(node, how=signal.SIGTERM)
        marked = cluster.tool("node", "hand-over", data)
        marked.check_returncode()
        shell("sh", "-c", "mv data original && cp -r original data && rm -r original && sync -f .", cwd=data.parent)
        cluster.tool("node", "adopt", data, marked.stdout.split()[-1]).check_returncode()
        cluster.start(node)

    def join_beside_a_kill(self, node):
        self.cluster.start(max(self.cluster.nodes()) + 1)
        self.pause(3, 6)
        self.kill(node)
        self.cluster.balanced()

    def remove_beside_a_freeze(self, node):
        removal = self.pool.submit(self.cluster.insist, "node", "remove", "n3")
        self.pause(1, 2)
        self.freeze(node % 3)
        removal.result()
        self.cluster.running[3].wait(150)
        del self.cluster.running[3], self.cluster.builds[3]
        self.cluster.publish_routes()

    def flood_beside_a_freeze(self, node):
        def flood(name):
            client = clients.Recorder(self.cluster.folder, name)
            client.connect(("node", "gateway"), timeout=15)
            verbs = client.random.choices(["set", "setnx"], k=250)
            client.run([(f"v:flood:{client.unique()}", (verb, f"{client.unique()}~1000")) for verb in verbs])

        floods = [self.pool.submit(flood, f"flood{self.random.getrandbits(32):x}") for _ in range(40)]
        self.freeze(node)
        for done in floods:
            done.result()

    def repeat(self, gap, task, *args):
        def loop():
            while not self.stop.is_set():
                task(self.cluster, *args)
                self.stop.wait(gap)

        self.tasks.append(self.pool.submit(loop))

    def start_load(self):
        loader = clients.Recorder(self.cluster.folder, "load")
        for at in range(0, 12000, 100):
            loader.connection or loader.connect(("node",))
            keys = [f"v:loaded:{i}" for i in range(at, at + 100)]
            loader.run([(key, ("set", f"{loader.unique()}~{loader.random.choice([20, 1000])}")) for key in keys]
                       + [(key, ("del",)) for key in keys[::3]])
        for name in "AB":
            self.workers.append(self.processes.Process(target=clients.work, args=(self.cluster.folder, name, 10, self.stop)))
            self.workers[-1].start()
        self.repeat(40, observers.scan)
        self.repeat(3, self.note_counters)

    @staticmethod
    def note_counters(cluster):
        for node, process in list(cluster.running.items()):
            if isinstance(node, int):
                counters = {name: n for name, n in cluster.metrics(node).items() if "events_total" in name and n}
                cluster.note("counters", process.pid, counters)

    def start_feed_and_backups(self):
        for name, flags in CONSUMERS.items():
            self.repeat(1 if flags else 75, observers.follow, name, flags, 20)
        self.repeat(45, observers.back_up)

    def conclude(self):
        cluster = self.cluster
        cluster.say("the load ends")
        self.stop.set()
        for worker in self.workers:
            worker.join()
            assert worker.exitcode == 0, "a worker failed"
        time.sleep(18)  # Every life ends.
        for task in self.tasks:
            task.result()
        keys = sorted({json.loads(line)[0] for path in cluster.folder.glob("calls-*") for line in open(path)})
        reader = clients.Recorder(cluster.folder, "final")
        reader.read_all(keys[::10], ("java",))
        reader.read_all(keys)  # This decides the writes that were left uncertain.
        last = [self.pool.submit(observers.follow, cluster, *consumer) for consumer in CONSUMERS.items()]
        last += [self.pool.submit(observers.scan, cluster), self.pool.submit(self.restore, keys)]
        final = reader.read_all(keys)
        for task in last:
            task.result()
        deadline, live = time.time() + 60, sum(value is not None for value in final.values())
        while (copies := sum(n.get("values", 0) for n in cluster.balanced()["nodes"])) != 3 * live and time.time() < deadline:
            time.sleep(2)
        cluster.note("final", final, copies)
        cluster.expect_alive()
        cluster.say("recorded")

    def restore(self, keys):
        target = Cluster(self.cluster.folder / "restored", self.cluster.build, port=PORT + 100, partitions=32)
        try:
            backup = self.pool.submit(observers.back_up, self.cluster)
            target.found(3)
            backup.result()
            target.insist("restore", *observers.backups(self.cluster), seconds=0)
            self.cluster.note("restored", clients.Recorder(target.folder, "restored").read_all(keys, ("node",)))
        finally:
            target.close()

    def close(self):
        self.stop.set()
        for worker in self.workers:
            worker.kill()
        self.cluster.close()


def faults(run, _):
    """This release alone, without TLS, through every fault."""
    cluster = run.cluster
    cluster.found(3)
    cluster.start_gateway(0, cluster.build)
    cluster.start_java(0, cluster.build)
    run.start_feed_and_backups()
    run.start_load()
    every = [run.kill, run.kill_two_in_turn, run.freeze, run.freeze_and_kill_clients, run.cut_off, run.cut_some_links,
             run.power_cut_of_all, run.wipe, run.old_disk, run.wrong_clock, run.hand_over, run.flood_beside_a_freeze]
    run.random.shuffle(every)
    run.inflict(*every[:7], run.join_beside_a_kill, *every[7:10], run.join_beside_a_kill, *every[10:],
                run.remove_beside_a_freeze, run.old_disk, run.wipe, run.power_cut_of_all)


def upgrade(run, old):
    """With TLS, from the previous release to this one, with faults at each stage."""
    cluster, new = run.cluster, run.cluster.build

    def roll(node, build):
        cluster.say("fault", "roll_forward" if build == new else "roll_back", node)
        cluster.insist("node", "safe-to-stop", f"n{node}")
        cluster.stop(node, how=signal.SIGTERM)
        cluster.start(node, build)
        cluster.healthy()

    cluster.found(4, old)
    for number, build in enumerate([new, old]):
        cluster.start_gateway(number, build)
        cluster.start_java(number, build)
    run.start_load()
    order = run.random.sample(range(4), 4)
    mixed = [run.kill_two_in_turn, run.freeze, run.cut_off, run.wipe, run.old_disk, run.power_cut_of_all]
    run.random.shuffle(mixed)
    roll(order[0], new)
    run.inflict(*mixed[:2])
    roll(order[1], new)
    run.inflict(*mixed[2:4])
    roll(order[0], old)
    roll(order[2], new)
    run.inflict(*mixed[4:], run.join_beside_a_kill)
    roll(order[0], new)
    roll(order[3], new)
    cluster.say("fault", "finish_beside_a_kill")
    finish = run.pool.submit(cluster.insist, "upgrade", "finish")
    run.pause(0.8, 2.5)
    run.kill(run.any_node())
    cluster.say(finish.result().strip())
    cluster.healthy()
    run.start_feed_and_backups()
    run.inflict(run.flood_beside_a_freeze, run.cut_off, run.wipe, run.remove_beside_a_freeze, run.old_disk,
                run.power_cut_of_all)
