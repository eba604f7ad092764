// The answer to "why": its sentence, how far to trust it, and its causes.
import {chip, el, fact, link, meter, set, table} from './dom.js';
import {flameGraph} from './flame.js';
import {callsText, clock, counted, day, days, duration, during, percent, rangeText, rate, someOf} from './format.js';
import {originChip} from './marks.js';
import {withLinks} from './notes.js';
import {chain, evidenceChip, kindClass} from './owners.js';
import {backlogTable} from './queues.js';
import {changed} from './route.js';

/** @type {(final: boolean) => HTMLElement} */
export const finalChip = (final) => final ?
    chip('good', 'Final', 'Every host has reported past this time. It will not change.') :
    chip('warn', 'Provisional', 'Some hosts may still report about this time.');

/** @type {(why: Why, map: Heatmap, late: string[]) => HTMLElement} */
function trust(why, map, late) {
  const {lost_events: lost, range: {incomplete, requests, to_ns}} = why;
  const tardy = why.absent_hosts - why.sealed_without.length;
  if (requests === 0 && to_ns <= map.oldest_ns)
    return el('div.chips', chip('plain', 'Before any results'));
  const awaited = why.waiting_for.filter(host => late.includes(host));
  return el('div.chips', [
    finalChip(why.final),
    originChip(why.origin),
    !!why.began_ns &&
        chip(
            map.live && !why.ended_ns ? 'bad' : 'plain',
            `From ${clock(why.began_ns)}${why.ended_ns ? ` to ${clock(why.ended_ns)}` : ''}`),
    awaited.length > 0 &&
        link(changed({view: 'fleet'}), 'a', chip('warn', `Waiting for ${someOf(awaited)}`)),
    requests > 0 &&
        chip(
            why.coverage < 0.95 ? 'warn' : 'plain',
            `${percent(why.coverage)} of the time explained`,
            'In the requests around this percentile. The rest is of unknown kind.'),
    why.sealed_without.length > 0 && chip('bad', `Lacks ${someOf(why.sealed_without)}`),
    tardy > 0 && chip('bad', `${counted(tardy, 'host')} came too late`),
    lost !== null && (lost > 0 || why.absent_hosts + why.sealed_without.length === 0) &&
        chip(lost ? 'bad' : 'plain', `${lost ? counted(lost, 'event') : 'No events'} lost`),
    incomplete > 0 &&
        chip(
            'warn', counted(incomplete, 'doubtful request'),
            'A part of these requests is missing or was still running.'),
  ]);
}

/**
 * The time that the verdict's sentence is about.
 * @type {(why: Why) => Period}
 */
export const periodOf = why => why.of_requests && why.backlogs?.[0].range || why.range;

/** @param {OtherRise} rise */
function otherRise(rise) {
  const href = changed({
    range: rangeText(rise),
    baseline: '',
    incident: rise.ended_ns ? rise.incident : '',
    entry: rise.entry ?? '',
    endpoint: rise.endpoint ?? ''
  });
  return el('p.muted', 'Also: ', link(href, 'a', rise.text));
}

/**
 * @param {Why} why
 * @param {Heatmap} map
 * @param {string[]} late The hosts that are behind through no fault of the cluster.
 */
export function verdict(why, map, late) {
  /** @type {(name: string, side: Side) => HTMLElement} */
  const side = (name, side) => fact(
      `${name} p${why.percentile}`, side.requests ? duration(side.latency_ns) : '–',
      side.requests > 0 && [
        el('div', days(side) !== day(map.to_ns) && `${days(side)} `, during(side)),
        counted(side.requests, 'request')
      ]);
  const over = why.of_requests ? why.backlogs?.[0].ended_ns :
                                 !why.stopped && why.ended_ns && why.failures?.ended_ns !== null;
  const tone = why.causes.length || why.failures || why.stopped || why.backlogs ?
      `.rise${over ? '.over' : ''}` :
      '';
  return el(
      `section.card.verdict${tone}`,
      el('div', el('h1', withLinks(why.verdict)), trust(why, map, late),
         (why.doubts ?? [])
             .filter(doubt => !why.verdict.includes(doubt))
             .map(doubt => el('p.doubt', withLinks(doubt))),
         why.of_requests && el('p.muted', 'Of requests: ', withLinks(why.of_requests.verdict)),
         why.note && el('p.muted', withLinks(why.note, why.others)),
         (why.others ?? [])
             .filter(rise => !why.note?.includes(rise.verdict ?? rise.text))
             .map(otherRise)),
      el('div.sides', side(why.peers ? 'Peers' : 'Baseline', why.baseline),
         side(why.peers ? 'Host' : 'Range', why.range)));
}

