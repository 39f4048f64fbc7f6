#!/usr/bin/env python3
"""A standing cluster, and loads in which the switches of core's Lab take turns. Throwaway.

  rig.py up [KEYS] [setting=value ...]    rig.py down    rig.py kill NODE    rig.py gateway CORES
  rig.py load WARMUP SECONDSxLAPS 'phase phase ...' BENCH_LOAD_OPTIONS...

A phase is a comma list of switches, as NAME or NAME=NUMBER. 'base' sets none. 'trace' also prints where writes waited.
Environment: WORK (a folder), NODES (each node's cores, as 0-3,4-7,8-11), GEN (the generator's), BIN (the launcher), JVM (options).
"""
import glob, json, os, re, shutil, signal, statistics as st, struct, subprocess as sp, sys, time
TREE = os.path.dirname(os.path.dirname(os.path.abspath(__file__))); W = os.environ.get('WORK', TREE + '/target/lab'); S = W + '/state.json'
GEN = os.environ.get('GEN', '12-25'); NODES = os.environ.get('NODES', '0-3,4-7,8-11').split(','); BIN = os.environ.get('BIN', TREE + '/bin/steadytail')
K = '/dev/shm/lab-' + os.path.basename(W) + '/knobs'; ENV = dict(os.environ, KNOBS=K); SEEDS = ','.join(f'127.0.0.1:{14000+100*i}' for i in range(3))
def cores(t): a, _, b = t.partition('-'); return set(range(int(a), int(b or a) + 1))
def knobs(phase, number=0):
    names = {k.lower(): int(v) for k, v in re.findall(r'public static final int (\w+) = (\d+);', open(TREE + '/core/src/main/java/io/steadytail/core/Lab.java').read())}; values = [0] * 64
    for word in phase.split(','):
        name, _, value = word.partition('=')
        if name not in ('base', 'unpin'): values[names[name]] = number if name == 'trace' else int(value or 1)
    f = os.open(K, os.O_RDWR | os.O_CREAT); os.pwrite(f, struct.pack('<64i', *values), 0); os.close(f)
def on(c): return ['taskset', '-c', c, BIN]
def up(keys='200000', *conf):
    shutil.rmtree(W + '/data', True); os.makedirs(W + '/data'); os.makedirs(os.path.dirname(K), exist_ok=True); knobs('base'); s = dict(pids=[], keys=keys)
    for i, c in enumerate(NODES):
        lines = {'name': f'n{i}', 'zone': f'z{i}', 'data': f'{W}/data/{i}', 'listen': '127.0.0.1', 'http-listen': '127.0.0.1', 'port': 14000 + 100 * i, 'seeds': SEEDS, 'shards': len(cores(c))}
        lines.update(x.split('=') for x in conf); open(f'{W}/data/{i}.conf', 'w').write(''.join(f'{k} = {v}\n' for k, v in lines.items()))
        s['pids'].append(sp.Popen(on(c) + ['server', '--config', f'{W}/data/{i}.conf'], stdout=open(f'{W}/data/{i}.log', 'w'), stderr=sp.STDOUT,
            env=dict(ENV, STEADYTAIL_JAVA_OPTS=f'-Xlog:gc:file={W}/data/{i}.gc ' + os.environ.get('JVM', ''))).pid)
    json.dump(s, open(S, 'w')); time.sleep(3)
    sp.run(on(GEN) + ['init', '--seeds', SEEDS, '--wait', '90'], env=ENV, stdout=sp.DEVNULL)
    if keys != '0': sp.run(on(GEN) + ['bench', 'load', '--seeds', SEEDS, '--keys', keys, '--seed', '7', '--preload', '--seconds', '0', '--warmup', '0'], env=ENV, stdout=sp.DEVNULL)
def kill(i): os.kill(json.load(open(S))['pids'][int(i)], signal.SIGKILL)
def down():
    for p in json.load(open(S))['pids']:
        try: os.kill(p, signal.SIGKILL)
        except ProcessLookupError: pass
    os.remove(S); time.sleep(.5); shutil.rmtree(W + '/data', True); shutil.rmtree(os.path.dirname(K), True)
def threads(pids):
    out = {}
    for p in pids:
        for t in glob.glob(f'/proc/{p}/task/*'):
            try: a = open(t + '/schedstat').read().split(); out[t] = (open(t + '/comm').read().strip(), int(a[0]), int(a[1]))
            except OSError: pass
    return out
def slices(all, nanos, pids, unpin):
    import ctypes
    for t, (name, _, _) in all.items():
        if '-writ' in name: ctypes.CDLL(None).syscall(314, int(t.rsplit('/')[-1]), struct.pack('<IIQiIQQQ', 48, 0, 0, 0, 0, nanos, 0, 0), 0)
        if '-writ' in name:
            own = sorted(cores(NODES[pids.index(int(t.split('/')[2]))])); os.sched_setaffinity(int(t.rsplit('/')[-1]), own if unpin else [own[int(name.split('-')[2])]])
