import { s } from '../lib/dom.js';

const [WIDTH, HEIGHT] = [560, 190];
const PLOT = { left: 42, right: WIDTH - 14, top: 8, bottom: HEIGHT - 22 };
const MINUTE = 60_000;
const SPANS_IN_MINUTES = [1, 3, 6, 15];

/** Samples come each second. A longer gap is a time without a coordinator, about which nothing is known. */
const GAP_MILLIS = 2500;

/** Draws points of `{at, value}` up to `now`, on an axis that reaches at least `least`, over shaded `spans` of time. */
export function chart(points, { now, spans, least, label }) {
  const minutes = SPANS_IN_MINUTES.find((span) => now - span * MINUTE <= (points[0]?.at ?? now)) ?? SPANS_IN_MINUTES.at(-1);
  const start = now - minutes * MINUTE;
  const top = roundUp(Math.max(least, ...points.map(({ value }) => value)));
  const x = (at) => (PLOT.left + (Math.max(0, at - start) / (now - start)) * (PLOT.right - PLOT.left)).toFixed(1);
  const y = (value) => (PLOT.bottom - (value / top) * (PLOT.bottom - PLOT.top)).toFixed(1);
  const line = (run) => run.map(({ at, value }) => `${x(at)} ${y(value)}`).join('L');
  const runs = unbroken(points);

  return s('svg.chart', { viewBox: `0 0 ${WIDTH} ${HEIGHT}`, role: 'img' },
    spans.filter(({ to }) => to > start).map(({ from, to, title }) =>
      s('rect.span', { x: x(from), y: PLOT.top, width: Math.max(1.5, x(to) - x(from)), height: PLOT.bottom - PLOT.top },
        s('title', {}, title))),
    [0, top / 2, top].map((value) => [
      s('line', { x1: PLOT.left, x2: PLOT.right, y1: y(value), y2: y(value) }),
      s('text.value', { x: PLOT.left - 8, y: y(value) }, label(value)),
    ]),
    [0, 1, 2, 3].map((third) => (third * minutes * MINUTE) / 3)
      .map((ago) => s('text.time', { x: x(now - ago), y: HEIGHT - 4 }, timeLabel(ago))),
    s('path.area', { d: runs.map((run) => `M${x(run[0].at)} ${y(0)}L${line(run)}V${y(0)}Z`).join('') }),
    s('path.line', { d: runs.map((run) => `M${line(run)}`).join('') }));
}

function timeLabel(millisAgo) {
  if (millisAgo === 0) return 'now';
  return millisAgo < MINUTE ? `−${millisAgo / 1000} s` : `−${millisAgo / MINUTE} min`;
}

function roundUp(value) {
  const power = 10 ** Math.floor(Math.log10(value));
  return power * [1, 2, 4, 6, 10].find((step) => step * power >= value);
}

function unbroken(points) {
  const runs = [];
  points.forEach((point, at) => {
    if (at === 0 || point.at - points[at - 1].at > GAP_MILLIS) runs.push([]);
    runs.at(-1).push(point);
  });
  return runs;
}