/**
 * @param {Cause} cause
 * @param {boolean} live
 */
function causeBody(
    {
      kind,
      share,
      via,
      examples,
      open_hops,
      open_ns,
      evidence,
      endpoint,
      calls,
      stacks,
      holder_stacks
    },
    live) {
  const effects = via.map(effect => el('li', el('b', percent(effect.share)), ' ', effect.text));
  // Its examples may show the cause only as what they waited for.
  const felt = [{kind, share: share - d3.sum(via.map(effect => effect.share))}, ...via];
  const most = felt[d3.scan(felt.map(each => -each.share))];
  const links = examples.map(
      (request, i) => link(
          changed({request, kind: most.kind}), i ? 'a.button' : 'a.button.primary',
          i ? `Example ${i + 1}` : 'Open a request that it slowed'));
  return [
    el('div.chips', evidence && evidenceChip(evidence),
       endpoint && link(changed({endpoint}), 'a', chip('plain', `Mostly in ${endpoint}`)),
       calls && chip('bad', `Calls${calls.tier ? ` to ${calls.tier}` : ''}: ${callsText(calls)}`)),
    !!open_hops &&
        el('p.banner.warn',
           `${live ? 'Still going on' : 'When the range ended'}: ` +
               `${counted(open_hops, 'request')} waiting, ` +
               `the longest for ${duration(open_ns ?? 0)}.`),
    via.length > 0 &&
        el('div.via', el('small', 'Its share includes these waits, which it caused'),
           el('ul', effects)),
    holder_stacks ? flameGraph(holder_stacks, 'Where the holder was.') :
                    flameGraph(stacks ?? [], 'Where the time went.'),
    el('div.actions', links),
  ];
}

/** @type {Record<string, string>} */
const NO_CAUSE = {
  too_little_data: 'Too little was seen to tell.',
  failures: 'Requests fail more often, and are no slower.',
  stopped: 'No request finishes, so none can be explained.',
  calm: 'There is no rise beyond noise to explain.',
};

/**
 * @param {Why} why
 * @param {boolean} live Its range ends in the present.
 */
export function causes(why, live) {
  if (why.causes.length === 0) {
    return backlogTable(why.backlogs) ||
        el('p.muted', NO_CAUSE[why.state ?? 'calm'] ?? 'No one cause stands out.',
           ' Choose another range to ask about another time.');
  }
  return [
    backlogTable(why.backlogs),
    ...why.causes.map(
        (cause, rank) => causeDetails(cause, `+${duration(cause.ns)}`, rank === 0, live))
  ];
}

/** @type {(cause: Cause, figure: string, open: boolean, live: boolean) => HTMLElement} */
export function causeDetails(cause, figure, open, live) {
  const summary =
      el('summary', el('b.share', d3.format('.0%')(cause.share)),
         meter(cause.share, kindClass(cause.kind)), el('span', cause.text),
         el('span.muted.number', figure));
  const details = el('details.cause', summary, chain(cause, 'several'), causeBody(cause, live));
  return set(details, {open});
}

/** @param {EndpointRow[]} rows */
export function endpoints(rows) {
  /**
   * @type {(row: EndpointRow, text: (side: EndpointSide) => string) => import('./dom.js').Child}
   */
  const both = ({range, baseline}, text) =>
      [range.requests ? text(range) : '–',
       baseline.requests > 0 && el('div.muted', `was ${text(baseline)}`)];
  return table(rows, {
    'Endpoint': ({endpoint}) => link(changed({endpoint}), 'a', endpoint),
    '>Latency': row => both(row, side => duration(side.latency_ns)),
    '>Rate': row => both(row, side => rate(side.per_second)),
    '>Failed': row => both(row, side => percent(side.failed / side.requests)),
  });
}