KINDS = dict(jit='Compiler', commit='-writ', loop=r'^shard-\d+-\d|^redis|^gateway', other='')
def load(warm, secs, phases, *opts):
    s = json.load(open(S)); secs, _, laps = secs.partition('x'); warm, secs, first = int(warm), int(secs), phases.split()
    os.sched_setaffinity(0, cores(GEN)); t0 = int(time.time()) + 12; j = W + '/load.json'; phases = first * int(laps or 1); knobs('base')
    command = on(GEN) + ['bench', 'load', '--seeds', SEEDS, '--keys', s['keys'] if s['keys'] != '0' else '200000', '--seed', '7', '--start-at', str(t0), '--warmup', str(warm), '--seconds', str(secs * len(phases)), '--json', j, *opts]
    if opts[0] == 'c':  # A generator in C, named by CROWD, which needs only one core and checks no answer.
        slots = json.loads(sp.check_output(['redis-cli', '-2', '--json', '-p', '14000', 'cluster', 'slots'])); t0 -= 10
        open(W + '/slots', 'w').write(''.join(f'{x[0]} {x[1]} {x[2][1]}\n' for x in slots)); command = [os.environ['CROWD'], W + '/slots', str(t0), str(warm), str(secs * len(phases)), j, *opts[1:]]
    g = sp.Popen(command, env=dict(ENV, STEADYTAIL_JAVA_OPTS=os.environ.get('GENJVM', '')), stdout=open(W + '/load.log', 'w'), stderr=sp.STDOUT)
    def until(t):
        time.sleep(max(0, t0 + warm + t - time.time()))
        if g.poll(): sys.exit(open(W + '/load.log').read())
    for i in range(4 * warm): until(i / 4 - warm); knobs(first[i % len(first)], 99)
    def steal(): return sum(int(l.split()[8]) for l in open('/proc/stat') if l.split()[0] in {f'cpu{c}' for t in NODES for c in cores(t)})
    knobs('base'); rows = []
    for f in glob.glob(K + '.trace.*'): os.pwrite(os.open(f, os.O_RDWR), bytes(8), 0)
    for i, ph in enumerate(phases):
        until(i * secs - .02); knobs(ph, 1 + i % len(first)); a = threads(s['pids']), time.time(), steal(); slices(a[0], 100000 if 'slice' in ph else 300000, s['pids'], 'unpin' in ph); until((i + 1) * secs - .1); rows.append((ph, a, (threads(s['pids']), time.time(), steal())))
    g.wait(); knobs('base'); r = json.load(open(j)); print('#', *opts); by = {}
    for i, (ph, a, b) in enumerate(rows):
        w = r['seconds'][i * secs:(i + 1) * secs]; n = st.mean(x['operations'] for x in w) * (b[1] - a[1]); cpu = dict.fromkeys(KINDS, 0)
        for t, (name, c, _) in b[0].items(): cpu[next(k for k, v in KINDS.items() if re.search(v, name))] += (c - a[0].get(t, (0, 0))[1]) / 1e3 / n
        by.setdefault(ph, []).append((cpu | {'steal': b[2] - a[2]}, w))
    for ph, slots in by.items():
        w = [x for _, ws in slots for x in ws]; L = lambda k, q: sorted(float(x['latencies'].get(k, {}).get(q + 'Millis') or 0) for x in w); M = lambda k, q: st.median(L(k, q)); p = L('READ', 'p99')
        bad = sum(x['operations'] - x['goodOperations'] + x['wrongAnswers'] for x in w); C = lambda k: st.median(c[k] for c, _ in slots); q = L('WRITE', 'p99')
        print(f"{ph} r {M('READ','p50'):.2f}/{M('READ','p99'):.1f} ({p[len(p)//4]:.1f}-{p[len(p)*3//4]:.1f}) w {M('WRITE','p50'):.2f}/{M('WRITE','p99'):.1f} ({q[len(q)//4]:.1f}-{q[len(q)*3//4]:.1f}) us {C('commit'):.1f}+{C('loop'):.1f} st {C('steal'):.0f}" + f' BAD {bad}' * (bad > 0))
    for i, ph in enumerate(first):
        if 'trace' in ph: print('##', ph); trace(i + 1)
    for f in glob.glob(f'{K}.trace.{g.pid}'): os.remove(f)
