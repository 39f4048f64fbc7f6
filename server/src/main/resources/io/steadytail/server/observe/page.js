// Charts the /history of each process, and adds them up. All text goes in as text.
const STEP_MS = 2000;
const STEPS = 300;
const STEPS_PER_MINUTE = 30;
const NODES_PER_PAGE = 20;
const KINDS = {READ: 'Reads', READ_MANY: 'Reads of several keys', WRITE: 'Writes',
  WRITE_MANY: 'Writes of several keys', CONDITIONAL: 'Conditional writes', BULK: 'Scans'};

// Where the buckets of commands and of waits end, in milliseconds. Every process has the same.
let commandEdges = [], waitEdges = [];

const sum = counts => counts.reduce((a, b) => a + b, 0);
const element = (name, properties) => Object.assign(document.createElement(name), properties);
const fetchJson = (url, timeout) =>
  fetch(url, {signal: AbortSignal.timeout(timeout)}).then(reply => reply.json()).catch(() => null);

/** The page's own count of steps. Every process is given this long to report one. */
const stepNow = () => Math.floor(performance.now() / STEP_MS);
const lastStep = () => stepNow() - 2;
const lastSteps = count => Array.from({length: count}, (_, i) => lastStep() - count + 1 + i);

function merge(histograms) {
  const total = [];
  for (const counts of histograms) counts?.forEach((n, i) => total[i] = (total[i] ?? 0) + n);
  return total;
}

function percentile(counts = [], edges, share) {
  let left = share * sum(counts);
  if (left <= 0) return null;
  return edges[counts.findIndex(n => (left -= n) <= 0)] ?? 2 * edges.at(-1);
}

const command = (kind, share) => samples =>
  percentile(merge(samples.map(sample => sample.commands[kind])), commandEdges, share);
const wait = (name, share) => samples =>
  percentile(merge(samples.map(sample => sample.waits[name])), waitEdges, share);
const megabytes = work => ([sample]) => sample ? sample.bytes[work] / 1e6 / sample.seconds : null;

const TOTAL_CHARTS = [
  {figure: '.reads', title: 'Reads, ms', least: 6, lines: [5, 20], series: [
    ['p50', '#12a594', command('READ', 0.5)],
    ['p99', '#3e63dd', command('READ', 0.99)],
    ['p99.9', '#d6409f', command('READ', 0.999)]]},
  {figure: '.writes', title: 'Writes, ms', least: 6, series: [
    ['p50', '#12a594', command('WRITE', 0.5)],
    ['p99', '#3e63dd', command('WRITE', 0.99)],
    ['conditional p99', '#e07b00', command('CONDITIONAL', 0.99)]]},
];

const NODE_CHARTS = [
  {figure: '.tail', title: 'Read tail, ms', least: 6, lines: [5, 20], series: [
    ['Redis p99', '#3e63dd', command('READ', 0.99)],
    ['all clients', '#8e4ec6', wait('CLIENT_TAIL', 0.5)],
    ['disk p99', '#12a594', wait('DISK_READ', 0.99)]]},
  {figure: '.work', title: 'Background, MB/s', least: 10, series: [
    ['compaction', '#e07b00', megabytes('COMPACTION')],
    ['repair', '#d6409f', megabytes('REPAIR')],
    ['moves', '#8e4ec6', megabytes('REBALANCE')],
    ['scrub', '#8b8d98', megabytes('SCRUB')]]},
];

/** One process's samples, by the page's steps. They outlive its restarts. */
class Source {
  samples = new Map();
  answers = false;
  #life;
  #next = 0;
  #shift = 0;

  constructor(peer) {
    this.peer = peer;
    this.base = peer.self ? '' : `${peer.url}/`;
  }

