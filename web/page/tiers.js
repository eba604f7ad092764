// The map of tiers: who calls whom, where a request's time goes, and the way to the first cause.
import {el} from './dom.js';
import {callsText, count, duration, rangeText} from './format.js';
import {tierColour} from './owners.js';
import {changed} from './route.js';

const MOST_TIERS = 24;
const BOX = {
  width: 132,
  height: 44
};
const GAP = {
  x: 84,
  y: 14
};
const LABEL = {
  width: 50,
  height: 14
};
const NAME_LENGTH = 16;
const UNTRACED = '(untraced)';
const UNSEEN = '(unseen)';

/**
 * @typedef {{name: string, depth: number, own: number, total: number, x: number, y: number}} Tier
 */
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
    const path = route.map((name, depth) => {
      const tier = tiers.get(name) ?? {name, depth, own: 0, total: 0, x: 0, y: 0};
      tiers.set(
          name,
          Object.assign(
              tier, {depth: Math.max(tier.depth, route.indexOf(name)), total: tier.total + ns}));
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
 * In columns by depth, each in the order of names, so that the map holds still.
 * @param {Tier[]} tiers
 */
function place(tiers) {
  const depths = [...new Set(tiers.map(tier => tier.depth))].sort((a, b) => a - b);
  const columns = depths.map(
      depth =>
          tiers.filter(tier => tier.depth === depth).sort((a, b) => a.name.localeCompare(b.name)));
  const rows = Math.max(...columns.map(column => column.length));
  columns.forEach((column, x) => column.forEach((tier, y) => {
    tier.x = 2 + x * (BOX.width + GAP.x);
    tier.y = 2 + (y + (rows - column.length) / 2) * (BOX.height + GAP.y);
  }));
  return {
    width: columns.length * (BOX.width + GAP.x) - GAP.x + 4,
    height: rows * (BOX.height + GAP.y) + GAP.y
  };
}

/** @type {(svg: any, call: Call, guilty: boolean, label: string, taken: number[][]) => void} */
function drawCall(svg, {from, to}, guilty, label, taken) {
  const [x0, y0, x1, y1] =
      [from.x + BOX.width, from.y + BOX.height / 2, to.x - 7, to.y + BOX.height / 2];
  // A call that does not lead to the next column dips under the boxes in its way.
  const dip = to.x - from.x === BOX.width + GAP.x ? 0 : BOX.height;
  const group = svg.append('g').attr('class', guilty ? 'call guilty' : 'call');
  group.append('path').attr(
      'd', `M${x0},${y0}C${x0 + 40},${y0 + dip} ${x1 - 40},${y1 + dip} ${x1},${y1}`);
  group.append('polygon').attr('points', `${x1},${y1 - 4} ${x1 + 7},${y1} ${x1},${y1 + 4}`);
  // At the first point along it that no box or other label has. The lightest calls may get none.
  const free =
      [0.5, 0.7, 0.3, 0.85, 0.15]
          .map(t => {
            const [a, b, c, d] = [(1 - t) ** 3, 3 * t * (1 - t) ** 2, 3 * t * t * (1 - t), t ** 3];
            return [
              a * x0 + b * (x0 + 40) + c * (x1 - 40) + d * x1,
              a * y0 + b * (y0 + dip) + c * (y1 + dip) + d * y1 - 10
            ];
          })
          .find(
              ([x, y]) => taken.every(
                  ([left, top, width, height]) => 2 * Math.abs(x - left) >= width + LABEL.width ||
                      2 * Math.abs(y - top) >= height + LABEL.height));
  if (free) {
    taken.push([...free, LABEL.width, LABEL.height]);
    group.append('text').attr('x', free[0]).attr('y', free[1] + 4).text(label);
  }
  group.append('title').text(`${from.name} calls ${to.name}`);
}

/** @type {(svg: any, tier: Tier, role: string, label: string, range: string) => void} */
function drawTier(svg, {name, x, y}, role, label, range) {
  const box = svg.append('a')
                  .attr('href', isTraced(name) ? changed({view: 'find', tier: name, range}) : null)
                  .attr('class', `tier ${role}`)
                  .attr('transform', `translate(${x},${y})`);
  box.append('rect').attr('width', BOX.width).attr('height', BOX.height).attr('rx', 7);
  box.append('circle').attr('cx', 13).attr('cy', 14).attr('r', 4).style('fill', tierColour(name));
  box.append('text')
      .attr('class', 'name')
      .attr('x', 23)
      .attr('y', 18)
      .text(name.length > NAME_LENGTH ? `${name.slice(0, NAME_LENGTH - 1)}…` : name);
  box.append('text').attr('x', 23).attr('y', 35).text(label);
  const about = name === UNSEEN ? 'Callees whose events are late or missing' : 'Untraced peers';
  box.append('title').text(isTraced(name) ? `Find requests through ${name}` : about);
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
  const beyond = cause?.leads_to?.tier;
  const holding = all.tiers.find(tier => tier.name === route[route.length - 1]);
  if (beyond && holding && !route.includes(beyond)) {
    const to = all.tiers.find(tier => tier.name === beyond) ??
        {name: beyond, depth: holding.depth + 1, own: 0, total: 0, x: 0, y: 0};
    if (!all.tiers.includes(to)) all.tiers.push(to);
    if (!all.calls.some(call => call.from === holding && call.to === to))
      all.calls.push({from: holding, to, ns: 0});
    route.push(beyond);
  }
  const tiers = all.tiers.sort((a, b) => b.total - a.total)
                    .filter((tier, rank) => rank < MOST_TIERS || route.includes(tier.name));
  const {width, height} = place(tiers);
  const svg = d3.create('svg')
                  .attr('viewBox', `0 0 ${width} ${height}`)
                  .style('max-width', `${width}px`)
                  .style('min-width', `${0.8 * width}px`);
  /** @param {number} ns */
  const mean = (ns) => duration(ns / Math.max(requests, 1));
  /** @type {(call: Call) => number} */
  const guilt = ({from, to}) =>
      +route.some((name, i) => name === from.name && route[i + 1] === to.name);
  // The middle and the size of each box and label.
  const taken =
      tiers.map(({x, y}) => [x + BOX.width / 2, y + BOX.height / 2, BOX.width, BOX.height]);
  const calls = all.calls.filter(({from, to}) => tiers.includes(from) && tiers.includes(to));
  for (const call of calls.sort((a, b) => guilt(b) - guilt(a) || b.ns - a.ns))
    drawCall(svg, call, guilt(call) > 0, call.ns ? mean(call.ns) : 'its holder', taken);
  for (const tier of tiers) {
    const role = tier.name === route[route.length - 1] ? 'guilty culprit' :
        route.includes(tier.name)                      ? 'guilty' :
                                                         '';
    const time = `${mean(tier.own)}${isTraced(tier.name) ? ' own' : ''}`;
    drawTier(svg, tier, role, tier.total ? time : 'waited for', rangeText(why.range));
  }
  const hidden = all.tiers.length - tiers.length;
  return [
    el('div.scroll.tiers', svg.node()),
    el('small', 'Mean time of a request in each tier, and in each call', which && `, ${which}`, '.',
       route.length > 0 && ` Red leads to the first cause: ${route.join(' › ')}.`,
       cause?.calls && ` Its calls: ${callsText(cause.calls)}.`,
       hidden > 0 && ` ${count(hidden)} lighter tiers are left out.`),
  ];
}