def trace(number):
    import bisect, collections as co
    steps = co.defaultdict(list); writes = co.defaultdict(dict); commits = co.defaultdict(list); reads = []; rounds = []; long = co.Counter(); changes = co.defaultdict(lambda: co.defaultdict(list))
    def add(name, nanos): steps[name].append(nanos / 1e6)
    for f in glob.glob(K + '.trace.*'):
        d = open(f, 'rb'); n = min(struct.unpack('<i', d.read(64)[:4])[0], 1 << 21); now = {}; last = {}
        for kind, tid, t, i, a, b, c, e in struct.iter_unpack('<8q', d.read(64 * n)):
            if kind >> 8 != int(number): continue
            kind &= 255
            if kind in (1, 3, 6): writes[i][kind] = t
            elif kind in (4, 5): writes[i].setdefault((f, tid), {})[kind] = t
            elif kind == 10: now[tid] = [t]; add('commit: interval', a); add('commit: changes (count)', i * 1e6)
            elif kind == 11 and i in now: now[i] += [a, b, c, e, t]
            elif kind == 12 and tid in now: commits[f, tid].append(now.pop(tid) + [t])
            elif kind == 20:
                who = 'port write' if i else 'port read'; add(who + ': until started', b - a); add(who + ': running', c - b); add(who + ': until written', t - c); add(who + ': all', t - a)
                if not i: p = last.get(e, (0, 0)); reads.append((t - a, b - a, c - b, max(0, p[0] - c) if p[1] else 0, max(0, p[0] - c) if not p[1] else 0, t - max(c, p[0])))
                if c > last.get(e, (0, 0))[0]: last[e] = c, i
            elif kind == 22: rounds.append([1e6 * (i == x) for x in range(4)] + [a])
            elif kind == 23: long[struct.pack('<4q', a, b, c, e).rstrip(b'\0').decode()] += i // 1000000
            elif kind >= 30: changes[i][kind].append((t, a, b))
            elif kind == 21 and a and b and c: who = 'hop write' if i else 'hop read'; add(who + ': there', b - a); add(who + ': coordinating', c - b); add(who + ': back', t - c)
    ends = {k: [c[-1] for c in v] for k, v in commits.items()}; rows = []
    for w in writes.values():
        done = sorted((r[5], r[4], k) for k, r in w.items() if isinstance(k, tuple) and len(r) == 2)
        if len(done) < 2 or not all(k in w for k in (1, 3, 6)): continue
        durable, stored, k = done[1]; x = bisect.bisect(ends.get(k, []), durable) - 1
        if x < 1 or commits[k][x][0] < stored: continue
        c = commits[k][x]; c = c if len(c) == 7 else [c[0]] * 6 + [c[-1]]; free = max(stored, ends[k][x - 1]); t = [w[1], w[3], stored, free, *c, durable, w[6]]
        rows.append([b - a for a, b in zip(t, t[1:])] + [t[-1] - t[0]])
    def table(names, rows, total):  # Means of the middle fifth, and of the hundredth round the p99.
        rows.sort(key=lambda r: r[total]); n = len(rows); mean = lambda part, i: st.mean(r[i] for r in part) / 1e6
        for i, name in enumerate(names): print(f'{name} {mean(rows[n * 2 // 5:n * 3 // 5], i):.2f}/{mean(rows[n * 985 // 1000:n * 995 // 1000], i):.2f}', end='; ')
    if rows: table('reserve,to second replica,previous commit,spacing,thread starts,write,sync,mark,its sync,back to loop,apply,acknowledge,WRITE'.split(','), rows, -1)
    rows = []
    for c in changes.values():
        if all(k in c for k in range(30, 36)) and all(c[30][0]):
            end, made, flew = c[30][0]; t = [made, flew, c[31][0][0], c[32][0][0], c[33][0][0], c[33][-1][0], c[34][-1][0], c[35][-1][0], c[35][-1][0] + c[35][-1][1], end]
            rows.append([b - a for a, b in zip(t, t[1:])] + [1e6 * x for x in (c[31][0][1], len(c[32]), len(c[36]), len(c[31]), c[33][-1][1])] + [end - made])
    if rows: table('behind own client,to home,confirmed,drafted,drafted again,seconded,on two disks,held,reply,#busy key,#questions,#pauses,#homes,#lead,CHANGE'.split(','), rows, -1)
    if rounds: table('#one round,#late,#split,#write-back,QUORUM READ'.split(','), rounds, -1); print('ms in long tasks', *(f'{k} {v}' for k, v in long.most_common(5)))
    if reads: table('READ at port,until started,running,behind a write,behind a read,until written'.split(','), reads, 0)
    for name, v in sorted(x for x in steps.items() if x[0] in ('port write: all', 'commit: interval')): v.sort(); print(f'{name} {v[len(v) // 2]:.2f}/{v[len(v) * 99 // 100]:.2f}')
globals()[sys.argv[1]](*sys.argv[2:])
