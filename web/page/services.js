// Who calls whom, how often, and how that goes: for all tiers, or for one by operation.
import {ask, askList} from './api.js';
import {card, el, fact, field, form, link, table} from './dom.js';
import {failureChart} from './failures.js';
import {caveat} from './find.js';
import {count, days, duration, during, rangeText, rate, share, typedRange} from './format.js';
import {drawGraph} from './graph.js';
import {changed, go} from './route.js';
import {slot} from './slot.js';

const OUTSIDE = '(outside)';
const MOST_UNTRACED = 20;
const MOST_ARROWS = 120;

/**
 * Of all calls. Those whose status was not seen may add to it.
 * @type {(part: number, sums: CallSums) => string}
 */
const shareText = (part, {calls, unseen}) =>
    unseen === calls ? 'unseen' : share(part / calls) + (100 * unseen >= calls ? '+' : '');

/** @type {(sums: CallSums) => string} */
const failedText = (sums) => shareText(sums.failed, sums);

/** @type {(sums: CallSums) => string} */
const roleOf = ({calls, failed}) => 100 * failed >= calls ? 'guilty' : '';

/** @type {(tier: string) => string} */
const hrefOf = (tier) => tier.startsWith('(') ? '' : changed({tier});

/**
 * The busiest arrow into each box stays, so that none is cut off. Then those that fail.
 * @type {(edges: Edge[]) => Edge[]}
 */
function mostTelling(edges) {
  const ranked = [...edges].sort((a, b) => +!!roleOf(b) - +!!roleOf(a) || b.calls - a.calls);
  const peers = [...new Set(ranked.filter(edge => !edge.traced).map(edge => edge.callee))];
  const kept = ranked.filter(edge => peers.indexOf(edge.callee) < MOST_UNTRACED);
  const first = kept.filter(edge => kept.find(({callee}) => callee === edge.callee) === edge);
  return [...new Set([...first, ...kept])].slice(0, Math.max(MOST_ARROWS, first.length));
}

/** @type {(edges: Edge[]) => import('./dom.js').Child} */
function serviceMap(edges) {
  const drawn = mostTelling(edges.filter(edge => edge.caller !== edge.callee));
  /** @type {Map<string, import('./graph.js').Box>} */
  const boxes = new Map();
  for (const name of drawn.map(edge => edge.caller ?? OUTSIDE))
    boxes.set(name, {name, label: '', title: name, href: hrefOf(name)});
  for (const {callee: name, traced, of_callee: sums} of drawn) {
    boxes.set(name, {
      name,
      label: roleOf(sums) ? `${failedText(sums)} fail` : `p99 ${duration(sums.p99_ns)}`,
      title: `${name}: ${rate(sums.per_second)}${traced === false ? ', not traced' : ''}`,
      role: roleOf(sums),
      href: traced ? hrefOf(name) : ''
    });
  }
  const arrows = drawn.map(edge => {
    const [from, to] = [edge.caller ?? OUTSIDE, edge.callee];
    const title = `${from} calls ${to}: ${rate(edge.per_second)}, failed ${failedText(edge)}`;
    return {from, to, title, label: rate(edge.per_second), role: roleOf(edge)};
  });
  const hidden = edges.length - drawn.length;
  return drawn.length > 0 && [
    drawGraph([...boxes.values()], arrows, 8),
    el('small', 'Red fails at least 1% of calls. Choose a tier for its operations.',
       hidden > 0 && ` ${count(hidden)} more edges are only in the table.`)
  ];
}

/** @type {(id: string|undefined, text: string) => import('./dom.js').Child} */
const example = (id, text) => id ? link(changed({request: id}), 'a', text) : text;

/** @type {(name: string, traced?: boolean|null) => import('./dom.js').Child} */
const named = (name, traced = true) =>
    traced && hrefOf(name) ? link(hrefOf(name), 'a', name) : name;

/** @type {(edges: Edge[]) => HTMLElement} */
const edgeTable = (edges) => table(edges, {
  'Callee': edge => named(edge.callee, edge.traced),
  'Caller': edge => named(edge.caller ?? OUTSIDE),
  ...edges.some(edge => edge.operation) && {'Operation': edge => edge.operation},
  '>Calls': edge => count(edge.calls),
  '>Rate': edge => rate(edge.per_second),
  '>Failed': edge => example(edge.slowest_failed, failedText(edge)),
  '>Refused': edge => shareText(edge.refused, edge),
  '>p50': edge => duration(edge.p50_ns),
  '>p99': edge => example(edge.slowest, duration(edge.p99_ns)),
});

/** @type {(edges: Edge[], tier: string|undefined) => import('./dom.js').Child} */
function tables(edges, tier) {
  if (!tier) return edges.length > 0 && card('Calls', edgeTable(edges));
  const served = edges.filter(edge => edge.callee === tier);
  const made = edges.filter(edge => edge.callee !== tier);
  const sums = served[0]?.of_callee;
  return [
    sums &&
        card(
            `Who calls ${tier}`,
            el('div.facts', fact('Rate', rate(sums.per_second)), fact('Failed', failedText(sums)),
               fact('p50', duration(sums.p50_ns)), fact('p99', duration(sums.p99_ns))),
            edgeTable(served),
            el('div.actions', link(changed({view: 'find'}), 'a.button', 'Its slowest requests'))),
    made.length > 0 && card(`What ${tier} calls`, edgeTable(made))
  ];
}

/** @type {(listed: Listed<Edge>) => import('./dom.js').Child} */
const caption = ({rows: [first], note}) =>
    [el('p.muted',
        first ? `${days(first)} ${during(first)} UTC` : 'No request ended in the range.'),
     caveat(note)];

/**
 * @param {import('./route.js').Route} route
 * @returns {import('./main.js').View}
 */
export function servicesView({range, tier, front}) {
  const slots = {
    caption: slot(el('div'), caption),
    map: slot(el('div'), serviceMap),
    failures: slot(el('div'), failureChart),
    tables: slot(el('div.view'), tables),
  };
  const choice = form(
      'form.fields', go,
      field('Range (UTC)', 'range', typedRange(range ?? ''), 'the latest 15 minutes'),
      field('Front', 'front', front, 'all requests'), el('button', 'Show'),
      !!tier && link(changed({tier: ''}), 'a.button', 'All services'));

  /** @param {AbortSignal} signal */
  async function refresh(signal) {
    /** @type {Listed<Edge>} */
    const all = await askList('services', {range, front}, signal);
    const fixed = all.rows.length > 0 ? rangeText(all.rows[0]) : range;
    const own = tier ? await askList('services', {range: fixed, tier, front}, signal) : all;
    slots.caption.show(own);
    slots.map.show(all.rows.filter(edge => !tier || edge.caller === tier || edge.callee === tier));
    slots.tables.show(own.rows, tier);
    // The heat map is of one entry tier, or of all.
    if (!tier && !front?.includes(','))
      slots.failures.show(await ask('heatmap', {range: fixed, entry: front}, signal));
    return true;
  }
  const top = card(
      tier ?? 'Services', choice, slots.caption.element, slots.map.element, slots.failures.element);
  return {title: 'Services', element: el('div.view', top, slots.tables.element), refresh};
}
