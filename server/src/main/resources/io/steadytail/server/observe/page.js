// Polls each node's /stats once a second and charts the differences. All text goes in as text.
const SECONDS = 120;
const NODES_PER_PAGE = 20;
const TARGET_MS = 5;

/** A percentile, in milliseconds, of what a histogram gained between two readings. */
function percentile(now, before, wait, share) {
  const gained = now.scheduler.waits[wait].map((n, i) => n - before.scheduler.waits[wait][i]);
  let left = share * gained.reduce((a, b) => a + b);
  if (left <= 0) return null;
  return now.waitBucketsNanos[gained.findIndex(n => (left -= n) <= 0)] / 1e6;
}

function megabytes(work) {
  const moved = ({scheduler}) => {
    const used = scheduler.work[work].used;
    return Math.max(used.READ_BYTES + used.WRITE_BYTES, used.NETWORK_BYTES);
  };
  return (now, before, seconds) => (moved(now) - moved(before)) / 1e6 / seconds;
}

const CHARTS = [
  {figure: '.tail', title: 'Read tail, ms', least: 6, line: TARGET_MS, series: [
    ['clients', '#3e63dd', (now, before) => percentile(now, before, 'CLIENT_TAIL', 0.5)],
    ['disk p99', '#12a594', (now, before) => percentile(now, before, 'DISK_READ', 0.99)]]},
  {figure: '.work', title: 'Background, MB/s', least: 10, series: [
    ['compaction', '#e07b00', megabytes('COMPACTION')],
    ['repair', '#d6409f', megabytes('REPAIR')],
    ['moves', '#8e4ec6', megabytes('REBALANCE')],
    ['scrub', '#8b8d98', megabytes('SCRUB')]]},
];

function draw(figure, chart, samples) {
  const latest = samples.at(-1);
  figure.querySelector('figcaption').replaceChildren(chart.title, ...chart.series.map(([name, color]) =>
    Object.assign(document.createElement('span'),
      {textContent: `${name} ${latest[name]?.toFixed(1) ?? '–'}`, style: `color: ${color}`})));

  const canvas = figure.querySelector('canvas');
  const {clientWidth: width, clientHeight: height} = canvas;
  Object.assign(canvas, {width: width * devicePixelRatio, height: height * devicePixelRatio});
  const pen = canvas.getContext('2d');
  pen.scale(devicePixelRatio, devicePixelRatio);
  const top = Math.ceil(Math.max(chart.least, ...samples.flatMap(s => chart.series.map(([n]) => s[n] ?? 0))));
  const x = i => width - (samples.length - 1 - i) * (width - 30) / SECONDS;
  const y = value => height - 6 - value / top * (height - 12);
  pen.fillStyle = pen.strokeStyle = getComputedStyle(canvas).color;
  for (const level of [0, top]) pen.fillText(level, 0, y(level) + 4);
  pen.fillRect(30, y(0), width, 0.5);
  for (let at = 30; chart.line && at < width; at += 8) pen.fillRect(at, y(chart.line), 4, 1);
  pen.lineWidth = 1.5;
  for (const [name, color] of chart.series) {
    pen.strokeStyle = color;
    pen.beginPath();
    samples.forEach((sample, i) => {
      if (sample[name] == null) return;
      pen[samples[i - 1]?.[name] == null ? 'moveTo' : 'lineTo'](x(i), y(sample[name]));
    });
    pen.stroke();
  }
}

function watch(peer) {
  const row = document.querySelector('template').content.firstElementChild.cloneNode(true);
  const say = (selector, text) => row.querySelector(selector).textContent = text;
  document.querySelector('main').append(row);
  say('h2', peer.zone ? `${peer.name} · ${peer.zone}` : peer.name);
  const samples = [];
  let before = null;

  async function poll() {
    const now = await fetch(peer.self ? 'stats' : `${peer.url}/stats`, {signal: AbortSignal.timeout(900)})
      .then(reply => reply.json()).then(stats => ({...stats, at: performance.now()}), () => null);
    const sample = {};
    const gained = event => (now.replica[event] ?? 0) - (before.replica[event] ?? 0);
    say('.load', '');
    // Counters that fell belong to a node that has restarted.
    if (now && before && gained('WRITES') >= 0 && gained('VALUE_READS') >= 0) {
      const seconds = (now.at - before.at) / 1000;
      for (const [name, , measure] of CHARTS.flatMap(chart => chart.series)) {
        sample[name] = measure(now, before, seconds);
      }
      const rate = event => Math.round(gained(event) / seconds).toLocaleString('en');
      say('.load', `${rate('VALUE_READS')} reads/s, ${rate('WRITES')} writes/s`);
    }
    before = now;
    if (samples.push(sample) > SECONDS) samples.shift();
    say('.state', now ? now.unready ?? 'ready' : 'not answering');
    say('.why', now?.scheduler.explanation ?? '');
    row.querySelector('.state').classList.toggle('bad', !now || now.unready != null);
    for (const chart of CHARTS) draw(row.querySelector(chart.figure), chart, samples);
  }
  poll();
  setInterval(poll, 1000);
}

/** Shows what `steadytail status` would say. */
async function judge() {
  const {healthy, headline, problems} = await fetch('verdict', {signal: AbortSignal.timeout(30_000)})
    .then(reply => reply.json())
    .catch(() => ({healthy: false, headline: 'UNKNOWN: this node is not answering', problems: []}));
  Object.assign(document.querySelector('#verdict'), {textContent: headline}).classList.toggle('bad', !healthy);
  document.querySelector('#problems').replaceChildren(...problems.map(({what, partitions, remedy}) =>
    Object.assign(document.createElement('li'),
      {textContent: `${what}${partitions ? `: ${partitions} partitions` : ''} (${remedy})`})));
  setTimeout(judge, 2000);
}

judge();
const peers = await (await fetch('nodes')).json();
const from = Number(new URLSearchParams(location.search).get('from')) || 0;
peers.slice(from, from + NODES_PER_PAGE).forEach(watch);
for (let i = 0; peers.length > NODES_PER_PAGE && i < peers.length; i += NODES_PER_PAGE) {
  const textContent = `${i + 1}–${Math.min(peers.length, i + NODES_PER_PAGE)}`;
  document.querySelector('nav').append(
    Object.assign(document.createElement('a'), {href: `?from=${i}`, textContent}), ' ');
}