  async poll() {
    const history = await fetchJson(`${this.base}history?from=${this.#next}`, 10_000);
    this.answers = history != null;
    if (!history) return;
    if (history.life !== this.#life) {
      this.#life = history.life;
      this.#shift = stepNow() - history.step;
      this.#next = 0;
    }
    ({commandEdgesMillis: commandEdges, waitEdgesMillis: waitEdges} = history);
    for (const sample of history.samples) {
      this.samples.set(sample.step + this.#shift, sample);
      this.#next = sample.step + 1;
    }
    for (const step of this.samples.keys()) if (step <= lastStep() - STEPS) this.samples.delete(step);
  }
}

const samplesAt = (sources, step) => sources.flatMap(source => source.samples.get(step) ?? []);

function draw(row, chart, sources) {
  const figure = row.querySelector(chart.figure);
  const columns = lastSteps(STEPS).map(step => samplesAt(sources, step));
  const series = chart.series.map(([name, color, measure]) => ({name, color, values: columns.map(measure)}));
  figure.querySelector('figcaption').replaceChildren(chart.title, ...series.map(({name, color, values}) =>
    element('span', {textContent: `${name} ${values.at(-1)?.toFixed(1) ?? '–'}`, style: `color: ${color}`})));

  const canvas = figure.querySelector('canvas');
  const {clientWidth: width, clientHeight: height} = canvas;
  Object.assign(canvas, {width: width * devicePixelRatio, height: height * devicePixelRatio});
  const pen = canvas.getContext('2d');
  pen.scale(devicePixelRatio, devicePixelRatio);
  const top = Math.ceil(Math.max(chart.least, ...series.flatMap(({values}) => values)));
  const x = i => 30 + (i + 1) * (width - 30) / STEPS;
  // On a square-root scale, one spike doesn't flatten the rest.
  const y = value => height - 6 - Math.sqrt(value / top) * (height - 12);
  pen.fillStyle = pen.strokeStyle = getComputedStyle(canvas).color;
  const lines = (chart.lines ?? []).filter(level => level <= top);
  const labels = lines.filter(level => y(level) - y(top) > 9 && y(0) - y(level) > 9);
  for (const level of [0, top, ...labels]) pen.fillText(level, 0, y(level) + 4);
  pen.fillRect(30, y(0), width, 0.5);
  for (const level of lines) for (let at = 30; at < width; at += 8) pen.fillRect(at, y(level), 4, 1);
  pen.lineWidth = 1.5;
  for (const {color, values} of series) {
    pen.strokeStyle = color;
    pen.beginPath();
    values.forEach((value, i) => {
      if (value == null) return;
      if (values[i - 1] == null) pen.moveTo(x(i - 1), y(value));
      pen.lineTo(x(i), y(value));
    });
    pen.stroke();
  }
}

function showTotals(sources, scope) {
  const totals = document.querySelector('#totals');
  totals.querySelector('.scope').textContent = scope;
  for (const chart of TOTAL_CHARTS) draw(totals, chart, sources);
  const steps = lastSteps(STEPS_PER_MINUTE).map(step => samplesAt(sources, step)).filter(at => at.length);
  const samples = steps.flat();
  totals.querySelector('tbody').replaceChildren(...Object.entries(KINDS).map(([kind, name]) => {
    const counts = merge(samples.map(sample => sample.commands[kind]));
    const count = sum(counts);
    // Rounded down, so that 100% means all.
    const within = millis => count
      ? `${Math.floor(sum(counts.slice(0, commandEdges.indexOf(millis) + 1)) * 10_000 / count) / 100}%` : '–';
    const rate = count && count / (steps.length * STEP_MS / 1000);
    const cells = [name, rate.toLocaleString('en', {maximumFractionDigits: rate < 10 ? 2 : 0}),
      ...[0.5, 0.99, 0.999].map(share => percentile(counts, commandEdges, share) ?? '–'),
      within(5), within(20), sum(samples.map(sample => sample.failures[kind] ?? 0)).toLocaleString('en')];
    const row = element('tr');
    row.append(...cells.map(textContent => element('td', {textContent})));
    return row;
  }));
}

/** Adds a node's row, and returns what brings it up to date. */
function addRow(source) {
  const {name, zone} = source.peer;
  const row = document.querySelector('template').content.firstElementChild.cloneNode(true);
  const say = (selector, text) => row.querySelector(selector).textContent = text;
  document.querySelector('main').append(row);
  say('h2', zone ? `${name} · ${zone}` : name);
  let before = null;

  return async () => {
    for (const chart of NODE_CHARTS) draw(row, chart, [source]);
    const now = await fetchJson(`${source.base}stats`, 900);
    if (now) now.at = performance.now();
    const gained = event => (now.replica[event] ?? 0) - (before.replica[event] ?? 0);
    const rate = event => Math.round(gained(event) * 1000 / (now.at - before.at)).toLocaleString('en');
    // Counters that fell belong to a node that has restarted.
    const known = now && before && gained('WRITES') >= 0 && gained('VALUE_READS') >= 0;
    say('.load', known ? `${rate('VALUE_READS')} reads/s, ${rate('WRITES')} writes/s` : '');
    before = now;
    say('.state', now ? now.unready ?? 'ready' : 'not answering');
    say('.why', now?.scheduler.explanation ?? '');
    row.querySelector('.state').classList.toggle('bad', !now || now.unready != null);
  };
}

/** Runs a task each second, but never twice at once. */
async function repeat(task) {
  await task();
  setTimeout(repeat, 1000, task);
}

/** Shows what `steadytail status` would say. */
async function judge() {
  const {healthy, headline, problems} = await fetch('verdict', {signal: AbortSignal.timeout(30_000)})
    .then(reply => reply.json())
    .catch(() => ({healthy: false, headline: 'UNKNOWN: this process is not answering', problems: []}));
  Object.assign(document.querySelector('#verdict'), {textContent: headline}).classList.toggle('bad', !healthy);
  document.querySelector('#problems').replaceChildren(...problems.map(({what, partitions, remedy}) =>
    Object.assign(document.createElement('li'),
      {textContent: `${what}${partitions ? `: ${partitions} partitions` : ''} (${remedy})`})));
  setTimeout(judge, 2000);
}

judge();
// A gateway lists no nodes.
const peers = await (await fetch('nodes')).json();
const sources = (peers.length ? peers : [{self: true}]).map(peer => new Source(peer));
sources.forEach(source => repeat(() => source.poll()));
repeat(() => showTotals(sources, peers.length
  ? `At the ports of ${sources.filter(source => source.answers).length} of ${peers.length} nodes.`
  : 'At this gateway.'));
const from = Number(new URLSearchParams(location.search).get('from')) || 0;
if (peers.length) sources.slice(from, from + NODES_PER_PAGE).map(addRow).forEach(repeat);
for (let i = 0; peers.length > NODES_PER_PAGE && i < peers.length; i += NODES_PER_PAGE) {
  const textContent = `${i + 1}–${Math.min(peers.length, i + NODES_PER_PAGE)}`;
  document.querySelector('nav').append(
    Object.assign(document.createElement('a'), {href: `?from=${i}`, textContent}), ' ');
}
