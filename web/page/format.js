// Numbers and names as people read them. Times are UTC, as on the command line.

/** @type {(value: number) => string} */
const short = (value) => String(Number(value.toPrecision(3)));

/** @param {number} ns */
export function duration(ns) {
  /** @type {[number, string][]} */
  const units = [[3600e9, 'h'], [60e9, 'min'], [1e9, 's'], [1e6, 'ms'], [1e3, 'µs']];
  const [size, unit] = units.find(([size]) => Math.abs(ns) >= size) ?? [1, 'ns'];
  return `${short(ns / size)} ${unit}`;
}

/** @type {(bytes: number) => string} */
export const size = (bytes) =>
    bytes < 2 ** 30 ? `${Math.round(bytes / 2 ** 20)} MiB` : `${short(bytes / 2 ** 30)} GiB`;

/** @type {(value: number) => string} */
export const count = (value) => Math.round(value).toLocaleString('en-US');

/** @type {(value: number, noun: string) => string} */
export const counted = (value, noun) => `${count(value)} ${noun}${value === 1 ? '' : 's'}`;

/** @type {(value: number, unit: string) => string} */
export const scaled = (value, unit) =>
    d3.format('.3~s')(value < 1 ? 0 : value).replace(/[a-z]?$/i, ' $&') + unit;

/**
 * Never rounds to none or all.
 * @type {(part: number) => string}
 */
export const percent = (part) => {
  if (part > 0 && part < 0.01) return '<1%';
  return `${part < 1 ? Math.min(Math.round(100 * part), 99) : 100}%`;
};

/**
 * For shares that matter even when they are small.
 * @type {(part: number) => string}
 */
export const share = (part) =>
    part < 0.1 ? `${Number((100 * part).toPrecision(2))}%` : percent(part);

/** @type {(perSecond: number) => string} */
export const rate = (perSecond) =>
    perSecond < 1 ? `${perSecond.toPrecision(2)} /s` : scaled(perSecond, '/s');

/** @type {(ns: number) => string} */
const iso = (ns) => new Date(Math.round(ns / 1e6)).toISOString();

/** @type {(ns: number) => string} */
export const instant = (ns) => iso(ns).slice(11, 23);

/** @type {(ns: number) => string} */
export const clock = (ns) => instant(ns).replace(/\.000$|00$/, '');

/** @type {(ns: number) => string} */
export const day = (ns) => iso(ns).slice(0, 10);

/** @type {(period: Period) => string} */
export const during = (period) => `${clock(period.from_ns)} – ${clock(period.to_ns)}`;

/** @type {(period: Period) => string} */
export const days = ({from_ns, to_ns}) =>
    day(from_ns) === day(to_ns) ? day(to_ns) : `${day(from_ns)} to ${day(to_ns)}`;

/**
 * A period as the API and the command line take it.
 * @type {(period: Period) => string}
 */
export const rangeText =
    (period) => [period.from_ns, period.to_ns].map(ns => Math.round(ns / 1e6) / 1e3).join('..');

/** @type {(name: string) => string} */
export const words = (name) => name.replaceAll('_', ' ');

/** @type {(counts: Counts) => number} */
export const total = (counts) => d3.sum(Object.values(counts));

const MOST_NAMED = 3;

/** @type {(names: string[]) => string} */
export const someOf = (names) => names.slice(0, MOST_NAMED).join(', ') +
    (names.length > MOST_NAMED ? ` and ${count(names.length - MOST_NAMED)} more` : '');

/**
 * A range of the address as a person would type it.
 * @param {string} range
 */
export function typedRange(range) {
  if (!/^\d{9,10}(\.\d+)?\.\.\d{9,10}(\.\d+)?$/.test(range)) return range;
  const [from, to] = range.split('..').map(seconds => Number(seconds) * 1e9);
  return `${day(from)} ${clock(from)}..${day(to) === day(from) ? '' : `${day(to)} `}${clock(to)}`;
}

/** @type {(calls: Change) => string} */
export const callsText = ({baseline, range}) => `${short(range)} a request, was ${short(baseline)}`;

/** @type {(ns: number) => string} */
export const moment = (ns) => `${day(ns)} ${clock(ns)} UTC`;
