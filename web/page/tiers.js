// The map of tiers: who calls whom, where a request's time goes, and the way to the first cause.
import {el} from './dom.js';
import {callsText, count, duration, rangeText} from './format.js';
import {drawGraph} from './graph.js';
import {changed} from './route.js';

const MOST_TIERS = 24;
const UNTRACED = '(untraced)';
const UNSEEN = '(unseen)';

/** @typedef {{name: string, own: number, total: number}} Tier */
/** @typedef {{from: Tier, to: Tier, ns: number}} Call */

/**
 * A wait for a callee that has no hop is not the caller's own time, so it gets a box of its own.
 * @type {(row: Routed) => Routed}
 */
function withCallee(row) {
  const callee = row.kind === 'external' ? UNTRACED : row.kind === 'unknown' && row.peer && UNSEEN;
  return callee && row.route.length > 0 ? {...row, route: [...row.route, callee]} : row;
}

/** @type {(name: string) => boolean} */
const isTraced = (name) => name !== UNTRACED && name !== UNSEEN;

/** @param {Routed[]} rows */
function survey(rows) {
  /** @type {Map<string, Tier>} */
  const tiers = new Map();
  /** @type {Map<string, Call>} */
  const calls = new Map();
  for (const {route, ns, kind} of rows) {
    const path = route.map(name => {
      const tier = tiers.get(name) ?? {name, own: 0, total: 0};
      tier.total += ns;
      tiers.set(name, tier);
      return tier;
    });
    if (path.length > 0 && kind !== 'network') path[path.length - 1].own += ns;
    for (const [from, to] of d3.pairs(path)) {
      const key = JSON.stringify([from.name, to.name]);
      if (from !== to) calls.set(key, {from, to, ns: ns + (calls.get(key)?.ns ?? 0)});
    }
  }
  return {tiers: [...tiers.values()], calls: [...calls.values()]};
}

/**
 * Of the routes on which the cause's time was spent, the one with the most. Requests that hang have
 * no rows yet, so any route to their tier will do.
 * @type {(rows: Routed[], cause: Cause|undefined) => string[]}
 */
function guiltyRoute(rows, cause) {
  const own = rows.filter(
      row => row.kind === cause?.kind && row.tier === cause.tier &&
          (cause.host ?? row.host) === row.host);
  const hangs = own.length === 0 && cause?.open_hops && !cause.peer;
  const near = hangs ? rows.filter(row => row.route[row.route.length - 1] === cause.tier) : own;
  return near[d3.scan(near.map(row => -row.ns))]?.route ?? [];
}

/**
 * `requests` is how many the rows are of, and `which` says so if they are not the verdict's.
 * @type {(rows: Routed[], why: Why, requests: number, which: string) => import('./dom.js').Child}
 */
export function tierMap(blame, why, requests, which) {
  const rows = blame.map(withCallee);
  const all = survey(rows);
  if (all.tiers.length === 0) return el('p.muted', 'No request ended in the range.');
  const [cause] = why.causes;
  const route = [...guiltyRoute(rows, cause)];
  // A holder's own call is no part of any of these requests, so no row shows it.
  const beyond = cause?.leads_to?.kind === 'external' ? UNTRACED : cause?.leads_to?.tier;
  const holding = all.tiers.find(tier => tier.name === route[route.length - 1]);
  if (beyond && holding && !route.includes(beyond)) {
    const to = all.tiers.find(tier => tier.name === beyond) ?? {name: beyond, own: 0, total: 0};
    if (!all.tiers.includes(to)) all.tiers.push(to);
    if (!all.calls.some(call => call.from === holding && call.to === to))
      all.calls.push({from: holding, to, ns: 0});
    route.push(beyond);
  }
  const tiers = all.tiers.sort((a, b) => b.total - a.total)
                    .filter((tier, rank) => rank < MOST_TIERS || route.includes(tier.name));
  /** @param {number} ns */
  const mean = (ns) => duration(ns / Math.max(requests, 1));
  const calls = all.calls.filter(({from, to}) => tiers.includes(from) && tiers.includes(to));
  const arrows = calls.map(({from: {name: from}, to: {name: to}, ns}) => {
    const role = route.some((name, i) => name === from && route[i + 1] === to) ? 'guilty' : '';
    return {from, to, role, label: ns ? mean(ns) : 'its holder', title: `${from} calls ${to}`};
  });
  const boxes = tiers.map(({name, own, total}) => {
    const role = name === route.at(-1) ? 'guilty culprit' : route.includes(name) ? 'guilty' : '';
    if (!isTraced(name)) {
      const title = name === UNSEEN ? 'Callees whose events are late or missing' : 'Untraced peers';
      return {name, role, title, label: mean(own)};
    }
    const href = changed({view: 'find', tier: name, range: rangeText(why.range)});
    const label = total ? `${mean(own)} own` : 'waited for';
    return {name, role, href, label, title: `Find requests through ${name}`};
  });
  const hidden = all.tiers.length - tiers.length;
  return [
    drawGraph(boxes, arrows, 8),
    el('small', 'Mean time of a request in each tier, and in each call', which && `, ${which}`, '.',
       route.length > 0 && ` Red leads to the first cause: ${route.join(' › ')}.`,
       cause?.calls && ` Its calls: ${callsText(cause.calls)}.`,
       hidden > 0 && ` ${count(hidden)} lighter tiers are left out.`),
  ];
}
