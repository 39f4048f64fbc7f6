"""Real nodes, each on a file system of its own, and what can be done to them."""
import fcntl, glob, json, os, pathlib, shutil, signal, struct, subprocess, time, urllib.request

HERE = pathlib.Path(__file__).resolve().parent
PORT, GATEWAY, BRIDGE = 25000, 25050, 25060
EXT4_SHUT_DOWN, WITHOUT_FLUSH = 0x8004587D, struct.pack("I", 2)
LIGHT_JVM = "-XX:+UseSerialGC -XX:TieredStopAtLevel=1 -Xmx1g"


def shell(*words, **options):
    subprocess.run(list(map(str, words)), check=True, text=True, **options)


class Cluster:
    def __init__(self, folder, build, tls=False, port=PORT, **settings):
        self.folder, self.build, self.tls, self.port, self.settings = folder, build, tls, port, settings
        self.running, self.builds, self.began, self.counters = {}, {}, time.time(), {}
        self.seeds = ",".join(f"127.0.0.1:{port + i}" for i in range(3))
        self.at, self.password = ["--seeds", self.seeds], None
        folder.mkdir(parents=True)
        if tls:
            self.tool("certs", "--out", "certs", *(f"n{i}=127.0.0.1" for i in range(6)))
            self.tool("user", "ops", "admin", "--users", "certs/users", "--password-file", "password")
            self.at += ["--tls-ca", "certs/ca.pem", "--user", "ops", "--password-file", "password"]
            self.password = (folder / "password").read_text().strip()

    def say(self, *words):
        print(f"{self.folder.name} {time.time() - self.began:4.0f} s", *words, flush=True)
        self.note("log", time.time(), *words)

    def note(self, kind, *fields):
        with open(self.folder / f"{kind}.jsonl", "a") as out:
            out.write(json.dumps(fields) + "\n")

    def tool(self, *words, timeout=200):
        return subprocess.run([self.build / "bin/steadytail", *words], cwd=self.folder, text=True,
                              capture_output=True, timeout=timeout)

    def insist(self, *words, seconds=150):
        deadline = time.time() + seconds
        while (done := self.tool(*words, *self.at)).returncode:
            self.expect_alive()
            if time.time() > deadline:
                raise TimeoutError(f"{words}: {done.stdout[:2000]} {done.stderr}")
            time.sleep(1)
        return done.stdout

    def expect_alive(self):
        for name, process in list(self.running.items()):
            if process.poll() not in (None, 78) and name in self.running:
                raise RuntimeError(f"{name} ended by itself with {process.returncode}")

    def healthy(self):
        return json.loads(self.insist("status", "--check", "--json"))

    def balanced(self):
        deadline = time.time() + 150
        while not (status := self.healthy())["balanced"] or len(status["nodes"]) < len(self.nodes()):
            if time.time() > deadline:
                raise TimeoutError("the moves do not end")
            time.sleep(1)
        return status

    def nodes(self):
        return sorted(self.builds)

    def spawn(self, name, *words, **variables):
        with open(self.folder / f"{name}.log", "a") as log:
            self.running[name] = subprocess.Popen(list(map(str, words)), cwd=self.folder, stdout=log, stderr=log,
                                                  env=dict(os.environ, **variables))

    def disk(self, node):
        return self.folder / f"disk{node}"

    def image(self, node):
        return self.folder / f"disk{node}.img"

    def start(self, node, build=None, clock=None):
        self.builds[node] = build or self.builds.get(node, self.build)
        if not self.image(node).exists():
            self.disk(node).mkdir(exist_ok=True)
            shell("mkfs.ext4", "-q", "-b4096", self.image(node), "6G", stdout=subprocess.DEVNULL)
        if not self.disk(node).is_mount():
            shell("mount", "-oloop,discard,noinit_itable", self.image(node), self.disk(node))
        # A power cut loses only what the kernel holds, so half of the nodes write through it.
        settings = {"name": f"n{node}", "data": f"disk{node}/data", "port": self.port + node, "seeds": self.seeds,
                    "zone": f"z{node % 3}", "shards": 2, "cache": "16MiB", "partitions": 128,
                    "io": "direct" if node % 2 else "buffered", **self.settings}
        if self.tls:
            settings |= {"tls-ca": "certs/ca.pem", "tls-certificate": f"certs/n{node}.pem",
                         "tls-key": f"certs/n{node}.key", "users": "certs/users"}
        (self.folder / f"n{node}.conf").write_text("".join(f"{k} = {v}\n" for k, v in settings.items()))
        # Compiling after each restart would take most of the CPU, so only one node has the usual flags.
        variables = {"STEADYTAIL_NODE_JVM": LIGHT_JVM} if node else {"STEADYTAIL_REHEARSAL": "0s"}
        if clock:
            variables |= {"LD_PRELOAD": glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0], "FAKETIME": clock,
                          "FAKETIME_DONT_FAKE_MONOTONIC": "1", "FAKETIME_FORCE_MONOTONIC_FIX": "0", "NO_FAKE_STAT": "1"}
        self.spawn(node, "setpriv", "--regid", 50000 + node, "--clear-groups", self.builds[node] / "bin/steadytail",
                   "server", "--config", f"n{node}.conf", **variables)
        self.publish_routes()

    def start_gateway(self, number, build):
        self.spawn(f"gateway{number}", build / "bin/steadytail", "gateway", *self.at, "--port", GATEWAY + number,
                   "--threads", 2, STEADYTAIL_JAVA_OPTS="-XX:TieredStopAtLevel=1")
        self.publish_routes()

    def start_java(self, number, build):
        java = pathlib.Path(os.environ["JAVA_HOME"]) / "bin/java"
        self.spawn(f"java{number}", java, *LIGHT_JVM.split(), "-cp", f"{build}/lib/*", HERE / "Bridge.java",
                   BRIDGE + number, self.seeds, *(["certs/ca.pem", "password"] if self.tls else []))
        self.publish_routes()

    def publish_routes(self):
        ca = str(self.folder / "certs/ca.pem") if self.tls else None
        routes = [{"name": f"node{n}", "port": self.port + n, "ca": ca, "password": self.password} for n in self.nodes()]
        for name in map(str, self.running):
            if name.startswith("gateway"):
                routes.append({"name": name, "port": GATEWAY + int(name[-1]), "password": self.password})
            elif name.startswith("java"):
                routes.append({"name": name, "port": BRIDGE + int(name[-1])})
        (self.folder / "routes.new").write_text(json.dumps(routes))
        (self.folder / "routes.new").rename(self.folder / "routes.json")

    def found(self, count, build=None):
        for node in range(count):
            self.start(node, build)
        self.insist("init")
        self.balanced()

    def metrics(self, node):
        try:
            with urllib.request.urlopen(f"http://127.0.0.1:{self.port + 300 + node}/metrics", timeout=1) as page:
                lines = [line.rpartition(" ") for line in page.read().decode().splitlines() if line[:1] == "s"]
            return {name.removeprefix("steadytail_"): float(value) for name, _, value in lines}
        except OSError:
            return {}

    def stop(self, *names, how=signal.SIGKILL):
        self.expect_alive()
        processes = [self.running.pop(name) for name in names]
        for process in processes:
            process.send_signal(how)
        for process in processes:
            process.wait(60)

    def unmount(self, node):
        for _ in range(50):  # The process for scripts outlives its node for a moment.
            if not subprocess.call(["umount", self.disk(node)], stderr=subprocess.DEVNULL):
                return
            time.sleep(0.1)
        raise TimeoutError(f"disk {node} is busy")

    def cut_power(self, *nodes):
        self.stop(*nodes)
        for node in nodes:
            root = os.open(self.disk(node), os.O_RDONLY)
            fcntl.ioctl(root, EXT4_SHUT_DOWN, WITHOUT_FLUSH)
            os.close(root)
        for node in nodes:
            self.unmount(node)

    def cut(self, links, percent=100):
        """Drops what the first node of each pair sends to the second's port."""
        chance = f"numgen random mod 100 < {percent}" if percent < 100 else ""
        rules = "".join(f"meta skgid {50000 + a} meta l4proto {{ tcp, udp }} th dport {self.port + b} {chance} drop\n"
                        for a, b in links)
        shell("nft", "-f", "-", input=f"table inet cut {{\nchain out {{\ntype filter hook output priority 0;\n{rules}}}\n}}\n")

    def mend(self):
        shell("nft", "delete", "table", "inet", "cut")

    def close(self):
        for process in self.running.values():
            process.kill()
            process.wait()
        for disk in self.folder.glob("disk?"):
            if disk.is_mount():
                self.unmount(disk.name[-1])
        for image in self.folder.glob("*.img"):
            image.unlink()


def freeze_build(checkout, target):
    """Copies a built checkout, so that the checkout can change during a run."""
    shutil.copytree(checkout / "bin", target / "bin")
    shutil.copytree(checkout / "cli/target/lib", target / "lib")
    for jar in (checkout / "cli/target").glob("*.jar"):
        shutil.copy(jar, target / "lib")
    return target
